package index

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// Open takes up as much of the index in a folder as is sound. It wants no list:
// its owner knows which it should have. On a disk that takes no writes it finds
// files, and takes no list until [Index.Probe] has passed.
func Open(fsys disk.FS, log *slog.Logger) (*Index, error) {
	prefixed{fsys, nextPrefix}.clear()
	return open(fsys, log, tailSize)
}

func open(fsys disk.FS, log *slog.Logger, tailSize int) (_ *Index, err error) {
	x := &Index{fs: fsys, log: log, tailSize: tailSize, emptied: make(chan struct{}, 1), contents: noContents(), wanted: map[group.ID]slot.Hash{}}
	if x.rows.File, x.headers, err = openFiles(fsys); err != nil {
		return nil, fmt.Errorf("open the index: %w", err)
	}
	if err := x.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("open the index: %w", err), x.Close())
	}
	if x.err = x.cut(); x.err != nil {
		log.Error("the index cannot be written; see to the keeper's disk", "err", x.err)
	}
	return x, nil
}

func openFiles(fsys disk.FS) (rows, headers disk.File, err error) {
	if rows, err = openOrCreate(fsys, "rows"); err != nil {
		return nil, nil, err
	}
	if headers, err = openOrCreate(fsys, "headers"); err != nil {
		return nil, nil, errors.Join(err, rows.Close())
	}
	return rows, headers, nil
}

func openOrCreate(fsys disk.FS, name string) (disk.File, error) {
	f, err := fsys.Open(name)
	if disk.IsMissing(err) {
		if f, err = fsys.Create(name); err != nil {
			return unmade{err: err}, nil
		}
	}
	return f, err
}

// unmade stands for a file that could not be created, until [Index.Probe] creates it.
// It has the methods that an index calls while it takes no lists.
type unmade struct {
	disk.File
	err error
}

func (u unmade) ReadAt([]byte, int64) (int, error) { return 0, u.err }
func (u unmade) Truncate(int64) error              { return u.err }
func (u unmade) Sync() error                       { return u.err }
func (u unmade) Close() error                      { return nil }

// load makes the pointers that no run has, and stops at a list that it cannot read or has no room for.
func (x *Index) load() (err error) {
	headers, history := readHeaders(x.headers)
	if err := x.openRuns(history); err != nil {
		return err
	}
	inRuns := x.inRuns()
	for i, c := range headers {
		var list group.List
		if x.end.rows >= inRuns {
			if list, err = x.rows.list(heldList{c.hash, x.end.rows, c.files}); err == nil {
				err = x.spill()
			}
			if err != nil {
				x.log.Error("the end of the index is damaged; it will be rebuilt from the shelves", "lists", len(headers)-i, "err", err)
				return nil
			}
		}
		x.enter(c, list)
		x.flushed += int64(headerSize)
	}
	return nil
}

// readHeaders returns those before the first that is unsound, and the position after each.
func readHeaders(file disk.File) (headers []listHeader, history map[position]bool) {
	in, b := bufio.NewReaderSize(io.NewSectionReader(file, 0, math.MaxInt64), blocksPerIO*blockSize), make([]byte, headerSize)
	history = map[position]bool{}
	for end := (position{}); ; {
		_, err := io.ReadFull(in, b)
		c, ok := decodeHeader(b, end)
		if err != nil || !ok {
			return headers, history
		}
		headers, end = append(headers, c), c.after(end)
		history[end] = true
	}
}

// openRuns takes the longest sound runs that follow one another from row zero,
// and removes the rest.
func (x *Index) openRuns(history map[position]bool) error {
	names, err := x.fs.List()
	var spans []span
	for name := range names {
		if s, ok := spanOf(name); ok {
			spans = append(spans, s)
		}
	}
	slices.SortFunc(spans, func(a, b span) int { return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(b.to.rows, a.to.rows)) })
	for _, s := range spans {
		if s.from == x.inRuns() && history[s.to] {
			if r, err := openRun(x.fs, s); err == nil {
				x.runs = append(x.runs, r)
				continue
			}
		}
		_ = x.fs.Remove(s.name()) // One that stays is passed over again.
	}
	return err
}

// Close flushes the index. No [Index.Merge] may be under way.
func (x *Index) Close() error {
	errs := []error{x.Flush()}
	defer x.lockAll()()
	for _, r := range x.runs {
		errs = append(errs, r.file.Close())
	}
	x.contents, x.err = noContents(), errClosed
	return errors.Join(append(errs, x.rows.Close(), x.headers.Close())...)
}
