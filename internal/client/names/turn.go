package names

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// turn is a writer's place at the front of a name's queue.
type turn struct {
	ctx      context.Context // ends with the turn
	patience time.Duration
	stuck    *time.Timer
	end      func()
}

// noteProgress is for [upload.Options.Progress]. The turn ends once no file has been sent for its patience.
func (t *turn) noteProgress(done, size int64) {
	if t != nil && done == size {
		t.stuck.Reset(t.patience)
	}
}

// takeTurn joins the name's queue at every keeper, since another writer may use any, and waits until one says that it is the
// first. It does not wait for keepers that cannot say. Nor does it wait for over a grace.
// If an earlier turn has run out, this one is twice as patient.
func (n *Name) takeTurn(ctx context.Context, writer uint64, earlier *turn) *turn {
	ns, patience := n.names, n.names.core.Timing().Limit/2 // Other writers outlast that.
	if earlier != nil {
		patience = 2 * earlier.patience
	}
	req := api.QueueRequest{Name: n.ID, Writer: writer, SinceMS: time.Now().UnixMilli(), Seen: math.MaxUint64}
	if state, err := core.Ask(ctx, ns.core, api.ReadName, api.NameRequest{Name: n.ID, ToWrite: true}); err == nil {
		req.Seen = state.Head.Number // Going by an older one, it would take the turn of a writer that is under way.
	}
	queued, leave := context.WithCancel(ctx)
	waiting, stopWaiting := context.WithTimeout(queued, ns.core.Timing().Call)
	defer stopWaiting()
	var places, answering sync.WaitGroup
	for _, keeper := range ns.core.Keepers.Ranked(nil) {
		answering.Add(1)
		places.Go(func() { ns.keepPlace(queued, keeper, req, stopWaiting, sync.OnceFunc(answering.Done)) })
	}
	go func() {
		answering.Wait()
		stopWaiting()
	}()
	<-waiting.Done()
	stuck := time.AfterFunc(patience, leave)
	return &turn{queued, patience, stuck, func() {
		stuck.Stop()
		leave()
		places.Wait()
	}}
}

// keepPlace renews a place at one keeper until ctx ends, and then gives it up.
func (ns *Names) keepPlace(ctx context.Context, keeper rpc.Peer, req api.QueueRequest, onFirst, onSilence func()) {
	defer onSilence()
	send := func(ctx context.Context, within time.Duration) (bool, error) {
		ctx, cancel := context.WithTimeout(ctx, within)
		defer cancel()
		return api.QueueForName.Do(ctx, ns.core.RPC, keeper, req)
	}
	for ctx.Err() == nil {
		switch isFirst, err := send(ctx, api.PlaceLife); {
		case ctx.Err() != nil:
		case err != nil:
			onSilence()
			pause.For(ctx, api.PlaceLife/3)
		case isFirst:
			onFirst()
			pause.For(ctx, api.PlaceLife/3)
		}
	}
	req.Leaves = true
	_, _ = send(ns.core.Life, api.PlaceLife/10) // Otherwise the place lapses.
}
