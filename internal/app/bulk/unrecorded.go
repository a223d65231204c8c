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
	// That time also bounds a search with no keeper, since a version that is given by its number must be restored without one.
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
	name, err := l.Client.OpenName(l.restoring("").name())
	if err != nil {
		return err
	}
	asking, cancel := briefly(ctx, fewSearchedTime/2)
	defer cancel()
	latest, err := name.Snapshot(asking)
	if needsAll := l.unrecorded && l.overlaps; err != nil || !needsAll {
		brief, cancel := briefly(ctx, fewSearchedTime)
		defer cancel()
		limit := fewSearched
		_ = l.searchFrom(brief, root, l.Version, limit)
		if needsAll {
			limit = maxSearched
			latest, err = name.Highest(brief)
		}
		if err == nil && (needsAll || latest.Version() != l.Version.Version()) {
			_ = l.searchFrom(brief, root, latest, limit)
		}
		return ctx.Err()
	} else if latest.Version() < l.Version.Version() {
		latest = l.Version
	}
	err = l.searchFrom(ctx, root, latest, maxSearched)
	if err == nil || ctx.Err() == context.Canceled {
		return ctx.Err()
	}
	code := rpc.Unavailable
	if err == errTooManyVersions {
		code = rpc.Failed
	}
	return rpc.Errorf(code, "%s has no record of a restore, and %.200q may be left over from another version: %v. Move away what this version lacks, or restore into an empty folder", l.Into, l.unknown[0], err)
}

// briefly returns the context of a step that may fail. It leaves most of the time before a deadline to the restore.
func briefly(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	if deadline, ok := ctx.Deadline(); ok {
		limit = min(limit, time.Until(deadline)/4)
	}
	return context.WithTimeout(client.WithoutRetries(ctx), limit)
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

// isCopy does not ask whether the content can still be read, so the file may be its last copy.
func (l *leftOvers) isCopy(ctx context.Context, root *os.Root, file fileVersion, content client.Content) bool {
	if info, err := root.Lstat(file.name); err != nil || info.Size() != content.Size() || !info.Mode().IsRegular() {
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
