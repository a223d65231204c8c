package upload

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// minPatience is the least time that a keeper has for a Hello. A keeper is left once it has missed two.
const minPatience = 400 * time.Millisecond

var (
	errSilent  = errors.New("it has gone silent")
	errDropped = errors.New("our connections to it had been dropped")
)

// keeperWatch tells a keeper that is at work on a call from one that is silent. It leaves a keeper soon if another
// answers meanwhile, as our own link or processor is then not the cause, and otherwise only after [core.Timing.Silence].
type keeperWatch struct {
	core   *core.Core
	checks singleflight.Group // by keeper: in a flood, a Hello for each store would be most of the calls
	met    sync.Once
}

// meetAll begins a check of each keeper, once, unless they are many. A command's one store then finds
// out early if its keeper or the second keeper is silent, and otherwise finds them connected.
func (w *keeperWatch) meetAll() {
	w.met.Do(func() {
		if keepers := w.core.Keepers.Ranked(nil); len(keepers) > 1 && len(keepers) <= core.MaxKeepersAsked {
			for _, keeper := range keepers {
				w.beginCheck(keeper)
			}
		}
	})
}

// patience is how long a keeper should need for a Hello on a new connection, which takes three round trips.
func (w *keeperWatch) patience(keeper rpc.Peer) time.Duration {
	return min(max(4*w.core.RPC.Latency().RoundTripTo(keeper.ID), minPatience), w.core.Timing().Silence/4)
}

// checkAfter is for how long a keeper that holds a call may say nothing, before it is sent a Hello.
func (w *keeperWatch) checkAfter(keeper rpc.Peer) time.Duration { return w.patience(keeper) / 3 }

// await returns once ctx has ended, or a call to the keeper is not worth waiting for. A call
// that would take some time to do over outlasts a silence of that length, up to [core.Timing.Silence].
func (w *keeperWatch) await(ctx context.Context, keeper rpc.Peer, redoing time.Duration) error {
	heardWithin := func(d time.Duration) bool {
		return w.core.RPC.Latency().AnsweredSince(keeper.ID, time.Now().Add(-d))
	}
	for began := time.Now(); ctx.Err() == nil; {
		if !heardWithin(w.checkAfter(keeper)) {
			if err := w.sharedCheck(ctx, keeper); err == errDropped || err != nil && !heardWithin(min(redoing, w.core.Timing().Silence)) {
				return err
			}
		}
		pause.For(ctx, min(max(w.checkAfter(keeper), time.Since(began)/4), w.core.Timing().Silence/2))
	}
	return ctx.Err()
}

func (w *keeperWatch) sharedCheck(ctx context.Context, keeper rpc.Peer) error {
	select {
	case result := <-w.beginCheck(keeper):
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (w *keeperWatch) beginCheck(keeper rpc.Peer) <-chan singleflight.Result {
	return w.checks.DoChan(keeper.String(), func() (any, error) { return nil, w.check(keeper) })
}

// check returns nil if a keeper answers a Hello, or any other call meanwhile.
func (w *keeperWatch) check(keeper rpc.Peer) error {
	c, asked := w.core, time.Now()
	heard := func() bool { return c.RPC.Latency().AnsweredSince(keeper.ID, asked) }
	ctx, cancel := context.WithTimeout(c.Life, c.Timing().Silence*3/4)
	defer cancel()
	var answeredAnew atomic.Bool
	late := time.AfterFunc(min(minPatience, w.patience(keeper)), func() {
		patience := w.patience(keeper) // A new client has timed a round trip by now.
		if !pause.For(ctx, patience-time.Since(asked)) || heard() {
			cancel()
			return
		}
		anew := rpc.WithNewConnection(ctx)
		go func() { answeredAnew.Store(w.greets(anew, keeper) && time.Since(asked) < c.Timing().Silence/2) }()
		if w.anotherAnswers(anew, keeper, patience) && !heard() {
			cancel()
		}
	})
	defer late.Stop()

	switch {
	case w.greets(ctx, keeper):
		return nil
	case answeredAnew.Load():
		c.RPC.CloseIdle() // A router that has forgotten one of our connections has forgotten all.
		return errDropped
	case heard():
		return nil
	}
	c.RPC.Latency().NoteMiss(keeper.ID, asked)
	w.checks.DoChan("return of "+keeper.String(), func() (any, error) { w.awaitReturn(keeper); return nil, nil })
	return errSilent
}

// anotherAnswers greets two keepers other than the given one, and reports whether either has
// answered. By then the given one has had its patience, and twice the time that the other took.
func (w *keeperWatch) anotherAnswers(ctx context.Context, keeper rpc.Peer, patience time.Duration) bool {
	began := time.Now()
	others := slices.DeleteFunc(w.core.Keepers.Ranked(nil), func(p rpc.Peer) bool { return p.ID == keeper.ID })
	others = others[:min(len(others), 2)]
	answers := make(chan bool, len(others))
	for _, other := range others {
		go func() { answers <- w.greets(ctx, other) }()
	}
	for range others {
		if <-answers {
			return pause.For(ctx, max(patience-time.Since(began), time.Since(began)))
		}
	}
	return false
}

// awaitReturn keeps a keeper marked as silent until it answers, so that no store has to find that out again.
// Once its session has run out, no keeper names it anyway.
func (w *keeperWatch) awaitReturn(keeper rpc.Peer) {
	c := w.core
	life, cancel := context.WithTimeout(c.Life, 2*c.Trust().Set().Deadline.Session())
	defer cancel()
	for c.RPC.Latency().Silent(keeper.ID) && pause.For(life, minPatience) {
		asked := time.Now()
		ctx, cancel := context.WithTimeout(life, minPatience+2*w.patience(keeper))
		if !w.greets(ctx, keeper) {
			c.RPC.Latency().NoteMiss(keeper.ID, asked)
			<-ctx.Done() // A keeper that refuses connections is asked no more often.
		}
		cancel()
	}
}

func (w *keeperWatch) greets(ctx context.Context, keeper rpc.Peer) bool {
	_, err := api.Hello.Do(ctx, w.core.RPC, keeper, rpc.None{})
	return errs.Answered(err)
}
