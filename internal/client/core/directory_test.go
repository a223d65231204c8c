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
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAConfigOutlivesTheKeepersThatItNames(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 2, 0)
		first := s.Keepers[0]
		path := filepath.Join(t.TempDir(), "reader.toml")
		if err := (config.Client{Invitation: s.Invitation(first.Peer)}).Save(path); err != nil {
			t.Fatal(err)
		}
		greet := func(when string) {
			c, err := client.Open(path, client.WithDialer(rpctest.Dial(t)))
			if err != nil {
				t.Fatal(err)
			}
			defer c.Close()
			if _, err := wiring.Of(c).Core.Welcome(t.Context()); err != nil {
				t.Fatalf("%s: %v", when, err)
			}
		}
		greet("with the first keeper")
		first.Stop()
		greet("without it")
	})
}

func TestAConfigThatIsOnlyUsedForReportsLearnsOfNewKeepers(t *testing.T) {
	for name, question := range map[string]func(*client.Client, context.Context) error{
		"status": func(c *client.Client, ctx context.Context) error { _, err := c.Status(ctx); return err },
		"ping":   (*client.Client).Ping,
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := NewSwarm(t, 2, 0)
			for _, keeper := range s.Keepers {
				api.Status.Handle(keeper.Server, func(context.Context, rpc.Caller, rpc.None) (api.SwarmReport, error) { return api.SwarmReport{}, nil })
			}
			path := filepath.Join(t.TempDir(), "reader.toml")
			if err := (config.Client{Invitation: s.Invitation(s.Keepers[0].Peer)}).Save(path); err != nil {
				t.Fatal(err)
			}
			for _, when := range []string{"with the first keeper", "without it"} {
				c, err := client.Open(path, client.WithDialer(rpctest.Dial(t)))
				if err != nil {
					t.Fatal(err)
				}
				defer c.Close()
				if err := question(c, t.Context()); err != nil {
					t.Errorf("%s: %v", when, err)
				}
				s.Keepers[0].Stop()
			}
		})
	}
}

func TestAClientLearnsOfARemovalFromAnyKeeperAndRemembersIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 2, 0)
		path := filepath.Join(t.TempDir(), "reader.toml")
		if err := (config.Client{Invitation: s.Invitation(Peers(s.Keepers)...)}).Save(path); err != nil {
			t.Fatal(err)
		}
		open := func() *client.Client {
			c, err := client.Open(path, client.WithDialer(rpctest.Dial(t)))
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { c.Close() })
			return c
		}
		// Whichever keeper the client likes to ask is the removed one, and hides that.
		c := open()
		var usual atomic.Pointer[rpctest.Node]
		for i, k := range s.Keepers {
			api.Hello.Handle(k.Server, func(context.Context, rpc.Caller, rpc.None) (api.Welcome, error) {
				if usual.CompareAndSwap(nil, k); usual.Load() == k {
					return api.Welcome{Set: s.Set, Keepers: []rpc.Peer{k.Peer}}, nil
				}
				return api.Welcome{Set: s.Network.Set(2, s.Code, settings.DefaultDeadline, s.Keepers[1-i].Peer.ID)}, nil
			})
		}
		if _, err := wiring.Of(c).Core.Keepers.Welcome(t.Context()); err != nil {
			t.Fatal(err)
		}
		if _, err := wiring.Of(c).Core.Welcome(t.Context()); err != nil {
			t.Fatal(err)
		}
		for end := time.Now().Add(Patient); slices.Contains(wiring.Of(open()).Core.Keepers.Ranked(nil), usual.Load().Peer); time.Sleep(5 * time.Millisecond) {
			if time.Now().After(end) {
				t.Fatal("a new process would still ask the removed keeper")
			}
		}
		if wiring.Of(c).Core.Keepers.Follow(usual.Load().Peer, func() bool { return true }) {
			t.Error("a referral to the removed keeper was followed")
		}
	})
}
