package locate

import (
	"context"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// These are for the tests that need a swarm, which must be outside the package.
const (
	FirstTurn       = firstTurn
	MaxFailedRounds = maxFailedRounds
	MaxBatches      = maxBatches
	ClaimsLife      = claimsLife
	SweepBurst      = sweepBurst
	SweepInterval   = sweepInterval
)

func (f *Finder) HostsWereAsked(cid slot.ContentID) bool { return f.byHosts.hasAsked(cid) }

func (f *Finder) LookUp(ctx context.Context, cid slot.ContentID) (api.Whereabouts, error) {
	a := f.byKeepers.lookUp(ctx, cid)
	return a.Whereabouts, a.err
}

func (f *Finder) QueuedLookups() int {
	f.byKeepers.mu.Lock()
	defer f.byKeepers.mu.Unlock()
	return len(f.byKeepers.queue)
}
