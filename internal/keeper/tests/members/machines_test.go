package members_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAHostsMachineIsWhereItIsReached(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		for i, h := range s.Hosts { // Each joins again, by a proxy of its own.
			h.Stop()
			h.Source, h.Addr = netip.AddrFrom4([4]byte{127, 0, 1, byte(1 + i)}), netip.AddrPortFrom(simtest.Loopback, 0).String()
			s.Start(h)
		}
		time.Sleep(s.Deadline.Grace())
		s.AwaitGoodHosts()
		s.AwaitWarning("4 slots on one machine")
	})
}
