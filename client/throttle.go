package client

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/ferrowood/holdfast/internal/system/pause"
)

// throttle holds the limits of [WithRate]. Nil limiters let everything pass.
type throttle struct{ up, down *rate.Limiter }

func newThrottle(bytesPerSecond int64) throttle {
	if bytesPerSecond <= 0 {
		return throttle{}
	}
	burst := int(min(max(bytesPerSecond/20, 1<<10), 1<<20))
	return throttle{
		up:   rate.NewLimiter(rate.Limit(bytesPerSecond), burst),
		down: rate.NewLimiter(rate.Limit(bytesPerSecond), burst),
	}
}

// A turn at the limiter is for this share of a second's bytes, or this many bytes.
const turnsPerSecond, minTurn = 200, 256

// admit waits until some of n bytes may pass, and returns how many.
func admit(ctx context.Context, l *rate.Limiter, n int) (int, error) {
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
