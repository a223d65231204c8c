package load_test

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestOnlyOtherHostsStandingOrdersFillALink(t *testing.T) {
	for name, c := range map[string]struct {
		index, groups                  int
		byItself, silent, seated, want bool
	}{
		"it helps many rebuilds":          {index: 1, groups: 4, want: true},
		"it helps a few":                  {index: 1, groups: 3},
		"its own seats are being rebuilt": {index: 0, groups: 8},
		"it shows the orders itself":      {index: 1, groups: 8, byItself: true},
		"the rebuilder is silent":         {index: 1, groups: 8, silent: true},
		"the seats have changed hands":    {index: 1, groups: 8, seated: true},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := keepertest.Empty(t)
			s.Members.Look()
			helper, _ := s.AddHost()
			rebuilder, _ := s.AddHost()
			if c.byItself {
				rebuilder = helper
			}
			if s.StartRebuilds(helper, rebuilder, c.index, c.groups); c.silent {
				s.SetStanding(rebuilder, api.Silent)
			}
			for _, s.Rec = range s.Base.Catalog.RecordsOf(helper.Num) {
				if c.seated {
					s.Edit(func(rec *group.Record) { rec.Seats[c.index] = group.Seat{Host: rebuilder.Num, Since: rec.Version + 1} })
				}
			}
			if got := s.Load.RepairsFill(helper.Num); got != c.want {
				t.Errorf("repairs fill its link: %v", got)
			}
		})
	}
}
