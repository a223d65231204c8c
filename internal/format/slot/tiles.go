package slot

import (
	"io"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// Under the lane code a share is one symbol of a block, and a rebuild wants the same symbol of every
// block: a lane. So the body is laid out in tiles, each of which has the blocks of up to 128 stripes:
//
//	symbol 0 of each block | symbol 1 of each block | ...
//
// A helper then reads one run for each tile. The slot's root is the hash of the body in that order, so the run
// is a range of the slot's own tree, and can be checked and proved by itself. Under the other codes a body is
// its blocks end to end. Under every code, blocks are sent whole and in the order of their stripes.

// tileStripes is part of the format. At 8 of 24 it makes a run 328 KiB, which a hard disk reads in about a
// third of the time of a seek.
const tileStripes = 128

// tiled reports whether the body differs from its blocks end to end.
func (l Layout) tiled() bool { return l.code.Kind == erasure.Lanes && l.Stripes() > 1 }

// tileEnd returns the first stripe after the tile that has a stripe.
func (l Layout) tileEnd(stripe int64) int64 {
	return min((stripe/tileStripes+1)*tileStripes, l.Stripes())
}

// finished returns how much of the start of a body has no gap, once some bytes of its blocks have been written.
func (l Layout) finished(written int64) int64 {
	if !l.tiled() {
		return written
	}
	return written - written%(tileStripes*int64(l.code.Block()))
}

// laneRange returns where a body has one lane of the stripes in [from, to), which lie in one tile.
func (l Layout) laneRange(lane int, from, to int64) merkle.Range {
	tileStart, tileEnd := l.BodyRange(from/tileStripes*tileStripes, l.tileEnd(from))
	start, end := l.BodyRange(from, to)
	lanes := int64(l.code.Symbols())
	run := tileStart + int64(lane)*(tileEnd-tileStart)/lanes
	return merkle.Range{From: run + (start-tileStart)/lanes, To: run + (end-tileStart)/lanes}
}

// laneRanges is [Layout.laneRange] for every lane.
func (l Layout) laneRanges(from, to int64) []merkle.Range {
	ranges := make([]merkle.Range, l.code.Symbols())
	for lane := range ranges {
		ranges[lane] = l.laneRange(lane, from, to)
	}
	return ranges
}

// BlockRanges returns where a body has the bytes of a stripe's block, in their order.
func (l Layout) BlockRanges(stripe int64) []merkle.Range {
	if l.tiled() {
		return l.laneRanges(stripe, stripe+1)
	}
	start, end := l.BodyRange(stripe, stripe+1)
	return []merkle.Range{{From: start, To: end}}
}

// BodyHasher takes a slot's blocks end to end, in pieces of any length, and gives the slot's root.
type BodyHasher interface {
	io.Writer
	Sum() ([merkle.HashSize]byte, error)
}

// NewBodyHasher returns a hasher for one slot.
func (l Layout) NewBodyHasher() BodyHasher {
	if l.tiled() {
		return &tileWriter{layout: l, hasher: merkle.NewAssembler(l.Body(), nil), piece: hashPiece}
	}
	return merkle.NewHasher(l.Body(), nil)
}

// SlotRoot returns the root of a slot, given its blocks end to end.
func (l Layout) SlotRoot(blocks []byte) (Hash, error) {
	hasher := l.NewBodyHasher()
	if _, err := hasher.Write(blocks); err != nil {
		return Hash{}, err
	}
	return hasher.Sum()
}

// HasherMemory returns about the most bytes that a [BodyHasher] holds beyond one block: in a
// tile, a leaf of 16 KiB at each end of what it has of each lane.
func (l Layout) HasherMemory() int64 {
	if !l.tiled() {
		return 0
	}
	return min(l.Body(), int64(l.code.Symbols())*32<<10)
}

// newBodyWriter returns a hasher that also writes the body and its outboard.
// The slot begins at an offset of the shelf.
func (l Layout) newBodyWriter(shelf io.WriterAt, at int64) BodyHasher {
	body, outboard := io.NewOffsetWriter(shelf, at+l.bodyAt()), io.NewOffsetWriter(shelf, at+l.bodyOutboardAt())
	if l.tiled() {
		return &tileWriter{layout: l, hasher: merkle.NewAssembler(l.Body(), outboard), body: body, origin: at + l.bodyAt(), piece: writePiece}
	}
	return flatWriter{merkle.NewHasher(l.Body(), outboard), body}
}

type flatWriter struct {
	*merkle.Hasher
	body io.Writer
}

func (w flatWriter) Write(p []byte) (int, error) {
	if _, err := w.Hasher.Write(p); err != nil { // First, as it refuses bytes beyond the body.
		return 0, err
	}
	return w.body.Write(p)
}
