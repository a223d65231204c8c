package node

import (
	"context"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Package belief says what the catalog's record allows, and the view what the hosts have shown. The answers here need both.
// Each needs all that the one before it does, and more:
//
//	status says "sure"                  IsSure       the wait for hosts is over, and the witnesses answer
//	a name's head, the list of names    IsBelieved   the catalog is founded, or known to have been lost
//	purge                               IsSettled    the admin's word holds, and no packing list is awaited
//	not_found                           JudgeMiss    the catalog was never lost, and has the caller's marks
//
// A store claims nothing of the past, so it needs only that no other catalog can be believed afterwards: see CheckStore.

// IsSure reports whether the catalog would by now have learned from the hosts that it is old, or has been replaced.
func (n *Node) IsSure(v *view.View) bool {
	return v.Phase == view.Complete && n.IsWitnessed(v) && n.CheckSet() == nil
}

// IsBelieved reports whether what the catalog says in a generation is the latest. No answer that an old catalog would get wrong is given without it.
func (n *Node) IsBelieved(g belief.Generation) bool {
	v := n.View()
	return g.State() != belief.New && n.IsSure(v) && v.Generation.Number == g.Number && !n.Catalog.Damaged()
}

// IsSettled catches up with the catalog, and reports whether it is believed, and waits for nothing more.
func (n *Node) IsSettled(ctx context.Context) bool {
	return n.KnowsAll(ctx) && n.isSettled(n.Catalog.Generation())
}

func (n *Node) isSettled(g belief.Generation) bool {
	return n.IsBelieved(g) && (g.State() == belief.Lost || g.State() == belief.Sound && n.Catalog.HasAllLists())
}

// Miss is what it means that the catalog has no record of a file. The zero value means that it is too soon to tell.
type Miss struct {
	Never bool   // the file was not acknowledged before the call
	Loss  string // waiting will not tell; this is the catalog's [belief.Generation.HowLost]

	KnowsAll bool // see [api.Whereabouts.KnowsAll]
}

// JudgeMiss catches up with the catalog. Its result holds for a search, of the lists and the unlisted files, that follows it.
func (n *Node) JudgeMiss(ctx context.Context) Miss {
	if v := n.View(); !n.IsSure(v) && !v.Generation.WasLost() || !n.KnowsAll(ctx) || n.CheckCallersMarks(ctx) != nil {
		return Miss{}
	}
	g := n.Catalog.Generation()
	return Miss{Never: n.isSettled(g) && !g.WasLost(), Loss: g.HowLost(), KnowsAll: true}
}

var (
	// ErrRival is why no new file is stored while [view.View.RivalMayDeny].
	ErrRival = rpc.Errorf(rpc.Unavailable, "the keepers have been restored or replaced, and cannot tell that half of the hosts that witness the catalog have answered them. "+
		"The old keepers may be running with the rest, so stores wait until shortly after those answer, or until the admin makes sure that the old keepers are stopped and runs `holdfast end-wait`")
	// ErrNoWitnesses is why no store is acknowledged while too few witnesses can record it.
	ErrNoWitnesses = api.ErrNoWitnesses
)

// CheckStore returns why the witnesses allow no new store now, or nil.
func (n *Node) CheckStore(v *view.View) error {
	if v.RivalMayDeny() || v.Generation.FearsRival() && !n.HasToldWitnesses(n.Deadline.HeardLately()) {
		return ErrRival
	} else if !n.IsWitnessed(v) && v.LacksWriteQuorum() {
		return ErrNoWitnesses
	}
	return nil
}

// NoteTold records whether half of the witnesses have saved this catalog's mark, since it came to fear a rival.
func (n *Node) NoteTold(told bool) {
	if told {
		n.toldAt.CompareAndSwap(nil, new(time.Now()))
	} else {
		n.toldAt.Store(nil)
	}
}

// HasToldWitnesses reports whether they did so at least some time ago. Until they have, their answers still count for the rival.
func (n *Node) HasToldWitnesses(ago time.Duration) bool {
	at := n.toldAt.Load()
	return at != nil && time.Since(*at) >= ago
}

// confirmation is a time since which enough witnesses have answered, counting this keeper's own calls.
type confirmation struct {
	generation uint64
	since      time.Time
}

// NoteWitnessed records that enough of a generation's witnesses have answered since a time.
func (n *Node) NoteWitnessed(generation uint64, since time.Time) {
	if c := n.confirmed.Load(); c == nil || c.generation != generation || since.After(c.since) {
		n.confirmed.Store(&confirmation{generation, since})
	}
}

// IsWitnessed reports whether so many witnesses have answered lately that no other catalog can have acknowledged a write.
func (n *Node) IsWitnessed(v *view.View) bool {
	c := n.confirmed.Load()
	return len(v.Generation.Witnesses()) == 0 || n.isRecent(v.Witnessed) ||
		c != nil && c.generation == v.Generation.Number && n.isRecent(c.since)
}

// KnowsAll reports whether the keepers have stopped waiting for hosts, and this one has all
// that the catalog had before the call.
func (n *Node) KnowsAll(ctx context.Context) bool {
	v := n.View()
	return n.isComplete(v) && n.catchUp(ctx, v) && n.hasAllOf(v)
}

// CatchUpAndKnowsAll is [Node.CatchUp] and [Node.KnowsAll], for one wait.
func (n *Node) CatchUpAndKnowsAll(ctx context.Context) (caughtUp, knowsAll bool) {
	v := n.View()
	complete, caughtUp := n.isComplete(v), n.catchUp(ctx, v)
	return caughtUp, complete && caughtUp && n.hasAllOf(v)
}

func (n *Node) isComplete(v *view.View) bool { return v.Phase == view.Complete && n.isCurrent(v) }

func (n *Node) hasAllOf(v *view.View) bool {
	return n.Catalog.Generation().Number == v.Generation.Number && n.Catalog.HasListsBut(v.Abandoned)
}
