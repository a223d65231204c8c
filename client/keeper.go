package client

import (
	"context"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// callKeeper makes a call that a keeper may rightly hold for long, while it waits on
// hosts or on another client. A timeout could not tell that from a dead keeper,
// so the call is given up only once a [keeperWatch] has found the keeper silent.
func callKeeper[Req, Reply any](ctx context.Context, s *store, keeper rpc.Peer, call rpc.Call[Req, Reply], req Req) (Reply, error) {
	within, resending := s.timing.call, time.Duration(0)
	for _, file := range s.files {
		span := file.entry.Layout().Span()
		if within += api.FingerprintTime(span); call.Path != api.Offer.Path {
			resending += checkTime(span) // A slot of 1 MiB, n times over, takes a fast link about as long.
		}
	}
	held, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	held, giveUp := context.WithCancelCause(held)
	defer giveUp(nil)
	watch := &s.client.keeperWatch
	checker := time.AfterFunc(watch.checkAfter(keeper), func() { giveUp(watch.await(held, keeper, resending)) })
	defer checker.Stop()

	reply, err := call.Do(held, s.client.rpc, keeper, req)
	if ctx.Err() == nil && (!answered(err) || CodeOf(err) == Unavailable) {
		s.client.keepers.Failed(keeper)
	}
	if !answered(err) && held.Err() != nil {
		err = context.Cause(held)
	}
	return reply, fromKeeper(keeper, err)
}
