package keeper_test

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestARevokedHostLosesItsShelvesAndCannotJoinAgain(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(100_000)
		revoked := s.awaitWhole(f)[0]
		s.must(s.tryToRevoke(revoked.self.ID()))

		s.awaitWhole(f, revoked)
		s.awaitFile(f)
		if _, err := api.Join.Do(t.Context(), rpctest.Client(t, revoked.self), s.keeper.peer(), api.JoinRequest{Addr: revoked.addr}); err == nil {
			t.Error("the revoked host joined again")
		}
	})
}

func TestARevocationOutlivesTheCatalogFromTheMomentItIsConfirmed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.revoke(s.operator.ID())
		s.keeper.stop()
		s.erase(s.keeper)
		for _, h := range s.hosts {
			h.stop()
			s.start(h)
		}
		s.start(s.keeper)
		s.awaitDenial()
	})
}

func TestARevocationOutlivesAKeepersReturnToAnOldDisk(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.put(1000)
		s.keeper.stop()
		restore := s.backup(s.keeper)
		s.start(s.keeper)
		s.revoke(s.operator.ID())
		s.keeper.stop()
		restore()
		s.start(s.keeper)
		s.awaitDenial()
	})
}

// awaitDenial stores until that is denied, and none may succeed meanwhile.
func (s *swarm) awaitDenial() {
	s.await("the key to be denied", func() bool {
		_, err := s.client.Put(s.Context(), bytes.NewReader(random(1000)), 1000)
		if err == nil {
			s.Fatal("the revoked key stored a file")
		}
		return client.CodeOf(err) == client.Denied
	})
}

func TestARevocationThatNoHostHeardIsNotConfirmed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		for _, h := range s.hosts {
			h.stop()
		}
		if err := s.tryToRevoke(s.operator.ID()); rpc.CodeOf(err) != rpc.Unavailable {
			t.Fatalf("got %v", err)
		}
	})
}

func (s *swarm) revoke(keys ...identity.ID) {
	s.await("the revocation", func() bool { return s.tryToRevoke(keys...) == nil })
}

func (s *swarm) tryToRevoke(keys ...identity.ID) error {
	list := identity.Sign(s.network.Admin, identity.Revocations{Keys: keys})
	_, err := api.Revoke.Do(s.Context(), rpctest.Client(s.T, s.network.Admin), s.keeper.peer(), list)
	return err
}

// The admin signs a longer list while the hosts that know of the first are away.
func TestARevocationOutlivesALongerListThatLacksIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.put(1000)
		s.keeper.stop()
		restore := s.backup(s.keeper)
		s.start(s.keeper)
		var restoreHosts []func()
		for _, h := range s.hosts[1:] {
			h.stop()
			restoreHosts = append(restoreHosts, s.backup(h))
			s.start(h)
		}
		s.revoke(s.operator.ID())
		survivor := s.hosts[0]
		s.await("the survivor to refuse the key", func() bool { return s.refuses(survivor, s.operator) })
		s.keeper.stop()
		restore()
		survivor.stop()
		for i, h := range s.hosts[1:] {
			h.stop()
			restoreHosts[i]()
			s.start(h)
		}
		s.start(s.keeper)
		other := s.network.Operator()
		s.revoke(other.ID(), identity.ID{1})
		s.start(survivor)

		for _, h := range s.hosts {
			s.await("a host to refuse both keys", func() bool { return s.refuses(h, s.operator) && s.refuses(h, other) })
		}
		admin := rpctest.Client(t, s.network.Admin)
		s.await("the keeper to give the admin both lists", func() bool {
			lists, _ := api.Revoked.Do(t.Context(), admin, s.keeper.peer(), rpc.None{})
			return len(lists) == 2
		})
		s.awaitDenial()
	})
}

// A host that knows of two lists may be the last that does.
func TestAHostKeepsEveryListForTheKeepers(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.keeper.stop()
		keeper := rpctest.Client(t, s.network.Keeper())
		for _, keys := range [][]identity.ID{{{1}, {2}}, {s.operator.ID()}} {
			_, err := api.Distrust.Do(t.Context(), keeper, s.hosts[0].peer(), identity.Sign(s.network.Admin, identity.Revocations{Keys: keys}))
			s.must(err)
		}
		s.hosts[0].stop()
		s.start(s.hosts[0])
		s.start(s.keeper)
		s.await("another host to refuse the key", func() bool { return s.refuses(s.hosts[1], s.operator) })
	})
}

func TestALongListOfRevocationsStopsNoPing(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		keys := []identity.ID{s.operator.ID()}
		for range 3000 {
			keys = append(keys, identity.ID(random(len(identity.ID{}))))
		}
		s.hosts[0].stop()
		s.revoke(keys...)
		s.start(s.hosts[0])
		s.await("the host that was away to refuse the key", func() bool { return s.refuses(s.hosts[0], s.operator) })
	})
}

func (s *swarm) refuses(h *node, key *identity.Self) bool {
	c := rpc.NewClient(key, rpc.ClientOptions{Dial: rpctest.Dial(s.T)})
	defer c.Close()
	_, err := api.Echo.Do(s.Context(), c, h.peer(), rpc.None{})
	return rpc.CodeOf(err) == rpc.Denied
}

// An admin who suspects a theft may revoke honest hosts, and cannot take that back.
func TestRevokedHostsAreRebuiltFrom(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.addHost()
		s.awaitGoodHosts()
		for _, h := range s.holders {
			s.revoke(h.self.ID())
		}
		s.awaitWhole(s.f, s.holders...)
		stop(s.holders...)
		s.wantReadNow(s.f)
	})
}

func TestARevokedHostStaysASourceOnceItHasLostItsSeat(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.revoke(s.most[0].self.ID(), s.most[1].self.ID())
		holders := s.awaitWhole(s.f, s.most...)
		time.Sleep(s.deadline.Grace())
		stop(holders...)
		s.addHosts(3)
		s.awaitWhole(s.f, slices.Concat(holders, s.most)...)
	})
}

// No prober may call such a host, so its silence would never be confirmed.
func TestARevokedHostIsGoneAtOnce(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		revoked := s.hosts[0]
		s.revoke(revoked.self.ID())
		time.Sleep(s.deadline.Grace() / 2)
		status, err := s.client.Status(t.Context())
		if s.must(err); lineOf(status, revoked).Standing != api.Gone {
			t.Fatalf("after half a grace the host is %s", lineOf(status, revoked).Standing)
		}
	})
}

// loseCatalogWithRevoked revokes some of a file's holders while no other host can take their seats, and then loses the catalog.
// They come back once the keeper has learnt the revocations again, from a host that it has not revoked.
func (s *swarm) loseCatalogWithRevoked(f file, count int) (revoked []*node) {
	holders := s.awaitWhole(f)
	s.refuseShelves(s.hostsBut(holders...)...)
	revoked = holders[:count]
	for _, h := range revoked {
		s.revoke(h.self.ID())
	}
	s.wantReadNow(f)
	stop(revoked...)
	s.loseCatalog()
	s.addHosts(len(holders))
	time.Sleep(time.Duration(s.deadline))
	for _, h := range revoked {
		s.start(h)
	}
	time.Sleep(time.Duration(s.deadline))
	return revoked
}

func TestRevokedHostsAreRebuiltFromAfterALostCatalog(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ size, unrevoked int }{
		"most of an open group": {1000, 1}, "most of a sealed group": {ownGroup, 1},
		"all of an open group": {1000, 0}, "all of a sealed group": {ownGroup, 0},
	} {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				s := newSwarm(t)
				f := s.put(c.size)
				if c.size == ownGroup {
					s.awaitIndexed(f)
				}
				revoked := s.loseCatalogWithRevoked(f, s.code.N-c.unrevoked)
				s.wantReadNow(f)
				s.awaitWhole(f, revoked...)
				for _, h := range revoked {
					if standing := s.standing(h); standing != api.Gone {
						t.Errorf("a revoked host is %s", standing)
					}
				}
				stop(revoked...)
				s.wantReadNow(f)
			})
		})
	}
}

// restoreWithoutRevokedFile stores a file after a backup, revokes and stops all its holders, and restores the keeper.
func (s *swarm) restoreWithoutRevokedFile() (file, []*node) {
	holders := s.awaitWhole(s.put(1000))
	restore := s.backup(s.keeper)
	f := s.put(1000)
	s.refuseShelves(s.hostsBut(holders...)...)
	for _, h := range holders {
		s.revoke(h.self.ID())
	}
	s.wantReadNow(f)
	stop(s.keeper)
	stop(holders...)
	restore()
	s.keeper.restored = true
	s.start(s.keeper)
	return f, holders
}

// The backup has the file's group, so that is not made anew, and it lacks the file.
func TestAFileThatOnlyRevokedHostsHoldOutlivesARestore(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f, holders := s.restoreWithoutRevokedFile()
		s.addHosts(len(holders))
		time.Sleep(time.Duration(s.deadline))
		for _, h := range holders {
			s.start(h)
		}
		s.awaitWhole(f, holders...)
		s.wantReadNow(f)
	})
}

// As above, but the admin ends the wait before the hosts are back.
func TestAFileThatOnlyRevokedHostsHoldIsNotDeniedOnceTheyAreBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f, holders := s.restoreWithoutRevokedFile()
		time.Sleep(time.Duration(s.deadline))
		s.endWait()
		for _, h := range holders {
			s.start(h)
		}
		time.Sleep(2 * time.Duration(s.deadline))
		s.must(s.denial(f))
	})
}

// Or whoever had stolen a host's key could lead the readers of its shelves away.
func TestARevokedKeyCannotChangeItsHostsAddress(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		h := s.holders[0]
		s.revoke(h.self.ID())
		thief := rpctest.Start(t, h.self)
		api.Inventory.Handle(thief.Server, func(context.Context, rpc.Caller, api.InventoryRequest) ([]api.Holding, error) {
			t.Error("the keeper called the thief")
			return []api.Holding{{}}, nil
		})
		_, err := api.Join.Do(t.Context(), rpctest.Client(t, h.self), s.keeper.peer(), api.JoinRequest{Addr: thief.Peer.Addr})
		if rpc.CodeOf(err) != rpc.Denied {
			t.Errorf("the join ended in %v", err)
		}
	})
}
