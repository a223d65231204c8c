package keeper_test

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B1904.
func TestDropsAfterOutagesAreNoSurge(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.addHosts(2 * s.code.N)
		for dropped := int64(0); dropped <= int64(s.code.N); {
			away := s.awaitWhole(s.f)[dropped%int64(s.code.N)]
			away.stop()
			s.awaitWhole(s.f, away)
			s.start(away)
			r := s.awaitStatus("its old shelf to be dropped", func(r api.SwarmReport) bool { return r.Trashed > dropped })
			if dropped = r.Trashed; r.DropSurge {
				t.Fatalf("status warns %q", r.Warnings)
			}
		}
	})
}
