package admin

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

const (
	// restartTime is how long a keeper may turn calls away, and yet be running. It starts again by itself when the members change.
	restartTime = 10 * time.Second
	// neededTimeout is the longest wait for answers that a command cannot do without.
	neededTimeout = 20 * time.Second
	// othersTimeout is how much longer the other nodes have, once those answers are in.
	othersTimeout = 3 * time.Second
	// retryInterval is the pause before a call that has failed is made again.
	retryInterval = 250 * time.Millisecond
)

// nodeCall is one call to a keeper or host, in the network's name.
type nodeCall func(context.Context, *rpc.Client, rpc.Peer) error

// askEach puts a question to some nodes at once, and returns each one's last error. Every check of a command goes
// through it, so that none takes a restarting keeper for a stopped one: until the needed number have answered,
// a call that fails is made again, for up to [restartTime].
func (n *Network) askEach(ctx context.Context, nodes []rpc.Peer, needed int, question nodeCall) []error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var answers atomic.Int64
	if needed <= 0 {
		time.AfterFunc(othersTimeout, cancel)
	}
	began := time.Now()
	return n.callEach(ctx, neededTimeout, nodes, func(ctx context.Context, c *rpc.Client, node rpc.Peer) error {
		for {
			err := question(ctx, c, node)
			if err == nil && answers.Add(1) == int64(needed) {
				time.AfterFunc(othersTimeout, cancel)
			}
			if err == nil || answers.Load() >= int64(needed) || time.Since(began) > restartTime || !pause.For(ctx, retryInterval) {
				return err
			}
		}
	})
}

// callEach calls some nodes at once, and returns each one's error.
func (n *Network) callEach(ctx context.Context, timeout time.Duration, nodes []rpc.Peer, call nodeCall) []error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	client := rpc.NewClient(n.self, rpc.ClientOptions{})
	defer client.Close()
	errs := make([]error, len(nodes))
	var calls sync.WaitGroup
	for i, node := range nodes {
		calls.Go(func() { errs[i] = call(ctx, client, node) })
	}
	calls.Wait()
	return errs
}
