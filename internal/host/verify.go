package host

import (
	"context"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// maxVerifyWaiters may wait for their turn. More are told to come back.
const maxVerifyWaiters = 8

// verifyQueue lets operators' challenges use the disk one at a time. A keeper's challenge skips this queue,
// so it shares the disk with at most one of theirs.
type verifyQueue struct{ queue, turn chan struct{} }

func newVerifyQueue() verifyQueue {
	return verifyQueue{make(chan struct{}, maxVerifyWaiters), make(chan struct{}, 1)}
}

func (h *Host) verify(ctx context.Context, from rpc.Caller, c api.Challenge) (api.Answer, error) {
	if err := checkChallenge(c); err != nil {
		return api.Answer{}, err
	}
	losses, err := h.checkWhole(ctx, from.ID, c.Shelf, c.Offsets)
	if err != nil {
		return api.Answer{}, refusal(err)
	}
	answer, err := h.proveInTurn(ctx, from, c)
	for i := range answer.Proofs {
		if losses[i] != nil {
			answer.Proofs[i] = nil
		}
	}
	if err == nil && c.Fingerprint != (slot.Seed{}) {
		answer.Fingerprints, err = h.fingerprintEach(ctx, c, answer.Proofs)
	}
	return answer, err
}

func (h *Host) proveInTurn(ctx context.Context, from rpc.Caller, c api.Challenge) (api.Answer, error) {
	select {
	case h.verifies.queue <- struct{}{}:
		defer func() { <-h.verifies.queue }()
	default:
		return api.Answer{}, &rpc.Error{Code: rpc.Busy, Message: "too many operators want proofs", RetryAfter: busyRetry}
	}
	select {
	case h.verifies.turn <- struct{}{}:
		defer func() { <-h.verifies.turn }()
	case <-ctx.Done():
		return api.Answer{}, ctx.Err()
	}
	return h.prove(ctx, from, c)
}
