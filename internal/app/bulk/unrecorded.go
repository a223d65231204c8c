package bulk

import (
	"context"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A folder that was moved, copied or filled by an earlier release has no record of its files. One of them is left over all the same
// if another version of the name has just those bytes at that path.

const (
	// maxSearched versions are read for a folder that has no record and some of this version's paths, which is how an earlier restore
	// looks. At three reads each, that is about an hour from far away. With more, or one that cannot be read, the restore is refused.
	maxSearched = 10_000
	// Any other folder's files are most likely the user's own, so only a few versions are read, and only for so long.
	fewSearched, fewSearchedTime = 8, 10 * time.Second
)

// searchOtherVersions counts those of [leftOvers.unknown] that are left over.
func (l *leftOvers) searchOtherVersions(ctx context.Context) error {
	root, err := os.OpenRoot(l.Into)
	if err != nil {
		return err
	}
	defer root.Close()
	slices.Sort(l.unknown)
	l.compared = map[fileVersion]bool{}
	if !l.unrecorded || !l.overlaps {
		brief, cancel := context.WithTimeout(client.WithoutRetries(ctx), fewSearchedTime)
		defer cancel()
		_ = l.searchFrom(brief, root, l.Version, fewSearched)
		if latest, err := l.latest(brief, false); err == nil && latest.Version() != l.Version.Version() {
			_ = l.searchFrom(brief, root, latest, fewSearched)
		}
		return ctx.Err()
	}
	latest, err := l.latest(ctx, true)
	if err == nil {
		err = l.searchFrom(ctx, root, latest, maxSearched)
	}
	if err == nil || ctx.Err() == context.Canceled {
		return ctx.Err()
	}
	code := rpc.Unavailable
	if err == errTooManyVersions {
		code = rpc.Failed
	}
	return rpc.Errorf(code, "%s has no record of a restore, and %.200q may be left over from another version: %v. Move away what this version lacks, or restore into an empty folder", l.Into, l.unknown[0], err)
}

// latest returns the name's latest version. If only hosts can say, and may, it is the highest that they show.
func (l *leftOvers) latest(ctx context.Context, askHosts bool) (*client.Snapshot, error) {
	name, err := l.Client.OpenName(l.restoring("").name())
	if err != nil {
		return nil, err
	}
	latest, err := name.Snapshot(client.WithoutRetries(ctx))
	if err != nil && askHosts {
		latest, err = name.Highest(ctx)
	}
	if err == nil && latest.Version() < l.Version.Version() {
		return l.Version, nil
	}
	return latest, err
}

var errTooManyVersions = rpc.Errorf(rpc.Failed, "the name has too many to search")

// searchFrom searches a version and those before it.
func (l *leftOvers) searchFrom(ctx context.Context, root *os.Root, from *client.Snapshot, limit int) error {
	for version, err := range from.History(ctx) {
		if limit--; err == nil && limit < 0 {
			err = errTooManyVersions
		} else if err == nil && version.String() != l.Version.String() {
			err = l.search(ctx, root, version)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// search goes through a version's keys and the unknown paths side by side, and skips ahead in each.
func (l *leftOvers) search(ctx context.Context, root *os.Root, version *client.Snapshot) error {
	covers := func(path, name string) bool {
		return name == path || strings.HasSuffix(path, "/") && strings.HasPrefix(name, path)
	}
	for rest := l.unknown; len(rest) > 0; {
		next := ""
		for object, err := range version.List(ctx, client.ListOptions{Prefix: l.stripped, From: l.stripped + rest[0]}) {
			if err != nil {
				return err
			} else if name := object.Key[len(l.stripped):]; !covers(rest[0], name) {
				next = name
				break
			} else if file := (fileVersion{name, object.Content.Sum()}); !l.compared[file] && l.isCopy(ctx, root, file, object.Content) {
				l.note(name)
			}
		}
		for rest = rest[1:]; len(rest) > 0 && (next == "" || rest[0] < next && !covers(rest[0], next)); {
			rest = rest[1:]
		}
	}
	return ctx.Err()
}

type fileVersion struct {
	name string
	sum  client.ContentID
}

// isCopy is false of an empty file, which anyone may have made.
func (l *leftOvers) isCopy(ctx context.Context, root *os.Root, file fileVersion, content client.Content) bool {
	if info, err := root.Lstat(file.name); err != nil || info.Size() != content.Size() || info.Size() == 0 {
		return false
	}
	l.compared[file] = true
	_, same := has(ctx, root, file.name, Item{CID: file.sum, named: &namedFile{Content: content}})
	return same
}

// hasFile reports whether a file can be seen anywhere in a folder. None can in lost+found.
func hasFile(folder string) (found bool) {
	_ = fs.WalkDir(os.DirFS(folder), ".", func(_ string, entry fs.DirEntry, err error) error {
		if found = err == nil && entry.Type().IsRegular(); found {
			return fs.SkipAll
		}
		return nil
	})
	return found
}
