package node

import (
	"context"
	"errors"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// CanWrite reports whether the catalog would take a write from this keeper.
func (n *Node) CanWrite(v *view.View) bool {
	return v.Session != 0 && !errors.Is(n.Catalog.WriteError(), catalog.ErrFull)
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

// CatchUp reports whether this keeper has a session, and every record that the catalog had before the call.
func (n *Node) CatchUp(ctx context.Context) bool { return n.catchUp(ctx, n.View()) }

func (n *Node) catchUp(ctx context.Context, v *view.View) bool {
	ctx, cancel := context.WithTimeout(ctx, n.Deadline.QuickCallTimeout())
	defer cancel()
	return v.Session != 0 && n.Catalog.Sync(ctx) == nil
}

// IsBelieved reports whether the catalog, in a generation, would by now have learned of a loss from the hosts. No answer that an old catalog
// would get wrong is given without it. It does not need the hosts to go on answering, since a name must stay readable with as few as its files need.
func (n *Node) IsBelieved(g catalog.Generation) bool {
	v, founded := n.View(), g.History == catalog.NeverLost || g.History.Lost()
	return founded && v.Phase == view.Complete && v.Generation.Number == g.Number && n.CheckSet() == nil && !n.Catalog.Damaged()
}

// Miss is what it means that the catalog has no record of a file. The zero value means that it is too soon to tell.
type Miss struct {
	Never bool   // the file was not acknowledged before the call
	Loss  string // waiting will not tell; this is the catalog's [catalog.History.Loss]

	KnowsAll bool // see [api.Whereabouts.KnowsAll]
}

// JudgeMiss catches up with the catalog. Its result holds for a search, of the lists and the unlisted files, that follows it.
func (n *Node) JudgeMiss(ctx context.Context) Miss {
	v := n.View()
	witnessed := n.isWitnessed(v)
	if !witnessed && !v.Generation.History.Lost() || !n.KnowsAll(ctx) {
		return Miss{}
	}
	g := n.Catalog.Generation()
	return Miss{Never: witnessed && n.IsBelieved(g) && !g.History.Lost() && n.hasStoppedWaiting(g), Loss: g.History.Loss(), KnowsAll: true}
}

// IsSettled reports whether the catalog, as this keeper has it now, waits for nothing more, and no other keepers can have taken over.
func (n *Node) IsSettled(ctx context.Context) bool {
	return n.isWitnessed(n.View()) && n.KnowsAll(ctx) && n.hasStoppedWaiting(n.Catalog.Generation())
}

// isWitnessed reports whether so many hosts have answered lately that no other keepers can be taking stores.
func (n *Node) isWitnessed(v *view.View) bool {
	return len(v.Generation.Witnesses) == 0 || n.isRecent(v.Witnessed)
}

// hasStoppedWaiting reports whether neither the admin's word, a damaged record nor a packing list is awaited.
func (n *Node) hasStoppedWaiting(g catalog.Generation) bool {
	return g.Word.State == catalog.Given && !n.Catalog.Damaged() && (g.History.Lost() || n.Catalog.HasAllLists())
}

// RepairsWait is [view.View.RepairsWait] at this moment.
func (n *Node) RepairsWait(v *view.View) bool { return v.RepairsWait(time.Now(), n.Deadline) }

// ErrTooSoon means that a decision must wait until more hosts have been heard.
var ErrTooSoon = errors.New("it is too soon to tell")

// HostInGroup names a shelf by its holder.
type HostInGroup struct {
	Group group.ID
	Host  group.HostNum
}

// ErrNoQuorum is the answer of a keeper that has no session.
var ErrNoQuorum = rpc.Errorf(rpc.Unavailable, "this keeper has no quorum, or is catching up")

// Unavailable is [ErrNoQuorum], unless a better reason is known why this keeper
// cannot write to the catalog.
func (n *Node) Unavailable() error {
	if err := n.CheckSet(); err != nil {
		return rpc.Errorf(rpc.Unavailable, "%v", err)
	} else if err := n.Catalog.WriteError(); errors.Is(err, catalog.ErrFull) {
		return err
	} else if why := n.Health.UnfitReason(); why != "" && err == nil {
		return rpc.Errorf(rpc.Unavailable, "this keeper has given up its work: %s", why)
	}
	return ErrNoQuorum
}

// HostName returns a host's ID as logs show it.
func (n *Node) HostName(num group.HostNum) string {
	h, _ := n.Catalog.Host(num)
	return h.Peer.ID.Short()
}

// ContentsOf returns a group's count of files and their span, sealed or not.
func (n *Node) ContentsOf(rec *group.Record) group.Contents {
	if rec.Stage == group.Open {
		if list, _ := n.Catalog.Places(rec.ID); len(list) > 0 {
			return group.Contents{Files: len(list), Span: list.Span()}
		}
	}
	return rec.Contents
}

// ErrNoList means that work on a group must wait until this keeper has its packing list.
var ErrNoList = errors.New("this keeper lacks the group's packing list")

// PeersOf returns the holder of each of a group's seats. A vacant seat has the zero peer.
func (n *Node) PeersOf(rec *group.Record) []rpc.Peer {
	peers := make([]rpc.Peer, len(rec.Seats))
	for i, seat := range rec.Seats {
		h, _ := n.Catalog.Host(seat.Host)
		peers[i] = h.Peer
	}
	return peers
}
