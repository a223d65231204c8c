package keeper_test

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestALostCatalogThatIsFullStillSaysWhereAFileIs(t *testing.T) {
	t.Parallel()
	for name, full := range map[string]bool{"with room": false, "full": true} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newStored(t)
			stop(s.holders...)
			stop(s.keeper)
			s.erase(s.keeper)
			s.start(s.keeper)
			time.Sleep(s.deadline.Grace())
			s.standIn.SetFull(full)
			for _, h := range s.holders {
				s.start(h)
			}
			time.Sleep(2 * time.Duration(s.deadline))

			ctx, cancel := context.WithTimeout(t.Context(), time.Duration(s.deadline))
			defer cancel()
			s.must(s.client.Get(ctx, s.f.cid, io.Discard))
		})
	}
}

// B2460.
func TestALostCatalogWithNoQuorumStillSaysWhereAFileIs(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.must(s.readWithNoCatalogOrQuorum(s.holders, 0))
	})
}

// No host has told the keeper that its catalog is behind while it could still write that down.
func TestACatalogThatIsNotKnownToBeLostSaysWhereAFileIsWithNoQuorum(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		knownbug.Shows(t, "B2460", s.readWithNoCatalogOrQuorum(s.hosts, 0))
	})
}

func TestALostCatalogFindsAFileOnHostsThatReturnAfterItsSessionHasEnded(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		knownbug.Shows(t, "B2460", s.readWithNoCatalogOrQuorum(s.holders, time.Duration(s.deadline)))
	})
}

// readWithNoCatalogOrQuorum has some hosts away while the keeper loses its catalog, and then its quorum. They return so much later.
func (s stored) readWithNoCatalogOrQuorum(away []*node, later time.Duration) error {
	stop(away...)
	stop(s.keeper)
	s.erase(s.keeper)
	s.start(s.keeper)
	time.Sleep(s.deadline.Grace())
	s.keeper.etcd.SetRunning(false)
	time.Sleep(later)
	for _, h := range away {
		s.start(h)
	}
	time.Sleep(2 * time.Duration(s.deadline))

	ctx, cancel := context.WithTimeout(s.Context(), time.Duration(s.deadline))
	defer cancel()
	return s.client.Get(ctx, s.f.cid, io.Discard)
}
