package members

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/load"
	"github.com/ferrowood/holdfast/internal/keeper/node/nodetest"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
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

// Restored keepers take stores once hosts with half of the seats have answered any of them.
func TestAHostThatHasNeverAnsweredIsNotHeardOfInGossip(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		teller, _ := newService(t)
		answered := map[group.HostNum]time.Time{1: {}, 2: time.Now().Add(-time.Minute), 3: time.Now()}
		v := &view.View{Self: teller.ID()}
		for num, at := range answered {
			v.Add(view.Host{Host: placement.Host{Num: num}, Keeper: v.Self, Status: view.Status{Num: num, Standing: api.Silent}, StatusAt: at})
		}
		teller.SetView(v)

		for path, hear := range map[string]func(*Service, gossip){
			"a call": func(k *Service, g gossip) { k.hearGossip(v.Self, g, 0, k.SteadyTime()) },
			"a post": func(k *Service, g gossip) {
				k.hearAnswer(&view.View{Self: k.ID()}, v.Self, post{Answered: map[identity.ID]request{k.ID(): {At: k.SteadyTime()}}, Gossip: &g})
			},
		} {
			k, _ := newService(t)
			for num := range answered {
				k.table.hosts[num] = &host{keeper: v.Self}
			}
			var g gossip
			check(t, codec.Unmarshal(codec.MustMarshal(teller.gossipSince(0)), &g))
			hear(k, g)
			for num, want := range answered {
				if got := k.table.hosts[num].statusAt; !got.Equal(want) {
					t.Errorf("by %s, host %d last answered at %v, want %v", path, num, got, want)
				}
			}
		}
	})
}
