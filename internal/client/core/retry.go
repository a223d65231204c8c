package core

import (
	"context"

	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

type noRetriesKey struct{}

// WithoutRetries marks a read as hurried: it is to fail once it has asked all that it could ask.
func WithoutRetries(ctx context.Context) context.Context {
	return context.WithValue(ctx, noRetriesKey{}, true)
}

// IsHurried reports whether ctx comes from [WithoutRetries].
func IsHurried(ctx context.Context) bool { return ctx.Value(noRetriesKey{}) != nil }

// UnlessHurried returns retry, or a function that always declines if ctx [IsHurried].
func UnlessHurried(ctx context.Context, retry func(context.Context) bool) func(context.Context) bool {
	if IsHurried(ctx) {
		return func(context.Context) bool { return false }
	}
	return retry
}

// CallWhileBusy repeats a call to a host until ctx ends, for as long as the host is busy
// with other operators or with a handover.
func CallWhileBusy[Req, Reply any](ctx context.Context, c *Core, call rpc.Call[Req, Reply], host rpc.Peer, req Req) (Reply, error) {
	for tries := 0; ; tries++ {
		answer, err := call.Do(ctx, c.RPC, host, req)
		if errs.CodeOf(err) != rpc.Busy || !pause.For(ctx, c.Timing().Backoff(tries, errs.RetryAfter(err))) {
			return answer, err
		}
	}
}
