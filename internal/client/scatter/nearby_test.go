package scatter_test

import (
	"testing"
	"time"
)

func TestASlowUplinkIsRelayedAmongNearbyHostsToo(t *testing.T) {
	run(t, nil, func(s *swarm) {
		c := s.client(20 * mbit)
		defer c.Close()
		s.setDelay(100 * time.Microsecond)
		s.Network.SetDelay(c.sockets.IP(), 100*time.Microsecond)
		if cost, took := c.store(8 * mib); cost >= 1.5 {
			s.t.Errorf("it sent %.2f bytes for each, in %v", cost, took)
		}
	})
}
