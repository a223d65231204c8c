package belief

import "github.com/ferrowood/holdfast/internal/format/group"

// LostSince reports whether the catalog has counted a loss that another copy had not, given that copy's last loss and [Generation.BehindMS].
// A backup's last loss is no such loss: it is the copy's own, or lies before it both in the order of marks and by date.
// The date is needed for a catalog that was restored or emptied, and so counts its generations from a lower number.
func (g Generation) LostSince(loss group.Mark, behindMS int64) bool {
	own := g.r.LastLoss.At
	return g.WasLost() && own != loss && (own.Compare(loss) > 0 || g.r.BehindMS > behindMS)
}

// IsBeforePast reports whether a mark may be of a generation that has been dropped from the record, to keep that within [maxPast].
func (g Generation) IsBeforePast(mark group.Mark) bool {
	return len(g.r.Past) >= maxPast-2 && mark.Generation < g.r.Past[0].Generation
}
