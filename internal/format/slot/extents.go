package slot

import (
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// ProofExtents returns the ranges, from the start of a valid entry's slot, in which [Stored.Prove] will read.
func ProofExtents(e Entry, index int, seed Seed, offset int64) []merkle.Range {
	l := e.Layout()
	ranges := []merkle.Range{{To: l.bodyAt()}}
	for _, cell := range (challenge{root: e.Root, seed: seed, offset: offset, index: index}).appendBodyCells(nil, l) {
		ranges = append(ranges, l.leavesOf(merkle.Range{From: cell * merkle.CellSize, To: cell*merkle.CellSize + 1}, l.bodyAt()))
	}
	return ranges
}

// maxFront is the most that is read at the start of a slot to spare a seek. A hard disk takes about as long for either.
const maxFront = 1000 << 10

// FrontForShares returns how much of the start of a slot under the lane code is best read together, for the shares of the
// stripes in [from, to). That reaches the shares if they are near. It guesses the file's size, since rebuilders ask for a
// short file whole, and for a longer one by tiles, or on a slow link by their halves. No argument but the code need be valid.
func FrontForShares(code erasure.Code, index, target int, from, to int64) merkle.Range {
	l := Layout{code: code, size: DefaultPartSize}
	if from == 0 && to > 0 && to < tileStripes && to != tileStripes/2 {
		l.size = to * erasure.StripeSize
	}
	lane, ok := code.Lane(index, target)
	if !ok {
		lane = code.Symbols() - 1 // A stand-in reads them all.
	}
	if end := l.leavesOf(l.laneRange(lane, 0, l.tileEnd(0)), l.bodyAt()).To; from == 0 && end <= maxFront {
		return merkle.Range{To: end}
	}
	return merkle.Range{To: l.bodyAt()}
}

// BlockExtents returns the ranges of the shelf that a hard disk had best read through, for the blocks of the stripes
// in [from, to). Those of a tile lie all over it, and its reader mostly goes on to the rest, so that is the whole tile.
func (s *Stored) BlockExtents(from, to int64) []merkle.Range {
	l := s.Entry.Layout()
	if l.tiled() && to == from+1 {
		return nil // This reader wants only a small range of the file.
	}
	return s.extents(from, to, func(stripe int64) (r merkle.Range) {
		if r.From, r.To = l.BodyRange(stripe, min(l.tileEnd(stripe), to)); l.tiled() {
			r.From, r.To = l.BodyRange(stripe-stripe%tileStripes, l.tileEnd(stripe))
		}
		return r
	})
}

// ShareExtents is [Stored.BlockExtents] for [Stored.Shares]. A tile's lane is read whole,
// since a rebuilder on a slow link asks the same helper for each of its halves.
func (s *Stored) ShareExtents(target int, from, to int64) []merkle.Range {
	l := s.Entry.Layout()
	lane, ok := l.code.Lane(s.Index, target)
	if !ok {
		return s.BlockExtents(from, to)
	}
	return s.extents(from, to, func(stripe int64) merkle.Range {
		return l.laneRange(lane, stripe-stripe%tileStripes, l.tileEnd(stripe))
	})
}

// extents returns a range of whole leaves for each tile that has some of the stripes. inBody is given the first of them there.
func (s *Stored) extents(from, to int64, inBody func(stripe int64) merkle.Range) (ranges []merkle.Range) {
	l := s.Entry.Layout()
	for stripe := from; stripe < min(to, l.Stripes()); stripe = l.tileEnd(stripe) {
		ranges = append(ranges, l.leavesOf(inBody(stripe), s.BodyAt()))
	}
	return ranges
}

// leavesOf widens a range of the body to whole leaves, and moves it to where the body begins.
func (l Layout) leavesOf(r merkle.Range, bodyAt int64) merkle.Range {
	return merkle.Range{From: bodyAt + r.From - r.From%hashPiece, To: bodyAt + min((r.To+hashPiece-1)/hashPiece*hashPiece, l.Body())}
}
