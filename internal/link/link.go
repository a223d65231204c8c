// Package link keeps a host's traffic under the limits of its link.
package link

import (
	"context"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/wire"
)

const (
	// burst is how much idle time may be made up for, to cover late timers.
	burst = 20 * time.Millisecond
	// crowdedAt is the queue at which a store would wait too long.
	crowdedAt = 2 * time.Second
)

// Link is a [wire.Pacer] that serves each direction in order of arrival.
// Control traffic is counted, but never waits.
type Link struct{ up, down direction }

// New returns a link with limits in bytes a second. Zero is no limit.
func New(up, down int64) *Link {
	return &Link{up: direction{rate: up}, down: direction{rate: down}}
}

// Send implements [wire.Pacer].
func (l *Link) Send(ctx context.Context, class wire.Class, n int) error {
	return l.up.wait(ctx, class, n)
}

// Receive implements [wire.Pacer].
func (l *Link) Receive(ctx context.Context, class wire.Class, n int) error {
	return l.down.wait(ctx, class, n)
}

// Rates returns the limits, in bytes a second, or zero where none is known.
func (l *Link) Rates() (up, down int64) { return l.up.rate, l.down.rate }

// Crowded reports whether the link has nothing to spare for new stores.
func (l *Link) Crowded() bool { return l.down.book(0) > crowdedAt }

type direction struct {
	rate int64

	mu   sync.Mutex
	free time.Time // when all that has been booked will have passed
}

// book puts n bytes at the end of the queue, and returns how long it is to their turn.
func (d *direction) book(n int) time.Duration {
	if d.rate == 0 {
		return 0
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	wait := max(d.free.Sub(now), -burst)
	d.free = now.Add(wait + time.Duration(int64(n)*int64(time.Second)/d.rate))
	return wait
}

func (d *direction) wait(ctx context.Context, class wire.Class, n int) error {
	wait := d.book(n)
	if wait <= 0 || class == wire.Control {
		return nil
	}
	select {
	case <-time.After(wait):
		return nil
	case <-ctx.Done():
		d.book(-n)
		return ctx.Err()
	}
}
