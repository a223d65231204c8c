package report

import (
	"context"
	"errors"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Readings is what a keeper shows to monitoring.
type Readings struct {
	ProofsChecked int64              // by this keeper, since it started
	Swarm         *api.SwarmOverview // nil while it has no quorum
}

// Readings returns the latest figures. It may be called at any time.
func (s *Service) Readings(ctx context.Context) Readings {
	r := Readings{ProofsChecked: s.Challenger.Checked()}
	if o, err := s.overview(ctx, rpc.Caller{}, rpc.None{}); err == nil {
		r.Swarm = &o
	}
	return r
}

// hasQuorum reports whether a quorum has answered lately, or does now. A session does not show that, as it outlasts its quorum by up to a lease.
func (s *Service) hasQuorum(ctx context.Context, lately time.Duration) bool {
	return s.View().Session != 0 && (s.Catalog.WasCurrentWithin(lately) || s.CatchUp(ctx))
}

var errNoVote = rpc.Errorf(rpc.Unavailable, "this member has no vote yet: it is copying the catalog, or its etcd cannot reach the other members'")

// Ready returns why the keeper cannot take its share of the work now, or nil. A member's share includes
// its vote, since the admin stops the next member once this one is ready.
func (s *Service) Ready(ctx context.Context) error {
	if !s.hasQuorum(ctx, s.Deadline.Retry()) {
		return node.ErrNoQuorum
	} else if s.Health.UnfitReason() != "" || errors.Is(s.Catalog.WriteError(), catalog.ErrFull) {
		return s.Unavailable()
	} else if err := s.Catalog.DiskError(); err != nil {
		return err
	} else if s.fitness.LacksVote() {
		return errNoVote
	}
	return nil
}
