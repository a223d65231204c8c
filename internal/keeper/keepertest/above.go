package keepertest

import (
	"context"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/members"
)

// Above stands in for the services that a test has not built.
type Above struct {
	// Recovery must be set by a test that refuses a host, or has a successor copy slots.
	Recovery interface {
		StartClearing(catalog.Host)
		RecordShelves(context.Context, catalog.Host) error
	}
}

func (*Above) OnHeartbeat(members.Heartbeat)   {}
func (*Above) OnFailedSuccessor(group.ShelfID) {}
func (*Above) Strays() members.StrayCounts     { return members.StrayCounts{} }
func (*Above) Moves() int64                    { return 0 }

func (a *Above) OnRefused(h catalog.Host) { a.Recovery.StartClearing(h) }

func (a *Above) RecordShelves(ctx context.Context, h catalog.Host) error {
	return a.Recovery.RecordShelves(ctx, h)
}
