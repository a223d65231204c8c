package recovery_test

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestALostCatalogThatIsFullStillSaysWhereAFileIs(t *testing.T) {
	t.Parallel()
	for name, full := range map[string]bool{"with room": false, "full": true} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewStored(t)
			rig.Stop(s.Holders...)
			rig.Stop(s.Keeper)
			s.Erase(s.Keeper)
			s.Start(s.Keeper)
			time.Sleep(s.Deadline.Grace())
			s.StandIn.SetFull(full)
			for _, h := range s.Holders {
				s.Start(h)
			}
			time.Sleep(2 * time.Duration(s.Deadline))

			ctx, cancel := context.WithTimeout(t.Context(), time.Duration(s.Deadline))
			defer cancel()
			s.Must(s.Client.Get(ctx, s.F.Cid, io.Discard))
		})
	}
}

// B2460.
func TestALostCatalogWithNoQuorumStillSaysWhereAFileIs(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.Must(s.ReadWithNoCatalogOrQuorum(s.Holders, 0))
	})
}

// No host has told the keeper that its catalog is behind while it could still write that down.
func TestACatalogThatIsNotKnownToBeLostSaysWhereAFileIsWithNoQuorum(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.Must(s.ReadWithNoCatalogOrQuorum(s.Hosts, 0))
	})
}

func TestALostCatalogFindsAFileOnHostsThatReturnAfterItsSessionHasEnded(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.Must(s.ReadWithNoCatalogOrQuorum(s.Holders, time.Duration(s.Deadline)))
	})
}
