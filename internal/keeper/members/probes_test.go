package members_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// The other keepers are cut off too, so their word that a host is down is worth nothing.
func TestHostsAreAskedAboutASilenceThatIsWideOnlyAmongOtherKeepersHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := keepertest.OneGroup(t)
		ours, _ := k.AddHost()
		_, server := k.AddHost()
		var asked atomic.Bool
		api.PingProbe.Handle(server, func(context.Context, rpc.Caller, api.PingProbeRequest) ([]bool, error) {
			asked.Store(true)
			return []bool{true}, nil
		})
		other := rpctest.Start(t, k.Network.Keeper())
		api.PingProbe.Handle(other.Server, func(context.Context, rpc.Caller, api.PingProbeRequest) ([]bool, error) { return []bool{false}, nil })

		k.SetStanding(k.Host, api.Silent) // It has every seat.
		v := *k.Base.View()
		v.Keepers, v.Working = []catalog.Keeper{{Peer: other.Peer}}, []identity.ID{other.Peer.ID}
		k.Members.AskAbout(&v, ours)
		if k.Base.Tasks.Wait(); !asked.Load() {
			t.Error("only a keeper was asked")
		}
	})
}
