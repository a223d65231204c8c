package repair_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// The swarm still admits stores, since it could heal the loss of a twentieth of its hosts. It loses
// two of seven, which is n−k. The rebuilds must move about 30 MiB, and the links carry 25 in a deadline.
func TestALossThatLeavesKSlotsIsHealedWithinTheDeadlineHoweverLarge(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		for range 9 {
			s.Put(rig.OwnGroup)
		}
		for _, h := range s.Hosts {
			h.Stop()
			h.Link = 256 << 10
			s.Start(h)
		}
		time.Sleep(s.Deadline.Grace())
		s.Put(1000)

		fullest := slices.SortedFunc(slices.Values(s.Hosts), func(a, b *rig.Node) int { return len(s.ShelvesOn(b)) - len(s.ShelvesOn(a)) })[:2]
		rig.Stop(fullest...)
		time.Sleep(time.Duration(s.Deadline))
		var late error
		if lost := s.AwaitStatus("a status", rig.AnyReport).SlotsLost; lost > 0 {
			late = fmt.Errorf("a deadline after the loss, %d slots have not been rebuilt", lost)
		}
		knownbug.Shows(t, "B53", late)
	})
}
