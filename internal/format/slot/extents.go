package slot

import "github.com/ferrowood/holdfast/internal/format/merkle"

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

// ShareExtents is [Stored.BlockExtents] for [Stored.Shares]. A lane is read to the end of
// its tile, since the rebuilder's next batch asks the same helper for that.
func (s *Stored) ShareExtents(target int, from, to int64) []merkle.Range {
	l := s.Entry.Layout()
	lane, ok := l.code.Lane(s.Index, target)
	if !ok {
		return s.BlockExtents(from, to)
	}
	return s.extents(from, to, func(stripe int64) merkle.Range { return l.laneRange(lane, stripe, l.tileEnd(stripe)) })
}

// extents returns a range of whole leaves for each tile that has some of the stripes. inBody is given the first of them there.
func (s *Stored) extents(from, to int64, inBody func(stripe int64) merkle.Range) (ranges []merkle.Range) {
	l := s.Entry.Layout()
	for stripe := from; stripe < min(to, l.Stripes()); stripe = l.tileEnd(stripe) {
		r := inBody(stripe)
		start, end := r.From-r.From%hashPiece, min((r.To+hashPiece-1)/hashPiece*hashPiece, l.Body())
		ranges = append(ranges, merkle.Range{From: s.BodyAt() + start, To: s.BodyAt() + end})
	}
	return ranges
}
