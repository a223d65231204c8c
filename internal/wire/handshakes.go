package wire

import (
	"context"
	"sync"
	"time"
)

const (
	// maxHandshakes is how many a client begins with one peer before any has ended.
	maxHandshakes = 8
	// handshakeHold is how long one keeps others waiting: its connection may be dead.
	handshakeHold = 4 * time.Second
)

// handshakes lines up a client's handshakes with each peer. A peer that is slow
// or paused has no connection free, so every call would begin another. They cost
// both ends more than the calls do, and all fall due at once when it wakes.
type handshakes struct {
	mu    sync.Mutex
	lines map[Peer]*line
}

type line struct {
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

func (h *handshakes) join(to Peer) *line {
	fresh := &line{begun: make(chan struct{}, maxHandshakes)} // Under the lock, it could wait for the collector.
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.lines == nil {
		h.lines = map[Peer]*line{}
	}
	if h.lines[to] == nil {
		h.lines[to] = fresh
	}
	h.lines[to].callers++
	return h.lines[to]
}

func (h *handshakes) leave(to Peer, l *line) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if l.callers--; l.callers == 0 {
		delete(h.lines, to)
	}
}
