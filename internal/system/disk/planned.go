package disk

import (
	"cmp"
	"slices"
	"sync"
)

// LongRead is the most bytes that one request asks of the disk. A hard disk reads them in about the time of a
// seek. It is a little under 256 pages, which some disks would be sent as two requests.
const LongRead = 1000 << 10

// Sweep is the most bytes that are asked for at once, as requests that follow each other with no seek between. It holds
// a tile of the default code, and a hard disk takes 40 ms for it.
const Sweep = 6 * LongRead

// Extent is the bytes of a file in [From, To).
type Extent struct{ From, To int64 }

func (e Extent) contains(part Extent) bool { return e.From <= part.From && part.To <= e.To }

// seeks returns how many reads of the disk it takes.
func (e Extent) seeks() int64 { return (e.To - e.From + LongRead - 1) / LongRead }

// Merge sorts extents in place, and joins those that overlap, or that take fewer seeks if the gap between them is read too.
func Merge(extents []Extent) []Extent {
	slices.SortFunc(extents, func(a, b Extent) int { return cmp.Compare(a.From, b.From) })
	merged := extents[:0]
	for _, e := range extents {
		if len(merged) > 0 {
			last := &merged[len(merged)-1]
			if both := (Extent{last.From, max(last.To, e.To)}); e.From <= last.To || both.seeks() < last.seeks()+e.seeks() {
				*last = both
				continue
			}
		}
		merged = append(merged, e)
	}
	return merged
}

// Turns bounds the reads that one kind of caller has waiting at a disk, by its capacity. The system serves
// reads roughly as they come, so kinds that all want more share the disk in proportion to their turns.
type Turns chan struct{}

// Planned is a file whose reader says which bytes it will want, where the system would guess. The first read in
// a planned extent brings the rest of it into the system's cache, a [LongRead] at a time. So many short reads cost
// one seek, and none of our memory. It is safe for concurrent use.
type Planned struct {
	File
	turns, sweeps Turns

	mu      sync.Mutex
	extents []Extent
	fetched map[Extent]bool // pieces of the extents
}

// NewPlanned turns off the system's own reading ahead in f. Reads that may go to the disk wait for one of the turns.
func NewPlanned(f File, turns Turns) *Planned {
	f.Scatter()
	return &Planned{File: f, turns: turns, fetched: map[Extent]bool{}}
}

// AllowSweeps has long extents read a [Sweep] at a time. Each holds up the disk's other callers, so it waits for one of
// these turns as well. Call it before any read.
func (f *Planned) AllowSweeps(turns Turns) { f.sweeps = turns }

// Plan notes that an extent is best read together. It reads nothing. Where extents overlap, the earlier one counts.
func (f *Planned) Plan(e Extent) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.extents = append(f.extents, e)
}

// ReadAt implements [io.ReaderAt].
func (f *Planned) ReadAt(p []byte, off int64) (int, error) {
	pieces, planned := f.claimPieces(Extent{off, off + int64(len(p))})
	sweep := f.sweeps != nil && len(pieces) > 1
	if sweep {
		f.sweeps <- struct{}{}
		defer func() { <-f.sweeps }()
	}
	if !planned || len(pieces) > 0 {
		f.turns <- struct{}{}
		defer func() { <-f.turns }()
	}
	for _, piece := range pieces {
		f.Prefetch(piece.From, piece.To-piece.From)
	}
	if sweep { // Keep the turns until the disk is done. An error there is for the read that wants those bytes.
		_, _ = f.File.ReadAt(make([]byte, 1), pieces[len(pieces)-1].To-1)
	}
	return f.File.ReadAt(p, off)
}

// claimPieces returns the pieces that a read, or its sweep, is the first to touch, if it lies in a planned extent.
func (f *Planned) claimPieces(read Extent) (pieces []Extent, planned bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	i := slices.IndexFunc(f.extents, func(e Extent) bool { return e.contains(read) })
	if i < 0 {
		return nil, false
	}
	e := f.extents[i]
	step := int64(LongRead)
	if f.sweeps != nil {
		step = Sweep
	}
	from, to := read.From-(read.From-e.From)%step, min(read.To+(step-(read.To-e.From)%step)%step, e.To)
	for at := from; at < to; at += LongRead {
		if piece := (Extent{at, min(at+LongRead, e.To)}); !f.fetched[piece] {
			f.fetched[piece], pieces = true, append(pieces, piece)
		}
	}
	return pieces, true
}
