package keeper_test

import (
	"bytes"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// remove announces a second set, without one keeper, to the first keeper alone.
func (s *swarm) remove(keeper *identity.Self) {
	s.announce(s.network.Set(2, s.code, quorumtest.Deadline, keeper.ID()))
}

func (s *swarm) announce(set identity.SignedSet) {
	admin := rpctest.Client(s.T, s.network.Admin)
	s.await("the set to be confirmed", func() bool {
		_, err := api.AnnounceSet.Do(s.Context(), admin, s.keeper.peer(), set)
		return err == nil
	})
}

func TestASetReachesAKeeperAndAHostThatWereNotTold(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		other, away, removed := s.addKeeper(), s.hosts[0], s.network.Keeper()
		away.stop()
		s.remove(removed)
		s.start(away)
		s.await("both to refuse the key", func() bool { return s.refusesKeeper(other, removed) && s.refusesKeeper(away, removed) })
	})
}

func (s *swarm) refusesKeeper(n *node, key *identity.Self) bool {
	c := rpc.NewClient(key, rpc.ClientOptions{Dial: rpctest.Dial(s.T)})
	defer c.Close()
	_, err := api.PingProbe.Do(s.Context(), c, n.peer(), api.PingProbeRequest{})
	return rpc.CodeOf(err) == rpc.Denied
}

// The keeper that signed everything on the shelves is removed, and the catalog is
// lost before another has signed any of it again.
func TestWhatARemovedKeeperSignedRebuildsALostCatalogAndIsSignedAgain(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(3 << 20)
		holders, id := s.awaitWhole(f), s.shelfOf(f, 0).Group
		removed, c := s.network.Keeper(), rpctest.Client(t, s.network.Keeper())
		describe := func(index int) api.Description {
			d, err := api.Describe.Do(t.Context(), c, holders[index].peer(), group.ShelfID{Group: id, Index: index})
			s.must(err)
			return d
		}
		for i := range holders {
			s.await("the seal", func() bool { return describe(i).Seal != nil })
		}
		s.keeper.stop()
		for i, h := range holders {
			d := describe(i)
			label, err := d.Label.Peek()
			s.must(err)
			seal, err := d.Seal.Peek()
			s.must(err)
			seal.Mark.Revision++
			label.Mark = seal.Mark
			_, err = api.OpenShelf.Do(t.Context(), c, h.peer(), identity.Sign(removed, label))
			s.must(err)
			_, err = api.SealShelf.Do(t.Context(), c, h.peer(), api.SealOrder{Index: i, Seal: identity.Sign(removed, seal), List: d.Places.Encode()})
			s.must(err)
		}
		cert := identity.Sign(removed, group.Mark{}).Cert
		signatures := func(i int) (label, seal bool) {
			d := describe(i)
			return bytes.Equal(d.Label.Cert, cert), bytes.Equal(d.Seal.Cert, cert)
		}
		for i, h := range holders {
			if label, seal := signatures(i); !label || !seal {
				t.Fatalf("the removed keeper has not signed all of shelf %d", i)
			}
			_, err := api.AdoptSet.Do(t.Context(), c, h.peer(), s.network.Set(2, s.code, quorumtest.Deadline, removed.ID()))
			s.must(err)
		}

		s.erase(s.keeper)
		s.start(s.keeper)
		s.awaitFile(f)
		if !s.refusesKeeper(s.keeper, removed) {
			t.Error("the set was lost with the catalog")
		}
		for i := range holders {
			s.await("the shelf to be signed again", func() bool { label, seal := signatures(i); return !label && !seal })
		}
	})
}

// A stolen key can give itself a session that never lapses, and with it a share of
// the hosts, which would then be watched and told of its removal by nobody.
func TestARemovedKeepersSessionIsEnded(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		stolen := s.network.Keeper()
		etcd := s.standIn.Client(simtest.Sockets(t, simtest.Loopback))
		session := catalog.Keeper{Peer: rpc.Peer{ID: stolen.ID(), Addr: "127.0.0.1:1"}, Session: 1}
		key := "k" + string(session.Peer.ID[:])
		_, err := etcd.Txn(t.Context()).Then(clientv3.OpPut(key, catalog.WithChecksum(key, codec.MustMarshal(session)))).Commit()
		s.must(err)
		s.awaitStatus("two keepers", func(status client.SwarmReport) bool { return status.Keepers == 2 })
		s.remove(stolen)
		s.awaitStatus("one keeper", func(status client.SwarmReport) bool { return status.Keepers == 1 })
	})
}

// The first shelf to be heard has the false list, whose one file lies across the true one.
func TestAFalseListDoesNotKeepAFileOutOfALostCatalog(t *testing.T) {
	t.Parallel()
	for name, removed := range map[string]bool{"of a removed key": true, "of a current key": false} {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				s := newStored(t)
				first, id := s.holders[0], s.shelfOf(s.f, 0).Group
				stop(s.keeper)
				stop(s.holders[1:]...)
				thief, mark := s.network.Keeper(), s.markOf(first)
				junk, _ := s.encode(random(1000))
				list := group.List{{Entry: junk}}
				mark.Revision++
				seal := identity.Sign(thief, group.Seal{Mark: mark, Group: id, Contents: list.Contents()})
				_, err := askAsKeeper(s.swarm, api.SealShelf, first, api.SealOrder{Seal: seal, List: list.Encode()})
				s.must(err)
				if removed {
					s.removeKey(thief, s.holders[1:]...)
				}
				s.loseCatalog()
				s.awaitStatus("the group to be found", func(r api.SwarmReport) bool { return r.Groups == 1 })

				for _, h := range s.holders[1:] {
					s.start(h)
				}
				s.awaitAllWell(s.f)
			})
		})
	}
}
