package upload

import (
	"context"
	"io"
	"net"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/format/slot"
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
	index int

	queue   chan queued
	filling queued // the next to be queued
	reading queued // what is left of the one that is being read

	sent      atomic.Int64
	waiting   atomic.Bool // the connection is waiting for the encoder
	throttled atomic.Bool // or for the rate limit
}

// queued is a piece of a slot. Its bytes stay where the encoder made them.
type queued struct {
	bytes   net.Buffers
	size    int
	stripes []*slot.EncodedStripe // that it holds for them
}

func (q *queued) add(bytes []byte) { q.bytes, q.size = append(q.bytes, bytes), q.size+len(bytes) }

// newFeed starts an upload with all of it that is in memory: small files whole, or the head of one large file.
func newFeed(ctx context.Context, files []*encodedFile, index int, limit *rate.Limiter) *feed {
	f := &feed{limit: limit, index: index, queue: make(chan queued, feedDepth)}
	f.ctx, f.stop = context.WithCancelCause(ctx)
	if files[0].bodies == nil {
		f.reading.add(files[0].head)
		return f
	}
	for _, file := range files {
		f.reading.add(file.head)
		f.reading.add(file.bodies[index])
	}
	close(f.queue)
	return f
}

// push takes the feed's block of a stripe, and reports false if the feed has stopped.
func (f *feed) push(stripe *slot.EncodedStripe) bool {
	if f.ctx.Err() != nil {
		f.forget()
		return false
	}
	stripe.Hold()
	q, before := &f.filling, f.filling.size
	q.stripes = append(q.stripes, stripe)
	for bytes := range stripe.Block(f.index) {
		q.add(bytes)
	}
	block := q.size - before
	return q.size+block <= feedPiece || f.flush()
}

// forget lets go of what a stopped feed has queued, which holds the other slots' blocks too.
func (f *feed) forget() {
	for f.filling = (queued{}); ; {
		select {
		case <-f.queue:
		default:
			return
		}
	}
}

// flush queues what has been pushed, and reports false if the feed has stopped.
func (f *feed) flush() bool {
	select {
	case f.queue <- f.filling:
		f.filling = queued{bytes: make([][]byte, 0, len(f.filling.bytes))}
		return true
	case <-f.ctx.Done():
		return false
	}
}

// Read implements [io.Reader].
func (f *feed) Read(p []byte) (int, error) {
	for f.reading.size == 0 {
		if err := f.refill(); err != nil {
			return 0, err
		}
	}
	f.throttled.Store(f.limit != nil)
	n, err := core.Admit(f.ctx, f.limit, min(len(p), f.reading.size))
	f.throttled.Store(false)
	if err != nil {
		return 0, err
	}
	_, _ = f.reading.bytes.Read(p[:n]) // Its only error is that it has no more.
	f.reading.size -= n
	f.sent.Add(int64(n))
	return n, nil
}

func (f *feed) refill() error {
	for _, stripe := range f.reading.stripes {
		stripe.Release()
	}
	f.reading = queued{}
	f.waiting.Store(true)
	defer f.waiting.Store(false)
	select {
	case piece, ok := <-f.queue:
		if !ok {
			return io.EOF
		}
		f.reading = piece
		return nil
	case <-f.ctx.Done():
		return f.ctx.Err()
	}
}
