package keeper_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// The swarm still admits stores, since it could heal the loss of a twentieth of its hosts. It loses
// two of seven, which is n−k. The rebuilds must move about 30 MiB, and the links carry 25 in a deadline.
func TestALossThatLeavesKSlotsIsHealedWithinTheDeadlineHoweverLarge(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		for range 9 {
			s.put(ownGroup)
		}
		for _, h := range s.hosts {
			h.stop()
			h.link = 256 << 10
			s.start(h)
		}
		time.Sleep(s.deadline.Grace())
		s.put(1000)

		fullest := slices.SortedFunc(slices.Values(s.hosts), func(a, b *node) int { return len(s.shelvesOn(b)) - len(s.shelvesOn(a)) })[:2]
		stop(fullest...)
		time.Sleep(time.Duration(s.deadline))
		var late error
		if lost := s.awaitStatus("a status", anyReport).SlotsLost; lost > 0 {
			late = fmt.Errorf("a deadline after the loss, %d slots have not been rebuilt", lost)
		}
		knownbug.Shows(t, "B53", late)
	})
}
