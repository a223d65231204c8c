package client

import (
	"context"
	"io"
	"sync/atomic"

	"golang.org/x/time/rate"
)

// feedDepth is how many blocks one slot may fall behind the encoder.
const feedDepth = 8

// feed is one slot's bytes, queued between the encoder and a connection.
type feed struct {
	ctx   context.Context
	stop  context.CancelCauseFunc
	limit *rate.Limiter

	queue chan []byte
	rest  []byte // of the piece that is being read
	// ring is reused in turn: beside those queued, one buffer is being read and
	// one is being filled.
	ring   [feedDepth + 2][]byte
	pushed int

	sent      atomic.Int64
	starved   atomic.Bool // the connection is waiting for the encoder
	throttled atomic.Bool // or for the rate limit
}

// newFeed starts a slot with what the cargo has of it in memory, and then its riders'.
func newFeed(ctx context.Context, c *cargo, riders []*cargo, index int, limit *rate.Limiter) *feed {
	f := &feed{limit: limit, queue: make(chan []byte, feedDepth+2*len(riders)), rest: c.head}
	f.ctx, f.stop = context.WithCancelCause(ctx)
	if c.bodies != nil {
		f.queue <- c.bodies[index]
		for _, rider := range riders {
			f.queue <- rider.head
			f.queue <- rider.bodies[index]
		}
		close(f.queue)
	}
	return f
}

// push queues a copy of block, and reports false if the feed has stopped.
func (f *feed) push(block []byte) bool {
	if f.ctx.Err() != nil {
		return false
	}
	buf := &f.ring[f.pushed%len(f.ring)]
	*buf = append((*buf)[:0], block...)
	f.pushed++
	select {
	case f.queue <- *buf:
		return true
	case <-f.ctx.Done():
		return false
	}
}

// Read implements [io.Reader].
func (f *feed) Read(p []byte) (int, error) {
	for len(f.rest) == 0 {
		if err := f.refill(); err != nil {
			return 0, err
		}
	}
	f.throttled.Store(f.limit != nil)
	n, err := admit(f.ctx, f.limit, min(len(p), len(f.rest)))
	f.throttled.Store(false)
	if err != nil {
		return 0, err
	}
	copy(p, f.rest[:n])
	f.rest = f.rest[n:]
	f.sent.Add(int64(n))
	return n, nil
}

func (f *feed) refill() error {
	f.starved.Store(true)
	defer f.starved.Store(false)
	select {
	case piece, ok := <-f.queue:
		if !ok {
			return io.EOF
		}
		f.rest = piece
		return nil
	case <-f.ctx.Done():
		return f.ctx.Err()
	}
}
