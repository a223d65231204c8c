package rpc

import (
	"context"
	"sync"
	"time"
)

const (
	// maxHandshakes is how many handshakes a client begins with one peer before any has ended.
	maxHandshakes = 8
	// handshakeHold is how long one handshake keeps others waiting: its connection may be dead.
	handshakeHold = 4 * time.Second
)

// handshakes queues a client's handshakes with each peer. A peer that is slow
// or paused has no connection free, so every call would begin another. Handshakes
// cost both ends more than calls do, and the peer would face them all at once on resuming.
type handshakes struct {
	mu     sync.Mutex
	queues map[Peer]*handshakeQueue
}

type handshakeQueue struct {
	begun   chan struct{}
	callers int // waiting, or holding a place
}

// begin waits for a place, which end gives up.
func (h *handshakes) begin(ctx context.Context, to Peer) (end func(), err error) {
	l := h.join(to)
	select {
	case l.begun <- struct{}{}:
	case <-ctx.Done():
		h.leave(to, l)
		return nil, ctx.Err()
	}
	free := sync.OnceFunc(func() {
		<-l.begun
		h.leave(to, l)
	})
	hold := time.AfterFunc(handshakeHold, free)
	return func() { hold.Stop(); free() }, nil
}

func (h *handshakes) join(to Peer) *handshakeQueue {
	fresh := &handshakeQueue{begun: make(chan struct{}, maxHandshakes)} // Under the lock, it could wait for the collector.
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.queues == nil {
		h.queues = map[Peer]*handshakeQueue{}
	}
	if h.queues[to] == nil {
		h.queues[to] = fresh
	}
	h.queues[to].callers++
	return h.queues[to]
}

func (h *handshakes) leave(to Peer, l *handshakeQueue) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if l.callers--; l.callers == 0 {
		delete(h.queues, to)
	}
}
