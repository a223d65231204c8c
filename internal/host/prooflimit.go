package host

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// maxProving is how many slots' proofs a host holds at once for short challenges, and as many again for long ones.
// A keeper may challenge all of a host's shelves together, and an answer is held twice over until it has been sent.
const maxProving = 3 * api.MaxChallenge

// proofLimiter bounds the memory of answers to keepers. A store waits for a short challenge, so those have their own room.
type proofLimiter struct{ short, long *semaphore.Weighted }

func newProofLimiter() proofLimiter {
	return proofLimiter{semaphore.NewWeighted(maxProving), semaphore.NewWeighted(maxProving)}
}

// proveToKeeper is [Host.prove], once there is room for the answer.
func (h *Host) proveToKeeper(ctx context.Context, from rpc.Caller, c api.Challenge) (api.Answer, error) {
	if err := h.awaitRoomToProve(ctx, c); err != nil {
		return api.Answer{}, err
	}
	return h.prove(ctx, from, c)
}

// awaitRoomToProve takes room for the answer to a call. The room is freed when the answer has been
// sent, or else after a beat, so that a dead connection or a stuck read makes no other answer late.
func (h *Host) awaitRoomToProve(ctx context.Context, c api.Challenge) error {
	room, slots := h.proving.short, int64(min(len(c.Offsets), api.MaxChallenge))
	if slots > api.MaxBatch {
		room = h.proving.long
	}
	if err := room.Acquire(ctx, slots); err != nil {
		return err
	}
	held, stop := context.WithTimeout(ctx, h.deadline().Beat()) // A call's context ends once its reply has been sent.
	context.AfterFunc(held, func() {
		stop()
		room.Release(slots)
	})
	return nil
}
