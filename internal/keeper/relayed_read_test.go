package keeper_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAHostBehindACutLinkThatHasFailedReadersIsSeatedIfItServesThem(t *testing.T) {
	t.Parallel()
	for name, serves := range map[string]bool{"it serves": true, "it still garbles": false} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := startSwarmOf(t, 4, 4, settings.DefaultDeadline, false)
			k := s.addKeeperAt(keeperIP)
			f := s.putInGroupOf(k)
			holders, _, _ := s.awaitIndexed(f)
			s.addHost()
			spare := s.hosts[4]
			s.moveTo(spare, hostIP)
			front := s.putFrontOn(spare, k.self)
			s.awaitGoodHosts()
			for !slices.Contains(s.awaitWhole(s.put(ownGroup)), spare) { // It needs a shelf on which to fail readers.
			}
			front.proxy.Behave(liar.Conduct{Vice: liar.Garble})
			anyone := rpctest.Client(t, s.network.Anyone())
			s.must(inTime(time.Now(), func() bool {
				detail, _ := api.StatHost.Do(t.Context(), anyone, s.keeper.peer(), spare.self.ID())
				return detail.FailedReads > 0
			}))
			if serves {
				front.proxy.Behave(liar.Conduct{})
			}
			s.cutLink(keeperIP, hostIP)
			holders[0].stop()
			if err := s.refilledInTime(f, time.Now(), holders[0]); (err == nil) != serves {
				t.Errorf("the repair's outcome is %v", err)
			}
		})
	}
}
