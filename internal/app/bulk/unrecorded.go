package bulk

import (
	"bytes"
	"context"
	"encoding/binary"
	"hash/crc32"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A file that has been moved has left its folder's record behind, so each restored file also has a mark of its own. One that was copied, or
// restored by an earlier release, has neither. It is left over all the same if another version of the name has its path.

// markAttribute has a hash of the name and each end of the file's key, since a later restore may strip any number of folders.
const markAttribute = "user.holdfast.key"

func (n *NameRestore) markOf(path string) []byte {
	return binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE([]byte(n.restoring("").name()+"/"+path)))
}

// mark does its best: a disk may have no attributes, and a file may be another user's.
func (n *NameRestore) mark(path string) {
	var marks []byte
	for end, more := n.stripped+path, true; more; _, end, more = strings.Cut(end, "/") {
		marks = append(marks, n.markOf(end)...)
	}
	if file := within(n.Into, path); !bytes.Equal(attribute(file, markAttribute, len(marks)), marks) {
		_ = setAttribute(file, markAttribute, marks)
	}
}

// isMarked reports whether a restore of the name wrote a file under a key that ends in its present path.
func (n *NameRestore) isMarked(path string) bool {
	marks := attribute(within(n.Into, path), markAttribute, 2*client.MaxKey+4)
	for above := n.stripped; len(marks) > 0 && above != ""; { // Another folder of the name may have been restored beside this one.
		if above = above[:strings.LastIndex(above[:len(above)-1], "/")+1]; bytes.HasPrefix(marks, n.markOf(above+path)) {
			return false
		}
	}
	return len(marks) > 0 && bytes.Contains(marks, n.markOf(path))
}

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
	slices.Sort(l.unknown)
	l.found = map[string]bool{}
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
		_ = l.searchFrom(brief, l.Version, limit)
		if needsAll {
			limit = maxSearched
			latest, err = name.Highest(brief)
		}
		if err == nil && (needsAll || latest.Version() != l.Version.Version()) {
			_ = l.searchFrom(brief, latest, limit)
		}
		return ctx.Err()
	} else if latest.Version() < l.Version.Version() {
		latest = l.Version
	}
	err = l.searchFrom(ctx, latest, maxSearched)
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
	return context.WithTimeout(client.WithoutRetries(ctx), partOfTimeLeft(ctx, limit))
}

// partOfTimeLeft returns a wait, or a quarter of the time before a deadline if that is less.
func partOfTimeLeft(ctx context.Context, wait time.Duration) time.Duration {
	if deadline, ok := ctx.Deadline(); ok {
		return min(wait, time.Until(deadline)/4)
	}
	return wait
}

var errTooManyVersions = rpc.Errorf(rpc.Failed, "the name has too many to search")

// searchFrom searches a version and those before it.
func (l *leftOvers) searchFrom(ctx context.Context, from *client.Snapshot, limit int) error {
	for version, err := range from.History(ctx) {
		if limit--; err == nil && limit < 0 {
			err = errTooManyVersions
		} else if err == nil && version.String() != l.Version.String() {
			err = l.search(ctx, version)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// search goes through a version's keys and the unknown paths side by side, and skips ahead in each.
func (l *leftOvers) search(ctx context.Context, version *client.Snapshot) error {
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
			} else if info, err := os.Lstat(within(l.Into, name)); err == nil && info.Mode().IsRegular() && isPlainPath(name) && !l.found[name] {
				l.found[name] = true
				l.note(name)
			}
		}
		for rest = rest[1:]; len(rest) > 0 && (next == "" || rest[0] < next && !covers(rest[0], next)); {
			rest = rest[1:]
		}
	}
	return ctx.Err()
}

// checkMarks counts the marked files in a folder that this version lacks. It reports whether it saw any file: none can be in lost+found.
func (l *leftOvers) checkMarks(ctx context.Context, folder string, counts bool) (hasFile bool) {
	_ = fs.WalkDir(os.DirFS(within(l.Into, folder)), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return nil
		} else if hasFile = true; !counts {
			return fs.SkipAll
		} else if l.isMarked(folder+name) && !l.movesAsideTo(ctx, folder+name) {
			l.note(folder + name)
		}
		return nil
	})
	return hasFile
}
