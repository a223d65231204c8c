package scatter_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
)

func TestASlowUplinkIsRelayedAmongNearbyHostsToo(t *testing.T) {
	run(t, nil, func(s *swarm) {
		c := s.client(20 * mbit)
		defer c.Close()
		s.setDelay(100 * time.Microsecond)
		s.Network.SetDelay(c.sockets.IP(), 100*time.Microsecond)
		c.store(8 * mib) // which shows the client how slow its link is
		var wasted error
		if cost, took := c.store(8 * mib); cost >= direct {
			wasted = fmt.Errorf("it sent %.2f bytes for each, in %v", cost, took)
		}
		knownbug.Shows(s.t, "B5051", wasted)
	})
}
