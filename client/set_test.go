package client

import (
	"context"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAKeeperCannotChooseTheCode(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN)
		weak, err := erasure.NewCode(erasure.ReedSolomon, 1, 2)
		if err != nil {
			t.Fatal(err)
		}
		api.Hello.Handle(s.keepers[0].Server, func(context.Context, rpc.Caller, rpc.None) (api.Welcome, error) {
			set := identity.Set{Number: 9, Keepers: []identity.ID{s.keepers[0].Peer.ID}, Code: weak, Deadline: settings.Deadline(time.Second)}
			return api.Welcome{Set: identity.SignSet(s.signer, set), Settings: settings.Network{Code: weak, Deadline: set.Deadline}}, nil
		})
		_, err = put(t.Context(), s.client(patient), randomFile(small))
		defer s.lock()()
		if got := s.offers[0].Files[0].Code; got != s.code || err != nil {
			t.Errorf("the file was offered as %v, want %v: %v", got, s.code, err)
		}
	})
}

func TestAClientLearnsOfARemovalFromAnyKeeperAndRemembersIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 2, 0)
		path := filepath.Join(t.TempDir(), "reader.toml")
		if err := (config.Client{Invitation: s.invitation(peers(s.keepers)...)}).Save(path); err != nil {
			t.Fatal(err)
		}
		open := func() *Client {
			c, err := Open(path, WithDialer(rpctest.Dial(t)))
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { c.Close() })
			return c
		}
		// Whichever keeper the client likes to ask is the removed one, and hides that.
		c := open()
		var usual atomic.Pointer[rpctest.Node]
		for i, k := range s.keepers {
			api.Hello.Handle(k.Server, func(context.Context, rpc.Caller, rpc.None) (api.Welcome, error) {
				if usual.CompareAndSwap(nil, k); usual.Load() == k {
					return api.Welcome{Set: s.set, Keepers: []rpc.Peer{k.Peer}}, nil
				}
				return api.Welcome{Set: s.network.Set(2, s.code, settings.DefaultDeadline, s.keepers[1-i].Peer.ID)}, nil
			})
		}
		if _, err := c.keepers.Welcome(t.Context()); err != nil {
			t.Fatal(err)
		}
		if _, err := c.welcome(t.Context()); err != nil {
			t.Fatal(err)
		}
		for end := time.Now().Add(patient); slices.Contains(open().keepers.Ranked(nil), usual.Load().Peer); time.Sleep(5 * time.Millisecond) {
			if time.Now().After(end) {
				t.Fatal("a new process would still ask the removed keeper")
			}
		}
		if c.keepers.Follow(usual.Load().Peer, func() bool { return true }) {
			t.Error("a referral to the removed keeper was followed")
		}
	})
}
