package trash_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// lossAfterDaysOfOutages fills a swarm of two keepers, gives it three days of five outages, and then takes two hosts for good.
// The reserve must be there, whether or not standbys happen to cover the loss.
func lossAfterDaysOfOutages(t *testing.T, plainIsDown bool) error {
	s := rig.NewSwarm(t)
	s.AddHosts(5)
	plain := s.AddKeeper()
	for range 10 { // The most that such hosts take. Filling them stops sooner by chance, which leaves room to spare.
		s.Put(rig.OwnGroup)
	}
	s.LimitSpace(12<<20, s.Hosts...)
	if plainIsDown {
		plain.Stop()
		time.Sleep(time.Duration(s.Deadline))
	}
	for day := range 3 {
		outages(s, s.Hosts[day%2*5:][:5]...)
		ageTrash(s, s.Hosts...)
		time.Sleep(2 * s.Deadline.Grace())
	}
	before := s.AnyStatus()
	rig.Stop(s.Hosts[10:]...) // These have had no outage, so their first seats have no standby.
	time.Sleep(time.Duration(s.Deadline))
	if lost := s.AnyStatus().SlotsLost; lost > 0 || before.BytesFree < before.BytesUsed*7/10 {
		return fmt.Errorf("%d bytes were free for the %d that are held, and %d slots are lost a deadline after two hosts have left", before.BytesFree, before.BytesUsed, lost)
	}
	return nil
}

func TestTheReserveOutlastsDaysOfOutages(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		if err := lossAfterDaysOfOutages(t, false); err != nil {
			t.Error(err)
		}
	})
}

func TestTheReserveOutlastsDaysOfOutagesWithAKeeperDown(t *testing.T) {
	simtest.Run(t, func(t *testing.T) { knownbug.Shows(t, "B5011", lossAfterDaysOfOutages(t, true)) })
}
