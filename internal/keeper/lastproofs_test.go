package keeper

import (
	"context"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/wire"
	"github.com/ferrowood/holdfast/internal/wire/wiretest"
)

func TestStatWaitsForTheOnlyKeeperThatKnowsOfAProof(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k, network := bareKeeper(t)
		proved, v := time.UnixMilli(1e12).UTC(), &census.View{Self: k.id()}
		// The second keeper never answers, and must not be waited for once all is known.
		for _, delay := range []time.Duration{1500 * time.Millisecond, time.Hour} {
			other := wiretest.Start(t, network.Keeper())
			lastProofsCall.Handle(other.Server, func(ctx context.Context, _ wire.Caller, _ wire.TicketID) ([]int64, error) {
				select {
				case <-time.After(delay):
				case <-ctx.Done():
					return nil, ctx.Err()
				}
				return []int64{proved.UnixMilli(), proved.UnixMilli()}, nil
			})
			v.Keepers = append(v.Keepers, catalog.Keeper{Peer: other.Peer})
		}
		for i, got := range k.gatherLastProofs(t.Context(), v, wire.TicketID{}, 2) {
			if !got.Equal(proved) {
				t.Errorf("slot %d was last proved at %v", i, got)
			}
		}
	})
}
