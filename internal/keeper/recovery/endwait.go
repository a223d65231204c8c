package recovery

import (
	"context"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// endWait takes the admin's word that the hosts that have not been heard never will be.
// Those that are in reach are heard first, which takes a bounded time.
func (s *Service) endWait(ctx context.Context, _ rpc.Caller, _ rpc.None) (api.WaitEnded, error) {
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.CallTimeout())
	defer cancel()
	v := s.View()
	switch {
	case v.Session == 0:
		return api.WaitEnded{}, node.ErrNoQuorum
	case v.Phase == view.Scanning:
		return api.WaitEnded{}, rpc.Errorf(rpc.Unavailable,
			"the keepers are still hearing the hosts that are in reach, which takes at most two thirds of the deadline")
	case s.Catalog.Sync(ctx) != nil || s.Catalog.EndWait(ctx, v.Generation.Number) != nil:
		return api.WaitEnded{}, node.ErrNoQuorum
	case v.Phase == view.Complete || v.Generation.Wait.Over:
		return api.WaitEnded{}, nil
	}
	ended := api.WaitEnded{Waiting: true, SeatsUnheard: v.Progress().Unheard()}
	s.Log.Warn("the admin has ended the wait for hosts", "seats_unheard", ended.SeatsUnheard)
	return ended, nil
}
