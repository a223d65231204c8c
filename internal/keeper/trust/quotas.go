package trust

import (
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

func (s *Service) listOperators(ctx context.Context, _ rpc.Caller, _ rpc.None) ([]api.OperatorUsage, error) {
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.CallTimeout())
	defer cancel()
	if s.Catalog.Sync(ctx) != nil {
		return nil, node.ErrNoQuorum
	}
	// A keeper cannot tell that its disk is old. Hosts remember the revocations that it would then lack.
	if v := s.View(); s.Catalog.Generation().WentBack() || len(s.Catalog.Hosts()) > 0 {
		if !slices.ContainsFunc(v.Hosts, func(h view.Host) bool { return h.Status.Scanned != 0 }) {
			return nil, rpc.Errorf(rpc.Unavailable, "no host has answered since the keepers started, so they cannot tell which keys are revoked")
		}
	}
	return s.Catalog.Operators(), nil
}

func (s *Service) showUsage(ctx context.Context, from rpc.Caller, _ rpc.None) (api.OwnUsage, error) {
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.CallTimeout())
	defer cancel()
	if s.Catalog.Sync(ctx) != nil {
		return api.OwnUsage{}, node.ErrNoQuorum
	}
	a := s.Catalog.AllowanceOf(from.ID, from.Grant.Quota)
	return api.OwnUsage{Bytes: s.Catalog.Usage(from.ID), Quota: s.Catalog.QuotaOf(from.ID, from.Grant.Quota), Today: a.Today, Allowance: a.PerDay,
		Removals: s.Catalog.Usage(catalog.RemovalAccount(from.ID))}, nil
}
