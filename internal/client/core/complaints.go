package core

import (
	"context"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
)

const (
	// maxComplaints is how many complaints may be on their way. More are
	// dropped: a bad host will earn another.
	maxComplaints = 16
	// flushTime is how long Close waits for them.
	FlushTime = 500 * time.Millisecond
)

// backgroundCalls runs calls that no caller waits for.
type backgroundCalls struct {
	mu      sync.Mutex
	running int
	idle    chan struct{} // closed when running falls to zero
}

// start runs f in the background, unless limit calls are running already.
func (e *backgroundCalls) start(limit int, f func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.running >= limit {
		return
	}
	if e.running++; e.running == 1 {
		e.idle = make(chan struct{})
	}
	go func() {
		f()
		e.mu.Lock()
		defer e.mu.Unlock()
		if e.running--; e.running == 0 {
			close(e.idle)
		}
	}()
}

// flush waits for the running calls, for d at most.
func (e *backgroundCalls) flush(d time.Duration) {
	e.mu.Lock()
	idle := e.idle
	e.mu.Unlock()
	if idle == nil {
		return
	}
	select {
	case <-idle:
	case <-time.After(d):
	}
}

// Complain tells a keeper of a host that served badly, without delaying the read.
func (c *Core) Complain(complaint api.Complaint) {
	c.background.start(maxComplaints, func() {
		ctx, cancel := context.WithTimeout(c.Life, c.Timing().Answer)
		defer cancel()
		_, _ = api.Ask(ctx, c.Keepers, api.Complain, complaint) // Nothing of ours depends on it.
	})
}
