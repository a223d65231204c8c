package index

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/ferrowood/holdfast/internal/system/disk"
)

// growthFactor is how many times as long as the next a run is kept. A look-up reads
// every run, which makes at most four for 60 million files.
const growthFactor = 8

// Flush makes the lists so far outlast a crash.
func (x *Index) Flush() error {
	x.flushing.Lock()
	defer x.flushing.Unlock()
	x.mu.RLock()
	headers := x.unflushed
	x.mu.RUnlock()
	if len(headers) == 0 {
		return nil
	}
	if err := x.rows.Sync(); err != nil {
		return err
	}
	_, err := x.headers.WriteAt(headers, x.flushed)
	if err := errors.Join(err, x.headers.Sync()); err != nil {
		return err
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.flushed, x.unflushed = x.flushed+int64(len(headers)), x.unflushed[len(headers):]
	return nil
}

// spill makes the tail into a run, if it is full. The caller holds x.adding.
func (x *Index) spill() error {
	x.mu.RLock()
	s := span{x.inRuns(), x.end}
	x.mu.RUnlock()
	if s.pointers() < x.tailSize {
		return nil
	}
	pointers := make([]pointer, 0, s.pointers())
	for key, rows := range x.tail {
		for _, row := range rows {
			pointers = append(pointers, pointer{key, row})
		}
	}
	slices.SortFunc(pointers, func(a, b pointer) int { return cmp.Compare(a.key, b.key) })
	r, err := writeRun(x.fs, s, slices.Values(pointers))
	if err != nil {
		return err
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.runs = append(x.runs, r)
	clear(x.tail)
	return nil
}

// inRuns returns how many rows have their pointers in runs.
func (x *Index) inRuns() uint32 {
	if len(x.runs) == 0 {
		return 0
	}
	return x.runs[len(x.runs)-1].to.rows
}

// Merge joins runs until they are few. It may take many seconds, and holds up
// nothing but another call of itself, which is not allowed.
func (x *Index) Merge(ctx context.Context) error {
	for {
		older, newer, ok := x.nextPair()
		if !ok {
			return nil
		}
		if err := x.merge(ctx, older, newer); err != nil {
			return cmp.Or(ctx.Err(), err)
		}
	}
}

func (x *Index) nextPair() (older, newer *run, ok bool) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	for i := len(x.runs) - 1; i > 0; i-- {
		if older, newer = x.runs[i-1], x.runs[i]; older.pointers()/growthFactor < newer.pointers() {
			return older, newer, true
		}
	}
	return nil, nil, false
}

// merge keeps the two runs until the new one would be believed after a crash,
// as it takes long to make them again from the rows.
func (x *Index) merge(ctx context.Context, older, newer *run) error {
	a, b := older.cursor(ctx), newer.cursor(ctx)
	merged, err := writeRun(x.fs, span{older.from, newer.to}, interleave(a, b))
	if err != nil {
		x.check(errors.Join(a.err, b.err))
		return err
	}
	if err := errors.Join(merged.file.Sync(), x.fs.Sync(), x.Flush()); err != nil || !x.swap(older, merged) {
		return errors.Join(err, merged.remove(x.fs))
	}
	return errors.Join(older.remove(x.fs), newer.remove(x.fs))
}

// swap puts merged in place of older and the next, unless the index has been emptied.
func (x *Index) swap(older, merged *run) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	i := slices.Index(x.runs, older)
	if i >= 0 {
		x.runs = slices.Replace(x.runs, i, i+2, merged)
	}
	return i >= 0
}

// Emptied has a token once damage has left the index wanting every list that it
// held, some of which its owner may have no more use for.
func (x *Index) Emptied() <-chan struct{} { return x.emptied }

// check empties the index if a read failed. Files stay open for reading, so that
// is never for want of a descriptor.
func (x *Index) check(damage error) {
	if damage == nil {
		return
	}
	defer x.lockAll()()
	if x.err == errClosed {
		return
	}
	x.empty(damage)
	if x.err = x.cut(); x.err != nil {
		x.log.Error("the index cannot be made again; see to the keeper's disk", "err", x.err)
	}
}

// empty wants every list that the index held. The caller holds all the locks, and must then cut the files.
func (x *Index) empty(damage error) {
	x.log.Error("the index is damaged; it will be rebuilt from the shelves", "err", damage)
	for id, list := range x.held {
		x.wanted[id] = cmp.Or(x.wanted[id], list.hash)
	}
	for _, r := range x.runs {
		_ = r.remove(x.fs) // One that stays is of another history.
	}
	x.wipes.Add(1)
	x.contents, x.flushed = noContents(), 0
	select {
	case x.emptied <- struct{}{}:
	default:
	}
}

func (x *Index) lockAll() (unlock func()) {
	x.flushing.Lock()
	x.adding.Lock()
	x.mu.Lock()
	return func() {
		x.mu.Unlock()
		x.adding.Unlock()
		x.flushing.Unlock()
	}
}

// cut leaves on disk only the flushed headers, and their rows. The other headers must
// be gone for good before other rows take the place of theirs.
func (x *Index) cut() error {
	if err := errors.Join(x.fs.Sync(), x.headers.Truncate(x.flushed), x.headers.Sync()); err != nil {
		return err
	}
	return x.rows.Truncate(rowAt(x.end.rows))
}

// Probe checks that the index could take a list now, by writing a file beside it.
// If a failing disk has stopped it from taking lists, it lets it take them again.
func (x *Index) Probe() error {
	if err := disk.WriteFile(x.fs, "probe", make([]byte, blockSize)); err != nil {
		return err
	}
	x.mu.RLock()
	stopped := x.err != nil && x.err != errClosed
	x.mu.RUnlock()
	if !stopped {
		return nil
	}
	defer x.lockAll()()
	rows, headers, err := openFiles(x.fs) // A read-only disk opened them for reading alone.
	if err != nil {
		return err
	}
	_, _ = x.rows.Close(), x.headers.Close() // Nothing has been written since it stopped.
	x.rows.File, x.headers = rows, headers
	x.err = x.cut()
	return x.err
}
