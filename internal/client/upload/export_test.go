package upload

import (
	"context"
	"time"

	"github.com/ferrowood/holdfast/internal/rpc"
)

// These are for the tests that need a swarm, which must be outside the package.
const (
	BatchBytes    = batchBytes
	MinEarly      = minEarly
	MinPatience   = minPatience
	MinOpenOffers = minOpenOffers
	MaxOpenOffers = maxOpenOffers
	SpoolInMemory = spoolInMemory
)

var (
	ErrGuest, ErrSilent = errGuest, errSilent
	IsSmall             = isSmall
)

// SetOverloaded replaces the measure of the processor's load.
func (u *Uploader) SetOverloaded(overloaded bool) {
	u.limiter = newTicketLimiter(func() bool { return overloaded })
}

func (u *Uploader) TakeLimiterPlace()    { u.limiter.taken <- struct{}{} }
func (u *Uploader) ReleaseLimiterPlace() { u.limiter.release() }

// PretendAnotherStore has a batch wait for more files.
func (u *Uploader) PretendAnotherStore() { u.batcher.stores.Store(1) }

func (u *Uploader) HoldsMemory() bool {
	free := u.memory.TryAcquire(memoryBudget)
	if free {
		u.memory.Release(memoryBudget)
	}
	return !free
}

func (u *Uploader) MeetKeepers()                               { u.keeperWatch.meetAll() }
func (u *Uploader) Greet(ctx context.Context, keeper rpc.Peer) { u.keeperWatch.greets(ctx, keeper) }

func (u *Uploader) AwaitKeeper(ctx context.Context, keeper rpc.Peer, redoing time.Duration) error {
	return u.keeperWatch.await(ctx, keeper, redoing)
}
