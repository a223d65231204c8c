package keeper

import (
	"context"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/members"
)

// above has every call from a service to one that is built on it.
type above struct{ k *services }

func (a above) OnHeartbeat(beat members.Heartbeat) {
	a.k.repair.OnHeartbeat(beat)
	a.k.trash.OnHeartbeat(beat)
	a.k.roster.NotePage(beat.Host.Record.Num, beat.Roster)
}

func (a above) Strays() members.StrayCounts {
	counts := a.k.handover.Count()
	counts.AwaitingHandover = a.k.repair.AwaitingHandover()
	return counts
}

func (a above) Moves() int64                          { return a.k.repair.UnderWay() }
func (a above) OnRefused(h catalog.Host)              { a.k.recovery.StartClearing(h) }
func (a above) OnFailedSuccessor(shelf group.ShelfID) { a.k.repair.CheckForRing(shelf) }

func (a above) RecordShelves(ctx context.Context, h catalog.Host) error {
	return a.k.recovery.RecordShelves(ctx, h)
}
