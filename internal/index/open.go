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

	"github.com/ferrowood/holdfast/internal/disk"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/slot"
)

// Open takes up as much of the index in a folder as is sound. It wants no list:
// its owner knows which it should have.
func Open(fsys disk.FS, log *slog.Logger) (*Index, error) { return open(fsys, log, tailSize) }

func open(fsys disk.FS, log *slog.Logger, tailSize int) (_ *Index, err error) {
	x := &Index{fs: fsys, log: log, tailSize: tailSize, emptied: make(chan struct{}, 1), contents: noContents(), wanted: map[group.ID]slot.Hash{}, optional: map[group.ID]bool{}}
	if x.rows.File, err = openOrCreate(fsys, "rows"); err != nil {
		return nil, fmt.Errorf("open the index: %w", err)
	}
	if x.claims, err = openOrCreate(fsys, "claims"); err != nil {
		return nil, errors.Join(fmt.Errorf("open the index: %w", err), x.rows.Close())
	}
	if err := errors.Join(fsys.Sync(), x.load()); err != nil {
		return nil, errors.Join(fmt.Errorf("open the index: %w", err), x.Close())
	}
	return x, nil
}

func openOrCreate(fsys disk.FS, name string) (disk.File, error) {
	f, err := fsys.Open(name)
	if disk.IsMissing(err) {
		return fsys.Create(name)
	}
	return f, err
}

// load makes the leads that no run has, and stops at a list that it cannot read.
func (x *Index) load() (err error) {
	claims, history := readClaims(x.claims)
	if err := x.openRuns(history); err != nil {
		return err
	}
	inRuns := x.inRuns()
	for i, c := range claims {
		var list group.List
		if x.end.rows >= inRuns {
			if list, err = x.rows.list(heldList{c.hash, x.end.rows, c.files}); err != nil {
				x.log.Error("the end of the index is damaged; it will be rebuilt from the shelves", "lists", len(claims)-i, "err", err)
				return x.cut(i)
			} else if err := x.spill(); err != nil {
				return err
			}
		}
		x.enter(c, list)
	}
	return x.cut(len(claims))
}

// readClaims returns those before the first that is unsound, and the mark after each.
func readClaims(file disk.File) (claims []claim, history map[mark]bool) {
	in, b := bufio.NewReaderSize(io.NewSectionReader(file, 0, math.MaxInt64), sweep*blockSize), make([]byte, claimSize)
	history = map[mark]bool{}
	for end := (mark{}); ; {
		_, err := io.ReadFull(in, b)
		c, ok := decodeClaim(b, end)
		if err != nil || !ok {
			return claims, history
		}
		claims, end = append(claims, c), c.after(end)
		history[end] = true
	}
}

// openRuns takes the longest sound runs that follow one another from row zero,
// and removes the rest.
func (x *Index) openRuns(history map[mark]bool) error {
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
		err = errors.Join(err, x.fs.Remove(s.name()))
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
	return errors.Join(append(errs, x.rows.Close(), x.claims.Close())...)
}
