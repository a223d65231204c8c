package keeper

import (
	"context"
	"fmt"

	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/wire"
)

// reportWait says how far the keepers have come in hearing the hosts, while that keeps
// them from saying not_found.
func reportWait(v *census.View, r *wire.SwarmReport) {
	g := v.Generation
	if v.Sure || g.Wait.Over || !g.Behind && g.Wait.Through == 0 { // a new network has nothing to forget
		return
	}
	r.SeatsAwaited = g.Wait.Seats
	r.SeatsHeard = min(v.SeatsHeard(), r.SeatsAwaited)
	cause := "the keepers have started again from their disks, which may be old"
	if g.Behind {
		cause = "the catalog was lost, or went back in time"
	}
	heard := fmt.Sprintf("the hosts of %d of %d seats have been heard", r.SeatsHeard, r.SeatsAwaited)
	if g.Wait.Through == 0 {
		heard = "only hosts that remember nothing of it have been heard"
	}
	r.Warnings = append(r.Warnings, fmt.Sprintf("%s, and %s. Until nearly all have, an unknown file is unavailable, and never not_found. "+
		"Start the missing hosts or, if they are gone for good, run `holdfast end-wait`", cause, heard))
}

// endWait takes the admin's word that the hosts that have not been heard never will be.
// Those that are in reach are heard first, which takes a bounded time.
func (k *Keeper) endWait(ctx context.Context, _ wire.Caller, _ wire.None) (wire.WaitEnded, error) {
	ctx, cancel := context.WithTimeout(ctx, k.patience())
	defer cancel()
	v := k.view.Load()
	switch {
	case v.Session == 0:
		return wire.WaitEnded{}, errNoQuorum
	case !v.Surveyed:
		return wire.WaitEnded{}, wire.Errorf(wire.Unavailable, "the keepers are still hearing the hosts that are in reach, which takes at most two thirds of the deadline")
	case k.catalog.Sync(ctx) != nil || k.catalog.EndWait(ctx, v.Generation.Number) != nil:
		return wire.WaitEnded{}, errNoQuorum
	case v.Sure || v.Generation.Wait.Over:
		return wire.WaitEnded{}, nil
	}
	ended := wire.WaitEnded{Waiting: true, SeatsUnheard: max(0, v.Generation.Wait.Seats-v.SeatsHeard())}
	k.log.Warn("the admin has ended the wait for hosts", "seats_unheard", ended.SeatsUnheard)
	return ended, nil
}
