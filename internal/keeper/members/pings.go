package members

import (
	"context"
	"slices"
	"time"
)

// latestPings is how many of the newest pings stay open, in case older ones went over a
// connection that has been cut.
const latestPings = 3

// openPings is the pings that a host has yet to answer, oldest first. One in each interval is kept
// for the whole grace, in case the host is only slow. So a slow host is heard several times in a
// grace, and the loss of a few pings does not look like a grace of silence.
type openPings []openPing

type openPing struct {
	ctx    context.Context
	cancel context.CancelFunc
	sent   time.Duration
}

// add returns the context of one more ping, which must be cancelled when that ends.
func (p *openPings) add(ctx context.Context, now, interval time.Duration) (context.Context, context.CancelFunc) {
	open := slices.DeleteFunc(*p, func(ping openPing) bool { return ping.ctx.Err() != nil })
	if i := len(open) - latestPings; i > 0 && open[i].sent-open[i-1].sent < interval {
		open[i].cancel()
		open = slices.Delete(open, i, i+1)
	}
	ctx, cancel := context.WithCancel(ctx)
	*p = append(open, openPing{ctx, cancel, now})
	return ctx, cancel
}
