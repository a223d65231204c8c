package client

import (
	"context"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// maxTurn ends a turn that is stuck.
const maxTurn = 10 * time.Minute

// takeTurn joins the name's queue at every keeper, since another writer may use any, and waits until one says that it is the
// first. It does not wait for keepers that cannot say. Nor does it wait for over a grace.
func (n *Name) takeTurn(ctx context.Context) (turn context.Context, end func()) {
	c := n.client
	req := api.QueueRequest{Name: n.id, Writer: n.writes.writer, SinceMS: time.Now().UnixMilli()}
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
	stuck := time.AfterFunc(maxTurn, leave)
	return queued, func() {
		stuck.Stop()
		leave()
		places.Wait()
	}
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
