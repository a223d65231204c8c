package keeper

import (
	"context"
	"testing"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/wire"
)

// Each try takes a grace, and a holder has four that were only abandoned.
func TestAHolderThatStallsTheProofOfItsMendIsToBlame(t *testing.T) {
	for name, want := range map[string]repair.Ending{"answers pings": repair.Refuted, "is out of reach": repair.Abandoned} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			k := newUnindexed(t)
			k.recount()
			wire.Prove.Handle(k.server, func(ctx context.Context, _ wire.Caller, _ wire.Challenge) (wire.Answer, error) {
				<-ctx.Done()
				return wire.Answer{}, ctx.Err()
			})
			if want == repair.Refuted {
				wire.Ping.Handle(k.server, func(context.Context, wire.Caller, wire.PingRequest) (wire.Vitals, error) { return wire.Vitals{}, nil })
			}
			need := repair.Need{Shelf: group.ShelfID{Group: k.rec.ID}, Holder: k.host.Num, Reason: repair.Holed}
			err := k.takeSeat(t.Context(), &move{Move: &repair.Move{Need: need, To: k.host.Num}, to: k.host, list: oneFile}, nil)
			if got := endingOf(err); got != want {
				t.Errorf("the ending is %d, for %v", got, err)
			}
		})
	}
}
