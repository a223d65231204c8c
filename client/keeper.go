package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

var errSilent = errors.New("it has gone silent")

// callKeeper makes a call that a keeper may rightly hold for long, while it waits on
// hosts or on another client. A timeout could not tell that from a dead keeper,
// so the keeper is sent a Hello now and then, and given up when that goes unanswered.
func callKeeper[Req, Reply any](ctx context.Context, s *store, keeper rpc.Peer, call rpc.Call[Req, Reply], req Req) (Reply, error) {
	within := s.timing.call
	for _, file := range s.files {
		within += api.FingerprintTime(file.entry.Layout().Span())
	}
	held, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	held, giveUp := context.WithCancelCause(held)
	defer giveUp(nil)
	checker := time.AfterFunc(s.timing.silence/4, func() {
		for s.keeperAnswers(held, keeper) && pause.For(held, s.timing.silence/2) {
		}
		giveUp(errSilent)
	})
	defer checker.Stop()

	reply, err := call.Do(held, s.client.rpc, keeper, req)
	s.client.replies.note(keeper, err)
	if ctx.Err() == nil && (!answered(err) || CodeOf(err) == Unavailable) {
		s.client.keepers.Failed(keeper)
	}
	if !answered(err) && held.Err() != nil {
		err = context.Cause(held)
	}
	return reply, fromKeeper(keeper, err)
}

// keeperAnswers sends a keeper a Hello, unless it has just answered another store. In a flood a
// Hello for each would be most of the calls, and those that were late would
// throw away tickets of a keeper that is plainly at work.
func (s *store) keeperAnswers(ctx context.Context, keeper rpc.Peer) bool {
	replies, lately := &s.client.replies, time.Now().Add(-s.timing.silence/4)
	if !replies.since(keeper, lately) {
		ctx, cancel := context.WithTimeout(ctx, s.timing.silence*3/4)
		defer cancel()
		_, err := api.Hello.Do(ctx, s.client.rpc, keeper, rpc.None{})
		replies.note(keeper, err)
	}
	return replies.since(keeper, lately)
}

// replies holds when each keeper last answered any store.
type replies struct{ at sync.Map } // identity.ID to time.Time

func (r *replies) note(keeper rpc.Peer, outcome error) {
	if answered(outcome) {
		r.at.Store(keeper.ID, time.Now())
	}
}

func (r *replies) since(keeper rpc.Peer, t time.Time) bool {
	at, ok := r.at.Load(keeper.ID)
	return ok && at.(time.Time).After(t)
}
