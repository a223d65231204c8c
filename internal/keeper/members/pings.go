package members

import (
	"context"
	"slices"
)

// maxOpenPings is the most pings that one host can leave unanswered. The oldest is kept for the
// whole grace, in case the host is only slow. The latest few are kept in case the oldest went
// over a connection that has been cut.
const maxOpenPings = 4

// openPings is the pings that a host has yet to answer, oldest first.
type openPings []openPing

type openPing struct {
	ctx    context.Context
	cancel context.CancelFunc
}

// add returns the context of one more ping, which must be cancelled when that ends.
func (p *openPings) add(ctx context.Context) (context.Context, context.CancelFunc) {
	open := slices.DeleteFunc(*p, func(ping openPing) bool { return ping.ctx.Err() != nil })
	if len(open) == maxOpenPings {
		open[1].cancel()
		open = slices.Delete(open, 1, 2)
	}
	ctx, cancel := context.WithCancel(ctx)
	*p = append(open, openPing{ctx, cancel})
	return ctx, cancel
}
