package bulk

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/ferrowood/holdfast/internal/system/disk"
)

// Two paths of a list are aliases if the disk takes them for one file. It may ignore case, the form of an accent or
// a last dot, give a file a short name as well, or have a link from one folder to another. A restore knows none of
// those rules. It reports at most one of some aliases as restored, and never lets one replace another:
//
//   - A path that was free when the run began must still be free when its file is given that name.
//   - Paths that were taken are compared before anything is written, by [failAliases].

const aliasAdvice = "restore onto a disk that tells the names apart, or change one of them in the list"

var errTakenSince = errors.New("this path was taken while the restore ran. If the disk takes it for another path of the list, " + aliasAdvice)

// failAliases notes which paths are taken already, and of those that lead to one file fails all but one.
func failAliases(ctx context.Context, root *os.Root, downloads []*download) {
	each(downloads, restoreWidth, func(d *download) {
		if d.err == nil && ctx.Err() == nil {
			d.before, _ = root.Lstat(d.name) // Any other error than that it is free comes again when it is written.
		}
	})
	alike := map[stamp][]*download{}
	for _, d := range downloads {
		if d.before != nil {
			key := stampOf(d.before)
			alike[key] = append(alike[key], d)
		}
	}
	listed := newListings(func(folder string) ([]fs.DirEntry, error) { return fs.ReadDir(root.FS(), filepath.ToSlash(folder)) })
	for _, group := range alike {
		// Paths that are spelled as their folders list them are different files.
		if len(group) == 1 || !slices.ContainsFunc(group, func(d *download) bool { return !listed.has(d.name) }) {
			continue
		}
		for _, aliases := range aliasesAmong(ctx, root, group) {
			keepOne(ctx, root, aliases)
		}
	}
}

// keepOne fails all but one of some aliases. It prefers the one whose file is there, so that a second run changes nothing.
func keepOne(ctx context.Context, root *os.Root, aliases []*download) {
	if len(aliases) == 1 {
		return
	}
	kept := aliases[max(0, slices.IndexFunc(aliases, func(d *download) bool {
		_, had := has(ctx, root, d.name, d.Item)
		return had
	}))]
	for _, d := range aliases {
		if d != kept {
			d.err = fmt.Errorf("the disk takes this path and %s for one file: %s", kept.Path, aliasAdvice)
		}
	}
}

// aliasesAmong sorts paths that exist by the file that they lead to. Some disks give a file another inode number
// for each spelling, so it also tries the names out, in a hidden folder beside each. A path that cannot be tried fails.
func aliasesAmong(ctx context.Context, root *os.Root, group []*download) map[string][]*download {
	hidden, made := ".holdfast-"+rand.Text()+".names", map[string]bool{}
	byFile := map[string][]*download{} // by the first path that led to it
	for i, d := range group {
		folder := filepath.Join(filepath.Dir(d.name), hidden)
		first, err := "", ctx.Err()
		if at := slices.IndexFunc(group[:i], func(other *download) bool { return os.SameFile(d.before, other.before) }); at >= 0 && !hardLinked(root, d) {
			first = group[at].name
		} else if err == nil {
			made[folder] = true
			first, err = tryName(root, folder, d.name)
		}
		if err != nil {
			d.err = fmt.Errorf("see whether the disk takes another path for this one: %w", err)
			continue
		}
		byFile[first] = append(byFile[first], d)
	}
	for folder := range made {
		_ = root.RemoveAll(folder) // It has only names in it.
	}
	return byFile
}

// tryName opens a file in folder that is named like the last part of path, and returns the first path that led to it.
func tryName(root *os.Root, folder, path string) (first string, _ error) {
	if err := root.MkdirAll(folder, 0o700); err != nil {
		return "", err
	}
	f, err := root.OpenFile(filepath.Join(folder, filepath.Base(path)), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return "", err
	}
	written, err := io.ReadAll(f)
	if err == nil && len(written) == 0 {
		_, err = f.WriteString(path)
	}
	return cmp.Or(string(written), path), errors.Join(err, f.Close())
}

func hardLinked(root *os.Root, d *download) bool {
	if !d.before.Mode().IsRegular() {
		return false // Opening a pipe would hang.
	}
	f, err := root.Open(d.name)
	if err != nil {
		return false
	}
	defer f.Close()
	return disk.HasOtherNames(f)
}
