package report

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/node/nodetest"
	"github.com/ferrowood/holdfast/internal/keeper/seats/seatstest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// The groups are 2 of 4, and new ones would be 8 of 24.
func TestOlderGroupsAreJudgedByTheLimitsOfTheirOwnCode(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newShiftingSwarm(t)
		for i := range s.hosts {
			s.hosts[i].Region = fmt.Sprint(i / 4)
		}
		_, err := s.Catalog.UpdateGroup(t.Context(), s.groups[0], func(rec *group.Record) error {
			rec.Seats = []group.Seat{{Host: 1}, {Host: 2}, {Host: 3}, {Host: 5}}
			return nil
		})
		nodetest.Check(t, err)
		v := s.view()
		v.Codes = s.Catalog.Codes()
		v.SetLimits(seatstest.Code)
		v.Weigh()

		if limits := v.Swarm.LimitsOf(nodetest.TwoOfFour); limits.PerMachine != 1 || limits.LargestRegion() > 2 {
			t.Errorf("repair would go by %+v", limits)
		}
		var r api.SwarmReport
		if s.reportPlacement(v, v.Limits, &r); !strings.Contains(fmt.Sprint(r.Warnings), "in one region, and would be lost with it") {
			t.Errorf("the warnings are %q", r.Warnings)
		}
	})
}
