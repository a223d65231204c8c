package recovery

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestTheAdminGivesUpTheHostsThatAreAwayWhateverTheClocksSay(t *testing.T) {
	for name, goesFirst := range map[string]bool{"away, by a clock that is ahead": true, "lost later, by a clock that is behind": false} {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				swarm := keepertest.OneGroup(t)
				s := serviceOn(swarm)
				lose := func(clock time.Duration) {
					_, err := s.Catalog.UpdateHost(t.Context(), swarm.Host.Num, func(h *catalog.Host) error {
						h.Standing, h.SinceMS = api.Gone, time.Now().Add(clock).UnixMilli()
						return nil
					})
					check(t, err)
					swarm.Recount()
				}
				check(t, s.Catalog.GiveWord(t.Context(), s.Catalog.Generation().Number))
				if swarm.Recount(); goesFirst {
					lose(time.Hour)
				} else {
					swarm.EditView(func(v *view.View) { h := v.Host(swarm.Host.Num); h.Status.Standing, h.Stale = api.Good, false })
				}
				swarm.EditView(func(v *view.View) { v.Session, v.Phase, v.Generation = 1, view.Complete, s.Catalog.Generation() })
				_, err := s.endWait(t.Context(), rpc.Caller{}, rpc.None{})
				check(t, err)
				if swarm.Recount(); !goesFirst {
					lose(-time.Hour)
				}
				swarm.EditView(func(v *view.View) { v.Generation = s.Catalog.Generation() })
				if waits := s.View().HasOlderHolders(1); waits == goesFirst {
					t.Errorf("that stores wait for it is %v", waits)
				}
			})
		})
	}
}
