package members_test

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// Probers wait two beats, so they miss a slow host. Only a keeper's own ping waits for longer.
func TestAHostThatTurnsSlowWhileItsKeeperIsCutOffIsNotGone(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		empty := rig.NewSwarmWith(t, settings.DefaultDeadline)
		for i, h := range empty.Hosts {
			empty.MoveTo(h, netip.AddrFrom4([4]byte{127, 0, byte(1 + i), 1}))
		}
		empty.AwaitGoodHosts()
		s := rig.StoreIn(empty)
		slow, prompt := s.Holders[0], s.Holders[1]
		front := s.PutFrontOn(slow)
		time.Sleep(s.Deadline.Grace())

		for _, h := range s.Holders {
			s.CutLink(simtest.Loopback, h.Source)
		}
		time.Sleep(3 * time.Minute)
		front.Proxy.Behave(liar.Conduct{Delay: 2 * time.Minute})
		time.Sleep(12 * time.Minute)
		if s.Standing(prompt) == api.Gone {
			t.Fatal("the cut alone has cost a host its seat")
		}
		var broken error
		if s.Standing(slow) == api.Gone {
			broken = errors.New("the slow host is gone")
		}
		knownbug.Shows(t, "B3974", broken)
	})
}
