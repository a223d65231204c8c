package belief

import (
	"cmp"
	"math"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/group"
)

// Memory is what a host remembers of the catalog. Each part may be zero.
type Memory struct {
	Mark          group.Mark
	SignerRemoved bool // of the mark
	Tally         group.Tally
	// Recent means that the host had shown this catalog its shelves before it came by the mark.
	Recent bool
	// Outvoted means that a quorum of the witnesses has shown no sign of a loss.
	Outvoted bool
}

// maxPast keeps the record under 240 KiB, with its lists of hosts. Hosts hear the present mark every few
// beats, and one that was away for this many generations costs only a search
// of the shelves.
const maxPast = 4096

func (g Generation) now() group.Mark { return group.Mark{Generation: g.Number, Revision: g.Revision} }

// Origin returns the number of the last generation that began with a recovery scan. That may be this one.
func (g Generation) Origin() uint64 { return cmp.Or(g.r.Continues, g.Number) }

// Knows reports whether the catalog has all that had been written by mark, or has searched the shelves for it.
func (g Generation) Knows(mark group.Mark) bool {
	covers := func(end group.Mark) bool { return end.Generation == mark.Generation && mark.Revision <= end.Revision }
	return mark.Generation == g.Number && covers(g.now()) || mark.Generation != g.Number && slices.ContainsFunc(g.r.Past, covers)
}

// Forgot reports whether the catalog may lack what was written around a mark.
func (g Generation) Forgot(mark group.Mark) bool { return !g.Knows(mark) || g.Knows(wholeOf(mark)) }

// ForgotSince reports whether the catalog may lack what was written around a mark, or at any time after it.
func (g Generation) ForgotSince(mark group.Mark) bool { return g.Forgot(mark) || g.lostLater(mark) }

// UnbrokenSince reports whether a mark is this catalog's own, and it can have lost no write since.
func (g Generation) UnbrokenSince(mark group.Mark) bool {
	return mark.Generation > g.r.Resumed && !g.Forgot(mark)
}

// wholeOf stands for all of a lost generation. A scan finds whatever was
// written in it, up to any revision.
func wholeOf(mark group.Mark) group.Mark {
	mark.Revision = math.MaxInt64
	return mark
}

// AccountsFor reports whether a host's memory is no news to the catalog.
func (g Generation) AccountsFor(m Memory) bool {
	return (m.Mark == group.Mark{} || g.Knows(m.Mark) || g.precedesLost(m.Mark)) && !g.lacks(m.Tally)
}

// lacks reports whether a tally is from lost history, and newer than the one that the wait goes or went by.
func (g Generation) lacks(tally group.Tally) bool {
	return !tally.IsZero() && tally.Compare(g.r.Wait.Tally) > 0 && g.Forgot(tally.Signed)
}

// showsNewLoss reports whether a host's memory, which is news to the catalog, may be of writes since the last loss
// that was counted. Those can be missing only if etcd has started from disks since then, and only if the memory is later.
// Or else another catalog has been running beside this one.
func (g Generation) showsNewLoss(m Memory) bool {
	later := func(mark group.Mark) bool { return !g.Knows(mark) && mark.Compare(g.r.LastLoss.At) > 0 }
	ofRival := m.Recent && m.Mark.Generation > g.Number
	// A catalog that began empty counts its generations afresh, so a mark from before the loss can seem later.
	older := m.Outvoted && !m.Tally.IsZero() && m.Tally.BehindMS < g.r.BehindMS
	return ofRival || g.r.LastLoss == Loss{} || !g.r.History.lost() || !older && !g.UnbrokenSince(g.r.LastLoss.At) && (later(m.Mark) || later(m.Tally.Signed))
}

// precedesLost reports whether a mark is of a generation that this catalog never had, and that came before one which it knows to be lost.
// Its host has been away since before that loss, and its shelves are read like those of any host that comes late.
func (g Generation) precedesLost(mark group.Mark) bool {
	own := func(end group.Mark) bool { return end.Generation == mark.Generation }
	return mark.Generation < g.Number && !slices.ContainsFunc(g.r.Past, own) && g.lostLater(mark)
}

// lostLater reports whether the catalog has lost writes of a generation after a mark's.
func (g Generation) lostLater(mark group.Mark) bool {
	return slices.ContainsFunc(g.r.Past, func(end group.Mark) bool { return end == wholeOf(end) && end.Generation > mark.Generation })
}
