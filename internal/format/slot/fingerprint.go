package slot

import (
	"slices"
	"sync"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// A root shows that a slot is the one that the client made, but not that the n slots are the encoding
// of one file. Fingerprints do: each host sums its slots of some files into a few bytes, and the n
// results must pass [erasure.Code.IsCodeword]. journal/fingerprints.md has the design.

// Fingerprinter makes one fingerprint of the slots that some files have at one index.
type Fingerprinter struct {
	sums    *erasure.Fingerprinter
	pending []byte // the blocks that AddBlock has of an unfinished run
}

// NewFingerprinter returns a fingerprinter for files under a valid code.
func NewFingerprinter(code erasure.Code, seed Seed) *Fingerprinter {
	return &Fingerprinter{sums: code.NewFingerprinter(merkle.Sum(append([]byte("holdfast fingerprint v1"), seed[:]...)))}
}

// Sum returns the fingerprint. Call it once, after the last file.
func (f *Fingerprinter) Sum() []byte { return f.sums.Sum() }

// runEnd returns where the run that has a stripe ends. A short last stripe is a run by itself, as
// its symbols are shorter.
func (l Layout) runEnd(stripe int64) int64 {
	if full := l.size / erasure.StripeSize; stripe < full {
		return min((stripe/erasure.FingerprintRun+1)*erasure.FingerprintRun, full)
	}
	return l.Stripes()
}

// AddBlock takes the block of a file's next stripe.
func (f *Fingerprinter) AddBlock(l Layout, stripe int64, block []byte) error {
	if f.pending = append(f.pending, block...); stripe+1 < l.runEnd(stripe) {
		return nil
	}
	run := slices.Collect(slices.Chunk(f.pending, len(block)))
	f.pending = f.pending[:0]
	return f.sums.Add(run)
}

var runBuffers, laneBuffers sync.Pool

// AddRun is [Fingerprinter.AddBlock] for the next few blocks of a slot on a shelf. Call it with stripe
// zero, and then with what it returns until that is [Layout.Stripes]. If check is set, blocks
// that fail the slot's root are [ErrDamaged].
func (f *Fingerprinter) AddRun(s *Stored, stripe int64, check bool) (next int64, _ error) {
	l := s.Entry.Layout()
	next = l.runEnd(stripe)
	_, _, _, length := l.Stripe(stripe)
	if l.tiled() && !check && next > stripe+1 {
		return next, damage(f.addLanes(s, stripe, next))
	}
	buf := borrow(&runBuffers, erasure.FingerprintRun*l.code.Block())
	defer runBuffers.Put(buf)
	run, read := (*buf)[:int(next-stripe)*length], s.readUnchecked
	if check {
		read = s.readChecked
	}
	if err := read(run, stripe, next); err != nil {
		return next, damage(err)
	}
	return next, f.sums.Add(slices.Collect(slices.Chunk(run, length)))
}

// readChecked fills run with the blocks of the stripes in [from, to), end to end.
func (s *Stored) readChecked(run []byte, from, to int64) error {
	for block, err := range s.Blocks(from, to) {
		if err != nil {
			return err
		}
		run = run[copy(run, block):]
	}
	return nil
}

// A run must lie in one tile.
const _ = -uint(tileStripes % erasure.FingerprintRun)

// addLanes adds the stripes in [from, to) as they lie on the shelf, which takes no copy.
func (f *Fingerprinter) addLanes(s *Stored, from, to int64) error {
	l, body := s.Entry.Layout(), s.bodyTree(prefetched{s}).Data
	ranges, buf := l.laneRanges(from, to), borrow(&laneBuffers, erasure.FingerprintRun*l.code.Symbol)
	defer laneBuffers.Put(buf)
	return f.sums.AddByLanes(int(to-from), l.code.Block(), func(lane int) ([]byte, error) {
		symbols := (*buf)[:ranges[lane].Len()]
		return symbols, merkle.ReadAt(body, symbols, ranges[lane].From)
	})
}

// readUnchecked is [Stored.readChecked] without the check. Of a tile it takes only one stripe.
func (s *Stored) readUnchecked(run []byte, from, to int64) error {
	l, body := s.Entry.Layout(), s.bodyTree(prefetched{s}).Data
	if start, _ := l.BodyRange(from, to); !l.tiled() {
		return merkle.ReadAt(body, run, start)
	}
	for lane, at := range l.BlockRanges(from) {
		if err := merkle.ReadAt(body, run[int64(lane)*at.Len():][:at.Len()], at.From); err != nil {
			return err
		}
	}
	return nil
}
