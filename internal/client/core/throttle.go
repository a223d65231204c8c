package core

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/ferrowood/holdfast/internal/system/pause"
)

// Throttle holds the limits of [Options.Rate]. Nil limiters let everything pass.
type Throttle struct {
	Up, Down *rate.Limiter // Down is charged for each reply when it is asked for
	front    chan struct{} // of the line of requests
	// Wire is charged for every byte that arrives, with padding, proofs and look-ups. It holds back only reads that have
	// yet to begin, since a host whose connection was held back would seem slow.
	Wire *rate.Limiter
}

func newThrottle(bytesPerSecond int64) Throttle {
	if bytesPerSecond <= 0 {
		return Throttle{}
	}
	burst := int(min(max(bytesPerSecond/20, 1<<10), 1<<20))
	return Throttle{
		front: make(chan struct{}, 1),
		Up:    rate.NewLimiter(rate.Limit(bytesPerSecond), burst),
		Down:  rate.NewLimiter(rate.Limit(bytesPerSecond), burst),
		Wire:  rate.NewLimiter(rate.Limit(bytesPerSecond), burst),
	}
}

// meter has what arrives on a connection counted and charged.
func (c *Core) meter(conn net.Conn) net.Conn { return meteredConn{conn, c} }

type meteredConn struct {
	net.Conn
	core *Core
}

func (c meteredConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.core.received.Add(int64(n))
	charge(c.core.Throttle.Wire, int64(n))
	return n, err
}

func charge(l *rate.Limiter, bytes int64) {
	for ; l != nil && bytes > 0; bytes -= int64(l.Burst()) {
		l.ReserveN(time.Now(), int(min(bytes, int64(l.Burst()))))
	}
}

// CatchUp waits until a limiter has allowed for all that it was charged so far. It reports false if ctx ends first.
func CatchUp(ctx context.Context, l *rate.Limiter) bool {
	return l == nil || pause.For(ctx, l.ReserveN(time.Now(), 0).Delay())
}

// AwaitTurn holds a request to a host until the rate has allowed for all earlier ones. One that is given up meanwhile costs nothing.
func (t Throttle) AwaitTurn(ctx context.Context, reply int64) error {
	if err := Enter(ctx, t.front); err != nil {
		return err
	}
	defer func() { <-t.front }()
	if !CatchUp(ctx, t.Down) || !CatchUp(ctx, t.Wire) {
		return ctx.Err()
	}
	charge(t.Down, reply)
	return nil
}

// Spread takes one turn for the replies to some requests, so that they end before those of later callers begin. The function that
// it returns holds each request until the rate has allowed for those before it. If ctx ends, the requests will say so.
func (t Throttle) Spread(ctx context.Context, replies int64) (pace func(reply int64)) {
	if t.Down == nil || t.AwaitTurn(ctx, replies) != nil {
		return func(int64) {}
	}
	began, asked := time.Now(), new(atomic.Int64)
	return func(reply int64) {
		before := float64(asked.Add(reply)-reply) / float64(t.Down.Limit())
		if pause.For(ctx, time.Duration(before*float64(time.Second))-time.Since(began)) {
			CatchUp(ctx, t.Wire) // for handshakes
		}
	}
}

// A turn at the limiter is for this share of a second's bytes, or this many bytes.
const turnsPerSecond, minTurn = 200, 256

// Admit waits until some of n bytes may pass, and returns how many.
func Admit(ctx context.Context, l *rate.Limiter, n int) (int, error) {
	if l == nil {
		return n, nil
	}
	// Up to some hundred connections take turns, and a host hangs up on one that stays quiet.
	n = min(n, l.Burst(), max(int(l.Limit())/turnsPerSecond, minTurn))
	// Not WaitN, which fails early, and obscurely, when a deadline is near.
	if !pause.For(ctx, l.ReserveN(time.Now(), n).Delay()) {
		return n, ctx.Err()
	}
	return n, nil
}

// Enter waits for a place in room, or for ctx to end.
func Enter(ctx context.Context, room chan struct{}) error {
	select {
	case room <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
