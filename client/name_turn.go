package client

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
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

// noteProgress is for [WithProgress]. The turn ends once no file has been sent for its patience.
func (t *turn) noteProgress(done, size int64) {
	if t != nil && done == size {
		t.stuck.Reset(t.patience)
	}
}

// takeTurn joins the name's queue at every keeper, since another writer may use any, and waits until one says that it is the
// first. It does not wait for keepers that cannot say. Nor does it wait for over a grace.
// If an earlier turn has run out, this one is twice as patient.
func (n *Name) takeTurn(ctx context.Context, writer uint64, earlier *turn) *turn {
	c, patience := n.client, n.client.timing().limit/2 // Other writers outlast that.
	if earlier != nil {
		patience = 2 * earlier.patience
	}
	req := api.QueueRequest{Name: n.id, Writer: writer, SinceMS: time.Now().UnixMilli(), Seen: math.MaxUint64}
	if state, err := ask(ctx, c, api.ReadName, api.NameRequest{Name: n.id, ToWrite: true}); err == nil {
		req.Seen = state.Head.Number // Going by an older one, it would take the turn of a writer that is under way.
	}
	queued, leave := context.WithCancel(ctx)
	waiting, stopWaiting := context.WithTimeout(queued, c.timing().call)
	defer stopWaiting()
	var places, answering sync.WaitGroup
	for _, keeper := range c.keepers.Ranked(nil) {
		answering.Add(1)
		places.Go(func() { c.keepPlace(queued, keeper, req, stopWaiting, sync.OnceFunc(answering.Done)) })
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
func (c *Client) keepPlace(ctx context.Context, keeper rpc.Peer, req api.QueueRequest, onFirst, onSilence func()) {
	defer onSilence()
	send := func(ctx context.Context, within time.Duration) (bool, error) {
		ctx, cancel := context.WithTimeout(ctx, within)
		defer cancel()
		return api.QueueForName.Do(ctx, c.rpc, keeper, req)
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
	_, _ = send(c.life, api.PlaceLife/10) // Otherwise the place lapses.
}
