package keys_test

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
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B1982.
func TestARestoredKeeperListsNoOperatorUntilItKnowsWhoIsRevoked(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		admin, restore := rpctest.Client(t, s.Network.Admin), s.Backup(s.Keeper)
		_, err := api.Revoke.Do(t.Context(), admin, s.Keeper.Peer(), identity.Sign(s.Network.Admin, identity.Revocations{Keys: []identity.ID{s.Operator.ID()}}))
		s.Must(err)
		lists := func() bool {
			_, err := api.ListOperators.Do(t.Context(), admin, s.Keeper.Peer(), rpc.None{})
			if revoked, _ := api.Revoked.Do(t.Context(), admin, s.Keeper.Peer(), rpc.None{}); err == nil && len(revoked) == 0 {
				t.Fatal("the operators are listed, and none as revoked")
			}
			return err == nil
		}
		s.Keeper.Stop()
		for _, h := range s.Hosts {
			h.Stop()
		}
		restore()
		s.Start(s.Keeper)
		time.Sleep(s.Deadline.Grace())
		lists()
		for _, h := range s.Hosts {
			s.Start(h)
		}
		s.Await("a list of operators", lists)
	})
}

func TestARevokedHostLosesItsShelvesAndCannotJoinAgain(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(100_000)
		revoked := s.AwaitWhole(f)[0]
		s.Must(s.TryToRevoke(revoked.Self.ID()))

		s.AwaitWhole(f, revoked)
		s.AwaitFile(f)
		if _, err := api.Join.Do(t.Context(), rpctest.Client(t, revoked.Self), s.Keeper.Peer(), api.JoinRequest{Addr: revoked.Addr}); err == nil {
			t.Error("the revoked host joined again")
		}
	})
}

func TestARevocationOutlivesTheCatalogFromTheMomentItIsConfirmed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.Revoke(s.Operator.ID())
		s.Keeper.Stop()
		s.Erase(s.Keeper)
		for _, h := range s.Hosts {
			h.Stop()
			s.Start(h)
		}
		s.Start(s.Keeper)
		awaitDenial(s)
	})
}

func TestARevocationOutlivesAKeepersReturnToAnOldDisk(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.Put(1000)
		s.Keeper.Stop()
		restore := s.Backup(s.Keeper)
		s.Start(s.Keeper)
		s.Revoke(s.Operator.ID())
		s.Keeper.Stop()
		restore()
		s.Start(s.Keeper)
		awaitDenial(s)
	})
}

// awaitDenial stores until that is denied, and none may succeed meanwhile.
func awaitDenial(s *rig.Swarm) {
	s.Await("the key to be denied", func() bool {
		_, err := s.Client.Put(s.Context(), bytes.NewReader(rig.Random(1000)), 1000)
		if err == nil {
			s.Fatal("the revoked key stored a file")
		}
		return client.CodeOf(err) == client.Denied
	})
}

func TestARevocationThatNoHostHeardIsNotConfirmed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		for _, h := range s.Hosts {
			h.Stop()
		}
		if err := s.TryToRevoke(s.Operator.ID()); rpc.CodeOf(err) != rpc.Unavailable {
			t.Fatalf("got %v", err)
		}
	})
}

// The admin signs a longer list while the hosts that know of the first are away.
func TestARevocationOutlivesALongerListThatLacksIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.Put(1000)
		s.Keeper.Stop()
		restore := s.Backup(s.Keeper)
		s.Start(s.Keeper)
		var restoreHosts []func()
		for _, h := range s.Hosts[1:] {
			h.Stop()
			restoreHosts = append(restoreHosts, s.Backup(h))
			s.Start(h)
		}
		s.Revoke(s.Operator.ID())
		survivor := s.Hosts[0]
		s.Await("the survivor to refuse the key", func() bool { return refuses(s, survivor, s.Operator) })
		s.Keeper.Stop()
		restore()
		survivor.Stop()
		for i, h := range s.Hosts[1:] {
			h.Stop()
			restoreHosts[i]()
			s.Start(h)
		}
		s.Start(s.Keeper)
		other := s.Network.Operator()
		s.Revoke(other.ID(), identity.ID{1})
		s.Start(survivor)

		for _, h := range s.Hosts {
			s.Await("a host to refuse both keys", func() bool { return refuses(s, h, s.Operator) && refuses(s, h, other) })
		}
		admin := rpctest.Client(t, s.Network.Admin)
		s.Await("the keeper to give the admin both lists", func() bool {
			lists, _ := api.Revoked.Do(t.Context(), admin, s.Keeper.Peer(), rpc.None{})
			return len(lists) == 2
		})
		awaitDenial(s)
	})
}

// A host that knows of two lists may be the last that does.
func TestAHostKeepsEveryListForTheKeepers(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.Keeper.Stop()
		keeper := rpctest.Client(t, s.Network.Keeper())
		for _, keys := range [][]identity.ID{{{1}, {2}}, {s.Operator.ID()}} {
			_, err := api.Distrust.Do(t.Context(), keeper, s.Hosts[0].Peer(), identity.Sign(s.Network.Admin, identity.Revocations{Keys: keys}))
			s.Must(err)
		}
		s.Hosts[0].Stop()
		s.Start(s.Hosts[0])
		s.Start(s.Keeper)
		s.Await("another host to refuse the key", func() bool { return refuses(s, s.Hosts[1], s.Operator) })
	})
}

func TestALongListOfRevocationsStopsNoPing(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		keys := []identity.ID{s.Operator.ID()}
		for range 3000 {
			keys = append(keys, identity.ID(rig.Random(len(identity.ID{}))))
		}
		s.Hosts[0].Stop()
		s.Revoke(keys...)
		s.Start(s.Hosts[0])
		s.Await("the host that was away to refuse the key", func() bool { return refuses(s, s.Hosts[0], s.Operator) })
	})
}

func refuses(s *rig.Swarm, h *rig.Node, key *identity.Self) bool {
	c := rpc.NewClient(key, rpc.ClientOptions{Dial: rpctest.Dial(s.T)})
	defer c.Close()
	_, err := api.Echo.Do(s.Context(), c, h.Peer(), rpc.None{})
	return rpc.CodeOf(err) == rpc.Denied
}

// An admin who suspects a theft may revoke honest hosts, and cannot take that back.
func TestRevokedHostsAreRebuiltFrom(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.AddHost()
		s.AwaitGoodHosts()
		for _, h := range s.Holders {
			s.Revoke(h.Self.ID())
		}
		s.AwaitWhole(s.F, s.Holders...)
		rig.Stop(s.Holders...)
		s.WantReadNow(s.F)
	})
}

func TestARevokedHostStaysASourceOnceItHasLostItsSeat(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.Revoke(s.Most[0].Self.ID(), s.Most[1].Self.ID())
		holders := s.AwaitWhole(s.F, s.Most...)
		time.Sleep(s.Deadline.Grace())
		rig.Stop(holders...)
		s.AddHosts(3)
		s.AwaitWhole(s.F, slices.Concat(holders, s.Most)...)
	})
}

// No prober may call such a host, so its silence would never be confirmed.
func TestARevokedHostIsGoneAtOnce(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		revoked := s.Hosts[0]
		s.Revoke(revoked.Self.ID())
		time.Sleep(s.Deadline.Grace() / 2)
		status, err := s.Client.Status(t.Context())
		if s.Must(err); rig.LineOf(status, revoked).Standing != api.Gone {
			t.Fatalf("after half a grace the host is %s", rig.LineOf(status, revoked).Standing)
		}
	})
}

// loseCatalogWithRevoked revokes some of a file's holders while no other host can take their seats, and then loses the catalog.
// They come back once the keeper has learnt the revocations again, from a host that it has not revoked.
func loseCatalogWithRevoked(s *rig.Swarm, f rig.File, count int) (revoked []*rig.Node) {
	holders := s.AwaitWhole(f)
	s.RefuseShelves(s.HostsBut(holders...)...)
	revoked = holders[:count]
	for _, h := range revoked {
		s.Revoke(h.Self.ID())
	}
	s.WantReadNow(f)
	rig.Stop(revoked...)
	s.LoseCatalog()
	s.AddHosts(len(holders))
	time.Sleep(time.Duration(s.Deadline))
	for _, h := range revoked {
		s.Start(h)
	}
	time.Sleep(time.Duration(s.Deadline))
	return revoked
}

func TestRevokedHostsAreRebuiltFromAfterALostCatalog(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ size, unrevoked int }{
		"most of an open group": {1000, 1}, "most of a sealed group": {rig.OwnGroup, 1},
		"all of an open group": {1000, 0}, "all of a sealed group": {rig.OwnGroup, 0},
	} {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				s := rig.NewSwarm(t)
				f := s.Put(c.size)
				if c.size == rig.OwnGroup {
					s.AwaitIndexed(f)
				}
				revoked := loseCatalogWithRevoked(s, f, s.Code.N-c.unrevoked)
				s.WantReadNow(f)
				s.AwaitWhole(f, revoked...)
				for _, h := range revoked {
					if standing := s.Standing(h); standing != api.Gone {
						t.Errorf("a revoked host is %s", standing)
					}
				}
				rig.Stop(revoked...)
				s.WantReadNow(f)
			})
		})
	}
}

// restoreWithoutRevokedFile stores a file after a backup, revokes and stops all its holders, and restores the keeper.
func restoreWithoutRevokedFile(s *rig.Swarm) (rig.File, []*rig.Node) {
	holders := s.AwaitWhole(s.Put(1000))
	restore := s.Backup(s.Keeper)
	f := s.Put(1000)
	s.RefuseShelves(s.HostsBut(holders...)...)
	for _, h := range holders {
		s.Revoke(h.Self.ID())
	}
	s.WantReadNow(f)
	rig.Stop(s.Keeper)
	rig.Stop(holders...)
	restore()
	s.Keeper.Restored = true
	s.Start(s.Keeper)
	return f, holders
}

// The backup has the file's group, so that is not made anew, and it lacks the file.
func TestAFileThatOnlyRevokedHostsHoldOutlivesARestore(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f, holders := restoreWithoutRevokedFile(s)
		s.AddHosts(len(holders))
		time.Sleep(time.Duration(s.Deadline))
		for _, h := range holders {
			s.Start(h)
		}
		s.AwaitWhole(f, holders...)
		s.WantReadNow(f)
	})
}

// As above, but the admin ends the wait before the hosts are back.
func TestAFileThatOnlyRevokedHostsHoldIsNotDeniedOnceTheyAreBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f, holders := restoreWithoutRevokedFile(s)
		time.Sleep(time.Duration(s.Deadline))
		s.EndWait()
		for _, h := range holders {
			s.Start(h)
		}
		time.Sleep(2 * time.Duration(s.Deadline))
		s.Must(s.Denial(f))
	})
}

// Or whoever had stolen a host's key could lead the readers of its shelves away.
func TestARevokedKeyCannotChangeItsHostsAddress(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		h := s.Holders[0]
		s.Revoke(h.Self.ID())
		thief := rpctest.Start(t, h.Self)
		api.Inventory.Handle(thief.Server, func(context.Context, rpc.Caller, api.InventoryRequest) ([]api.Holding, error) {
			t.Error("the keeper called the thief")
			return []api.Holding{{}}, nil
		})
		_, err := api.Join.Do(t.Context(), rpctest.Client(t, h.Self), s.Keeper.Peer(), api.JoinRequest{Addr: thief.Peer.Addr})
		if rpc.CodeOf(err) != rpc.Denied {
			t.Errorf("the join ended in %v", err)
		}
	})
}
