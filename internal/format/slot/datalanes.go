package slot

import (
	"iter"

	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// DataWindow is the most stripes whose data lanes are sent together. A host checks whole leaves, which is 1.2 times
// the bytes of such a window, and 1.8 times those of a window of 8.
const DataWindow = 32

// DataWindowEnd returns where a window that begins at a stripe ends, unless the read ends sooner.
func (l Layout) DataWindowEnd(stripe int64) int64 { return l.windowEnd(DataWindow)(stripe) }

// Data yields the [erasure.Code.DataLanes] of the stripes in [from, to), of which the slot must have some. They come as they lie on
// the shelf, so that the host copies nothing: for each window a piece, or an error, for each lane. A window of one stripe is one
// piece. Like [Stored.Blocks], it checks each piece, which is valid until the next.
func (s *Stored) Data(from, to int64) iter.Seq2[[]byte, error] {
	var lanes laneSpan
	lanes.from, lanes.to = s.Entry.Code.DataLanes(s.Index)
	l := s.Entry.Layout()
	return s.pieces(from, to, l.DataWindowEnd, func(root Hash, from, to int64, yield func([]byte, error) bool) bool {
		switch {
		case !l.tiled():
			symbol := l.Body() / int64(l.code.Symbols())
			return s.yieldRange(root, from, merkle.Range{From: int64(lanes.from) * symbol, To: int64(lanes.to) * symbol}, yield)
		case to == from+1:
			return s.tiledBlocks(root, from, to, lanes, yield)
		}
		runs := l.laneRanges(from, to)[lanes.from:lanes.to]
		leaves := s.bodyTree(prefetched{s}).Excerpt(root, runs[:1])
		defer leaves.Release()
		for i, run := range runs {
			if i > 0 {
				leaves.Move(runs[i : i+1])
			}
			if piece, err := leaves.Bytes(run); !yield(piece, blockError(from, err)) {
				return false
			}
		}
		return true
	})
}
