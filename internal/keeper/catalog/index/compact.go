package index

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// nextPrefix begins the names of the files of a compaction that is under way.
const nextPrefix = "next."

var errOvertaken = errors.New("the index has changed under its compaction")

// Rows returns how many places the index has on its disk, of use or not.
func (x *Index) Rows() int64 {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return int64(x.end.rows)
}

// Compact copies the lists of the groups that keep accepts to a new index, which then takes this one's place. It does
// nothing unless that frees half of the rows. Look-ups go on meanwhile, and only the last step holds up new lists.
//
// still is held for that step. It must keep lists from being added, and keep from changing its answers. No [Index.Merge] may be under way.
func (x *Index) Compact(ctx context.Context, keep func(group.ID) bool, still sync.Locker) error {
	wipes, rows := x.Wipes(), int64(0)
	kept, _ := x.kept(keep, nil)
	for _, l := range kept {
		rows += int64(l.files)
	}
	if 2*rows > x.Rows() {
		return nil
	}
	beside := prefixed{x.fs, nextPrefix}
	defer beside.clear()
	beside.clear()
	next, err := open(beside, x.log, x.tailSize)
	if err != nil {
		return err
	} else if next.Rows() > 0 {
		return errors.Join(errors.New("the files of an earlier compaction cannot be removed"), next.Close())
	}
	if err = x.copyTo(ctx, next, kept); err == nil {
		err = errors.Join(next.Merge(ctx), next.Flush())
	}
	if err == nil {
		err = x.finish(ctx, next, keep, still, wipes)
	}
	if err != nil {
		_ = next.Close() // Its files are of no use.
	}
	return err
}

// keptList is a list that a compaction is to copy.
type keptList struct {
	group group.ID
	heldList
}

// kept returns the lists that keep accepts and that next, if it is not nil, lacks. They are in the order of their rows, which end where it says.
func (x *Index) kept(keep func(group.ID) bool, next *Index) (lists []keptList, end position) {
	x.mu.RLock()
	held, end := maps.Clone(x.held), x.end
	x.mu.RUnlock()
	for id, l := range held {
		if (next == nil || !next.Holds(id, l.hash)) && keep(id) {
			lists = append(lists, keptList{id, l})
		}
	}
	slices.SortFunc(lists, func(a, b keptList) int { return cmp.Compare(a.first, b.first) })
	return lists, end
}

// copyTo passes over a list that has been replaced since.
func (x *Index) copyTo(ctx context.Context, next *Index, lists []keptList) error {
	for _, l := range lists {
		if list, ok := x.List(l.group, l.hash); ctx.Err() != nil {
			return ctx.Err()
		} else if !ok {
			continue
		} else if err := next.Add(l.group, list); err != nil {
			return err
		}
	}
	return nil
}

// finish copies what has come meanwhile, and then has x take over next's files.
func (x *Index) finish(ctx context.Context, next *Index, keep func(group.ID) bool, still sync.Locker, wipes uint64) error {
	still.Lock()
	defer still.Unlock()
	late, end := x.kept(keep, next)
	if err := errors.Join(x.copyTo(ctx, next, late), next.Flush()); err != nil {
		return err
	}
	defer x.lockAll()()
	if x.err != nil || x.end != end || x.Wipes() != wipes || next.Wipes() > 0 {
		return errOvertaken
	}
	if err := x.replaceFiles(next); err != nil {
		x.err = err // Nobody can tell which files have the names, so Probe must open them anew.
		x.empty(err)
		return err
	}
	_, _ = x.rows.Close(), x.headers.Close() // They have no names any more.
	x.rows, x.headers, x.contents, x.flushed = next.rows, next.headers, next.contents, next.flushed
	return nil
}

// replaceFiles gives next's files the names of x's. The headers go first and come last, so a crash in between leaves an empty index.
func (x *Index) replaceFiles(next *Index) error {
	if err := errors.Join(x.headers.Truncate(0), x.headers.Sync()); err != nil {
		return err
	}
	for _, r := range x.runs {
		_ = r.remove(x.fs) // One that stays is of another history.
	}
	x.runs = nil
	names := []string{"rows"}
	for _, r := range next.runs {
		names = append(names, r.name())
	}
	for _, name := range names {
		if err := x.fs.Rename(nextPrefix+name, name); err != nil {
			return err
		}
	}
	if err := x.fs.Sync(); err != nil {
		return err
	} else if err := x.fs.Rename(nextPrefix+"headers", "headers"); err != nil {
		return err
	}
	return x.fs.Sync()
}

// prefixed is those files of a folder whose names begin with a prefix. It has the methods that an index calls.
type prefixed struct {
	disk.FS
	prefix string
}

func (p prefixed) Open(name string) (disk.File, error)   { return p.FS.Open(p.prefix + name) }
func (p prefixed) Create(name string) (disk.File, error) { return p.FS.Create(p.prefix + name) }
func (p prefixed) Remove(name string) error              { return p.FS.Remove(p.prefix + name) }

func (p prefixed) List() (map[string]int64, error) {
	all, err := p.FS.List()
	ours := map[string]int64{}
	for name, size := range all {
		if name, ok := strings.CutPrefix(name, p.prefix); ok {
			ours[name] = size
		}
	}
	return ours, err
}

// clear removes what it can. A file that stays is tried again before the next compaction.
func (p prefixed) clear() {
	names, _ := p.List()
	for _, name := range slices.Sorted(maps.Keys(names)) {
		_ = p.Remove(name)
	}
}
