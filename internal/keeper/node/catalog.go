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

// CatchUp reports whether this keeper has a session, and every record that the catalog had before the call.
func (n *Node) CatchUp(ctx context.Context) bool { return n.catchUp(ctx, n.View()) }

func (n *Node) catchUp(ctx context.Context, v *view.View) bool {
	ctx, cancel := context.WithTimeout(ctx, n.Deadline.QuickCallTimeout())
	defer cancel()
	return v.Session != 0 && n.Catalog.Sync(ctx) == nil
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
