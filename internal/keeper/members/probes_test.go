package members_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/members"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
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

func TestSlowProbersAreWaitedForOnlyIfTheyCouldChangeTheResult(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := keepertest.OneGroup(t)
		delay := k.Base.Deadline.Prompt()
		for missing, want := range map[int]int{3: 3, 2: 5} {
			var probers []rpc.Peer
			for i := range 5 {
				prober, server := k.AddHost()
				probers = append(probers, prober.Peer)
				api.PingProbe.Handle(server, func(ctx context.Context, _ rpc.Caller, _ api.PingProbeRequest) ([]bool, error) {
					return []bool{i >= missing && pause.For(ctx, delay)}, nil
				})
			}
			began := time.Now()
			answered, _ := members.AskProbers(k.Members, t.Context(), probers, []catalog.Host{k.Host}, k.Base.Deadline.Prompt())
			if took := time.Since(began); answered != want || (took < delay) != (want < 5) {
				t.Errorf("%d of 5 miss it at once: %d were heard, in %v", missing, answered, took)
			}
		}
	})
}
