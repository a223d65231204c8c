package host

import (
	"cmp"
	"context"
	"sync"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

const (
	// confirmsAtOnce may read the disk together. Most read what has just been
	// written, and is still in memory.
	confirmsAtOnce = 8
	// maxConfirms may be waiting or under way, and maxConfirmsEach of one operator:
	// as many as it may have uploads, each of which ends in one.
	maxConfirms     = 4 * maxConfirmsEach
	maxConfirmsEach = operatorUploads
)

var errTooManyConfirms = &rpc.Error{Code: rpc.Busy, Message: "too many stores want proofs", RetryAfter: busyRetry / 4}

// confirmQueue bounds the challenges that end stores. It is apart from [verifyQueue],
// so that an operator who verifies an archive holds up no store.
type confirmQueue struct {
	*operatorQuota
	turns limiter
}

func newConfirmQueue() *confirmQueue {
	return &confirmQueue{newOperatorQuota(maxConfirms, maxConfirmsEach), make(limiter, confirmsAtOnce)}
}

// do runs f in its turn, unless the queue or the operator's share of it is full.
func (q *confirmQueue) do(ctx context.Context, operator identity.ID, f func() error) error {
	if !q.join(operator) {
		return errTooManyConfirms
	}
	defer q.leave(operator)
	if err := q.turns.enter(ctx); err != nil {
		return err
	}
	defer q.turns.leave()
	return f()
}

// operatorQuota bounds a count of calls, and each operator's share of it.
type operatorQuota struct {
	most, mostEach int

	mu         sync.Mutex
	total      int
	byOperator map[identity.ID]int
}

func newOperatorQuota(most, mostEach int) *operatorQuota {
	return &operatorQuota{most: most, mostEach: mostEach, byOperator: map[identity.ID]int{}}
}

func (q *operatorQuota) join(operator identity.ID) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.total == q.most || q.byOperator[operator] == q.mostEach {
		return false
	}
	q.total++
	q.byOperator[operator]++
	return true
}

func (q *operatorQuota) leave(operator identity.ID) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.total--
	if q.byOperator[operator]--; q.byOperator[operator] == 0 {
		delete(q.byOperator, operator)
	}
}

func (h *Host) confirm(ctx context.Context, from rpc.Caller, c api.Confirmation) (answer api.Answer, _ error) {
	if len(c.Places) == 0 || len(c.Places) > api.MaxBatch {
		return answer, rpc.Errorf(rpc.Usage, "a store has 1 to %d files", api.MaxBatch)
	}
	if !c.Sample { // before the queue, so that no new file's store waits for this
		offsets := make([]int64, len(c.Places))
		for i, p := range c.Places {
			offsets[i] = p.Offset
		}
		losses, err := h.checkWhole(ctx, from.ID, c.Shelf, offsets)
		if err = cmp.Or(err, cmp.Or(losses...)); err != nil {
			return answer, refusal(err)
		}
	}
	err := h.confirms.do(ctx, from.ID, func() (err error) {
		answer, err = h.keepAndProve(c)
		return refusal(err)
	})
	answer.Voucher = h.voucher()
	return answer, err
}

// keepAndProve keeps all the slots, and proves those that the confirmation picks.
func (h *Host) keepAndProve(c api.Confirmation) (answer api.Answer, _ error) {
	sh, err := h.store.Get(c.Shelf)
	if err != nil {
		return answer, err
	}
	defer sh.Close()
	proved := c.Proved()
	for _, p := range c.Places {
		stored, err := sh.Keep(p.Offset)
		if err != nil {
			return answer, err
		} else if stored.Entry != p.Entry {
			return answer, rpc.Errorf(rpc.NotFound, "another file's slot is at offset %d", p.Offset)
		}
		if len(proved) > 0 && p == proved[0] {
			proof, err := stored.Prove(c.Seed, p.Offset)
			if err != nil {
				h.suspect(c.Shelf, p.Offset)
				return answer, err
			}
			answer.Proofs, proved = append(answer.Proofs, proof), proved[1:]
		}
	}
	return answer, nil
}
