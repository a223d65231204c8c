package core_test

import (
	"context"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/client/wiring"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B3280.
func TestARunningClientUsesHostsThatWereWrittenDownSinceItStarted(t *testing.T) {
	for name, save := range map[string]func(string, config.Invitation) error{
		"in the config":     func(path string, i config.Invitation) error { return config.Client{Invitation: i}.Save(path) },
		"beside the config": config.SaveLearned,
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := NewSwarm(t, 1, 0)
			path, invitation := filepath.Join(t.TempDir(), "reader.toml"), s.Invitation(s.Keepers[0].Peer)
			if err := (config.Client{Invitation: invitation}).Save(path); err != nil {
				t.Fatal(err)
			}
			c, err := client.Open(path)
			if err != nil {
				t.Fatal(err)
			}
			defer c.Close()
			seeds := wiring.Of(c).Core.Seeds
			if seeds.Any() {
				t.Fatalf("it begins with %v", seeds.Known())
			}
			invitation.Hosts = []rpc.Peer{{ID: identity.ID{1}, Addr: "host.test:1"}}
			if err := save(path, invitation); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Second)
			if !seeds.Any() || !slices.Equal(seeds.Known(), invitation.Hosts) {
				t.Errorf("it knows of %v", seeds.Known())
			}
		})
	}
}

func TestAHostCannotMisleadAClientAboutKeepers(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 2, 0)
		first, second := s.Keepers[0].Peer, s.Keepers[1].Peer
		host := rpctest.Start(t, s.Network.Anyone())
		var named atomic.Pointer[rpc.Peer]
		api.ShowKeepers.Handle(host.Server, func(context.Context, rpc.Caller, rpc.None) (api.Welcome, error) {
			return api.Welcome{Set: s.Set, Keepers: []rpc.Peer{*named.Load()}}, nil
		})
		api.Hello.Handle(host.Server, func(context.Context, rpc.Caller, rpc.None) (api.Welcome, error) {
			return api.Welcome{Set: s.Set, Keepers: []rpc.Peer{{ID: second.ID, Addr: host.Peer.Addr}}}, nil
		})
		for name, c := range map[string]struct {
			keeper rpc.Peer
			learns bool
		}{
			"a keeper":                     {second, true},
			"a keeper at a wrong address":  {rpc.Peer{ID: second.ID, Addr: host.Peer.Addr}, false},
			"a key that is not in the set": {host.Peer, false},
		} {
			named.Store(&c.keeper)
			keepers := api.NewKeepers(rpctest.Client(t, s.Network.Anyone()), []rpc.Peer{first})
			keepers.FindThrough(t.Context(), []rpc.Peer{host.Peer}, rpc.ThisMachine, time.Second)
			if known := keepers.Ranked(nil); slices.Contains(known, second) != c.learns || !c.learns && len(known) != 1 {
				t.Errorf("told of %s, it knows %v", name, known)
			}
		}
	})
}
