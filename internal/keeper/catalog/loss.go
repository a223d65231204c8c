package catalog

import (
	"math/rand/v2"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/group"
)

// Loss tells one loss of the catalog from any other. A name's head is believed only under the loss that it was written under,
// so nothing but a new loss can end that, and no restart. It is zero if none has been counted.
type Loss struct {
	At   group.Mark `cbor:"1,keyasint"` // when it was counted
	Draw uint32     `cbor:"2,keyasint"` // random; it chooses the numbers at which names are resumed
}

// countLoss is the one way in which a catalog becomes lost, or is lost again.
func (g *Generation) countLoss(how History) {
	g.History, g.LastLoss = g.History.after(how), Loss{At: g.now(), Draw: rand.Uint32()}
}

// showsNewLoss reports whether a host's memory, which is news to the catalog, may be of writes since the last loss
// that was counted. Those can be missing only if etcd has started from disks since then, and only if the memory is later.
// Or else another catalog has been running beside this one.
func (g Generation) showsNewLoss(m Memory) bool {
	later := func(mark group.Mark) bool { return !g.Knows(mark) && mark.Compare(g.LastLoss.At) > 0 }
	ofRival := m.Recent && m.Mark.Generation > g.Number
	// A catalog that began empty counts its generations afresh, so a mark from before the loss can seem later.
	older := m.Outvoted && !m.Tally.IsZero() && m.Tally.BehindMS < g.BehindMS
	return ofRival || g.LastLoss == Loss{} || !g.History.Lost() || !older && !g.UnbrokenSince(g.LastLoss.At) && (later(m.Mark) || later(m.Tally.Signed))
}

// precedesLost reports whether a mark is of a generation that this catalog never had, and that came before one which it knows to be lost.
// Its host has been away since before that loss, and its shelves are read like those of any host that comes late.
func (g Generation) precedesLost(mark group.Mark) bool {
	own := func(end group.Mark) bool { return end.Generation == mark.Generation }
	return mark.Generation < g.Number && !slices.ContainsFunc(g.Past, own) && g.lostLater(mark)
}

// lostLater reports whether the catalog has lost writes of a generation after a mark's.
func (g Generation) lostLater(mark group.Mark) bool {
	return slices.ContainsFunc(g.Past, func(end group.Mark) bool { return end == wholeOf(end) && end.Generation > mark.Generation })
}

// ForgotSince reports whether the catalog may lack what was written around a mark, or at any time after it.
func (g Generation) ForgotSince(mark group.Mark) bool { return g.Forgot(mark) || g.lostLater(mark) }
