package upload

import (
	"context"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// callKeeper makes a call that a keeper may rightly hold for long, while it waits on
// hosts or on another client. A timeout could not tell that from a dead keeper,
// so the call is given up only once a [keeperWatch] has found the keeper silent.
func callKeeper[Req, Reply any](ctx context.Context, s *store, keeper rpc.Peer, call rpc.Call[Req, Reply], req Req) (Reply, error) {
	within, resending := s.timing.Call, time.Duration(0)
	for _, file := range s.files {
		span := file.entry.Layout().Span()
		if within += api.FingerprintTime(span); call.Path != api.Offer.Path {
			resending += core.CheckTime(span) // A slot of 1 MiB, n times over, takes a fast link about as long.
		}
	}
	held, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	held, giveUp := context.WithCancelCause(held)
	defer giveUp(nil)
	watch := &s.uploader.keeperWatch
	checker := time.AfterFunc(watch.checkAfter(keeper), func() { giveUp(watch.await(held, keeper, resending)) })
	defer checker.Stop()

	reply, err := call.Do(held, s.core.RPC, keeper, req)
	if ctx.Err() == nil && (!errs.Answered(err) || errs.CodeOf(err) == rpc.Unavailable) {
		s.core.Keepers.Failed(keeper)
	}
	if !errs.Answered(err) && held.Err() != nil {
		err = context.Cause(held)
	}
	return reply, errs.FromKeeper(keeper, err)
}
