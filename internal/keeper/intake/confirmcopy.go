package intake

import (
	"context"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// confirmCopy tells a client whether the copy that another keeper has named is in the catalog. A keeper's
// key could otherwise name hosts of its own, of which no other keeper has heard.
func (s *Service) confirmCopy(ctx context.Context, _ rpc.Caller, c api.Copy) (rpc.None, error) {
	if len(c.Places) == 0 || len(c.Places) > api.MaxBatch {
		return rpc.None{}, rpc.Errorf(rpc.Usage, "a store has 1 to %d files", api.MaxBatch)
	}
	for giveUp := time.Now().Add(s.Deadline.Retry()); c.Coming && !s.hasCopy(c); {
		if time.Now().After(giveUp) || !pause.For(ctx, api.ComingPoll) {
			return rpc.None{}, api.ErrNoSuchCopy
		}
	}
	switch {
	case s.CheckSet() != nil: // This catalog may be a second one.
		return rpc.None{}, s.Unavailable()
	case s.hasCopy(c):
		return rpc.None{}, nil
	case s.Catalog.Sync(ctx) != nil:
		return rpc.None{}, node.ErrNoQuorum
	case s.hasCopy(c):
		return rpc.None{}, nil
	}
	return rpc.None{}, api.ErrNoSuchCopy
}

func (s *Service) hasCopy(c api.Copy) bool {
	rec, ok := s.Catalog.Group(c.Group)
	if !ok || s.View().HasStandIn(rec) || !slices.EqualFunc(s.PeersOf(rec), c.Hosts, func(a, b rpc.Peer) bool { return a.ID == b.ID }) {
		return false
	}
	for _, p := range c.Places {
		if !slices.ContainsFunc(s.Catalog.Find(p.Entry.CID), func(f catalog.Found) bool { return f.Group == c.Group && f.Place == p }) {
			return false
		}
	}
	return true
}
