package core_test

import (
	"context"
	"path/filepath"
	"testing"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// pingerOf saves a config, and returns what pings the keepers with it, as a new process would.
func pingerOf(t *testing.T, invitation config.Invitation) (ping func(when string)) {
	path := filepath.Join(t.TempDir(), "reader.toml")
	if err := (config.Client{Invitation: invitation}).Save(path); err != nil {
		t.Fatal(err)
	}
	return func(when string) {
		t.Helper()
		c, err := client.Open(path, client.WithDialer(rpctest.Dial(t)))
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		if err := c.Ping(t.Context()); err != nil {
			t.Fatalf("%s: %v", when, err)
		}
	}
}

func welcomeWith(s *Swarm, welcome api.Welcome) {
	for _, k := range s.Keepers {
		api.Hello.Handle(k.Server, func(context.Context, rpc.Caller, rpc.None) (api.Welcome, error) { return welcome, nil })
	}
}

// B5042. The second keeper works, and then rests. Two others have the work for a while, and each is the first back from an outage.
func TestAClientForgetsNoKeeperOfTheSet(t *testing.T) {
	for name, resting := range map[string]bool{"one that rests": true, "one that is down": false} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := NewSwarm(t, 4, 0)
			peers := Peers(s.Keepers)
			ping := pingerOf(t, s.Invitation(peers[0]))
			if resting {
				welcomeWith(s, api.Welcome{Set: s.Set, Keepers: peers[2:], Resting: peers[1:2]})
			} else {
				welcomeWith(s, api.Welcome{Set: s.Set, Keepers: peers[1:2]})
				ping("at first")
				welcomeWith(s, api.Welcome{Set: s.Set, Keepers: peers[2:]})
			}
			ping("while the others work")
			welcomeWith(s, api.Welcome{Set: s.Set, Keepers: peers[1:2]})
			for _, i := range []int{0, 2, 3} {
				s.Keepers[i].Stop()
			}
			ping("once they have gone")
		})
	}
}

// B5042. Nearly all hosts of the config have left too.
func TestACommandFindsKeepersThroughHosts(t *testing.T) {
	for name, silent := range map[string]bool{"the old one refuses calls": false, "it is silent": true} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := NewSwarm(t, 2, 40)
			invitation := s.Invitation(s.Keepers[0].Peer)
			invitation.Hosts = Peers(s.Hosts)
			for _, h := range s.Hosts[1:] {
				h.Stop()
			}
			api.ShowKeepers.Handle(s.Hosts[0].Server, func(context.Context, rpc.Caller, rpc.None) (api.Welcome, error) {
				return api.Welcome{Set: s.Set, Keepers: Peers(s.Keepers)}, nil
			})
			welcomeWith(s, api.Welcome{Set: s.Set, Keepers: Peers(s.Keepers[1:])})
			if silent {
				api.Hello.Handle(s.Keepers[0].Server, func(ctx context.Context, _ rpc.Caller, _ rpc.None) (api.Welcome, error) {
					<-ctx.Done()
					return api.Welcome{}, ctx.Err()
				})
			} else {
				s.Keepers[0].Stop()
			}
			ping := pingerOf(t, invitation)
			ping("through a host")
			s.Hosts[0].Stop()
			ping("by what it has saved")
		})
	}
}

// B5042. The second keeper was added, and had not started, when the client last heard of any.
func TestAClientFindsAKeeperAtItsSignedAddress(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 2, 0)
		first, second := s.Keepers[0].Peer, s.Keepers[1].Peer
		signed := identity.SignSet(s.Network.Admin, identity.Set{
			Number: 2, Code: s.Code, Deadline: settings.DefaultDeadline, Keepers: []identity.ID{first.ID, second.ID}, OtherAddrs: []string{first.Addr, second.Addr},
		})
		ping := pingerOf(t, s.Invitation(first))
		welcomeWith(s, api.Welcome{Set: signed, Keepers: []rpc.Peer{first}})
		ping("at first")
		s.Keepers[0].Stop()
		welcomeWith(s, api.Welcome{Set: signed, Keepers: []rpc.Peer{second}})
		ping("without the first keeper")
	})
}
