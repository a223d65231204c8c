package members

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/load"
	"github.com/ferrowood/holdfast/internal/keeper/node/nodetest"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestTheLagOfAKeeperOutOfReachIsBelievedForAGrace(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		n := nodetest.New(t).Node
		k, other := New(n, Deps{Load: load.New(n)}), rpc.Peer{ID: identity.ID{1}}
		v := &view.View{Keepers: []catalog.Keeper{{Peer: other}}}
		k.gossiped.Store(other.ID, gossip{ProofLag: time.Hour, heard: k.SteadyTime()})
		for _, want := range []time.Duration{time.Hour, 0} {
			if time.Sleep(k.Deadline.Grace() * 2 / 3); k.ProofLag(v) != want {
				t.Errorf("after %v the lag is %v, want %v", time.Since(k.Started), k.ProofLag(v), want)
			}
		}
	})
}

// Banned hosts keep their numbers, so an old swarm can have more than a message's longest list.
func TestTheFirstGossipDecodesHoweverHighTheHostNumbers(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const last = codec.MaxElements
		k, _ := newService(t)
		k.Hooks = Hooks{Moves: func() int64 { return 0 }, Strays: func() StrayCounts { return StrayCounts{} }}
		v := &view.View{Hosts: make([]view.Host, last+1)}
		v.Hosts[last].Status.Proved = time.Hour
		k.SetView(v)
		sent, err := k.gossip(t.Context(), rpc.Caller{}, 0)
		check(t, err)
		var got gossip
		check(t, codec.Unmarshal(codec.MustMarshal(sent), &got))
		k.Note(catalog.Host{Num: last, Peer: rpc.Peer{ID: identity.ID{1}}})
		if k.table.hearProved(got.Proved, 0); k.table.hosts[last].status.Proved != time.Hour {
			t.Errorf("the last host is proved through %v", k.table.hosts[last].status.Proved)
		}
	})
}
