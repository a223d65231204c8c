package host

import (
	"context"
	"time"

	"github.com/ferrowood/holdfast/internal/wire"
)

// maxVerifiers may wait for their turn. More are told to come back.
const maxVerifiers = 8

// verifiers lets operators' challenges at the disk one at a time. A keeper's
// never joins this queue, so however many operators ask, it shares the disk
// with one of them at most; on the link its class goes first.
type verifiers struct{ queue, turn chan struct{} }

func newVerifiers() verifiers {
	return verifiers{make(chan struct{}, maxVerifiers), make(chan struct{}, 1)}
}

func (h *Host) verify(ctx context.Context, from wire.Caller, c wire.Challenge) (wire.Answer, error) {
	select {
	case h.verifiers.queue <- struct{}{}:
		defer func() { <-h.verifiers.queue }()
	default:
		return wire.Answer{}, &wire.Error{Code: wire.Busy, Message: "too many operators want proofs", RetryAfter: time.Second}
	}
	select {
	case h.verifiers.turn <- struct{}{}:
		defer func() { <-h.verifiers.turn }()
	case <-ctx.Done():
		return wire.Answer{}, ctx.Err()
	}
	return h.prove(ctx, from, c)
}
