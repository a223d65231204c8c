package client

import (
	"context"
	"io"
	"slices"
	"sync/atomic"

	"golang.org/x/time/rate"
)

// feedPiece is how much of a slot is queued at a time. Each piece wakes the
// connection's goroutine and then the host, which costs more than its bytes.
const feedPiece = 128 << 10

// feedDepth is how many pieces one slot may fall behind the encoder.
const feedDepth = 2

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
	filled []byte // the start of the next piece

	sent      atomic.Int64
	waiting   atomic.Bool // the connection is waiting for the encoder
	throttled atomic.Bool // or for the rate limit
}

// newFeed starts an upload with all of it that is in memory: small files whole, or the head of one large file.
func newFeed(ctx context.Context, files []*encodedFile, index int, limit *rate.Limiter) *feed {
	f := &feed{limit: limit, queue: make(chan []byte, feedDepth+2*len(files)-2), rest: files[0].head}
	f.ctx, f.stop = context.WithCancelCause(ctx)
	if files[0].bodies != nil {
		for i, file := range files {
			if i > 0 {
				f.queue <- file.head
			}
			f.queue <- file.bodies[index]
		}
		close(f.queue)
	}
	return f
}

// push takes a copy of block, and reports false if the feed has stopped.
func (f *feed) push(block []byte) bool {
	if f.ctx.Err() != nil {
		return false
	}
	for len(block) > 0 {
		f.filled = slices.Grow(f.filled, feedPiece-len(f.filled))
		n := min(len(block), feedPiece-len(f.filled))
		if f.filled, block = append(f.filled, block[:n]...), block[n:]; len(f.filled) == feedPiece && !f.flush() {
			return false
		}
	}
	return true
}

// flush queues what has been pushed, and reports false if the feed has stopped.
func (f *feed) flush() bool {
	select {
	case f.queue <- f.filled:
	case <-f.ctx.Done():
		return false
	}
	f.ring[f.pushed%len(f.ring)] = f.filled
	f.pushed++
	f.filled = f.ring[f.pushed%len(f.ring)][:0]
	return true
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
	f.waiting.Store(true)
	defer f.waiting.Store(false)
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
