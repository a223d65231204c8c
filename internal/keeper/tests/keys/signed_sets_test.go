package keys_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"go.etcd.io/etcd/client/v3"
)

func TestARemovedKeeperThatStillRunsWorksOnceASetBringsItBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		second, admin := s.AddKeeper(), rpctest.Client(t, s.Network.Admin)
		run, ended := second.Run, make(chan error, 1)
		second.Stop()
		second.Run = func(ctx context.Context, l net.Listener) error { ended <- run(ctx, l); return nil }
		s.Start(second)
		for _, set := range []identity.SignedSet{s.Network.Set(2, s.Code, s.Deadline, second.Self.ID()), s.Network.Set(3, s.Code, s.Deadline)} {
			_, _ = api.AnnounceSet.Do(t.Context(), admin, second.Peer(), set) // It adopts the set, but cannot confirm it.
			s.Announce(set)
			time.Sleep(s.Deadline.Grace())
		}
		if len(ended) == 0 || !errors.As(<-ended, new(keeper.MembersChangedError)) {
			t.Fatal("it does not ask to be made again")
		}
		second.Run = run // as the command then does
		s.Start(second)
		s.Await("it to work", func() bool { return s.IsWorking(second) })
	})
}

func TestASetReachesAKeeperAndAHostThatWereNotTold(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		other, away, removed := s.AddKeeper(), s.Hosts[0], s.Network.Keeper()
		away.Stop()
		s.Remove(removed)
		s.Start(away)
		s.Await("both to refuse the key", func() bool { return refusesKeeper(s, other, removed) && refusesKeeper(s, away, removed) })
	})
}

func refusesKeeper(s *rig.Swarm, n *rig.Node, key *identity.Self) bool {
	c := rpc.NewClient(key, rpc.ClientOptions{Dial: rpctest.Dial(s.T)})
	defer c.Close()
	_, err := api.PingProbe.Do(s.Context(), c, n.Peer(), api.PingProbeRequest{})
	return rpc.CodeOf(err) == rpc.Denied
}

// The keeper that signed everything on the shelves is removed, and the catalog is
// lost before another has signed any of it again.
func TestWhatARemovedKeeperSignedRebuildsALostCatalogAndIsSignedAgain(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(3 << 20)
		holders, id := s.AwaitWhole(f), s.ShelfOf(f, 0).Group
		removed, c := s.Network.Keeper(), rpctest.Client(t, s.Network.Keeper())
		describe := func(index int) api.Description {
			d, err := api.Describe.Do(t.Context(), c, holders[index].Peer(), group.ShelfID{Group: id, Index: index})
			s.Must(err)
			return d
		}
		for i := range holders {
			s.Await("the seal", func() bool { return describe(i).Seal != nil })
		}
		s.Keeper.Stop()
		for i, h := range holders {
			d := describe(i)
			label, err := d.Label.Peek()
			s.Must(err)
			seal, err := d.Seal.Peek()
			s.Must(err)
			seal.Mark.Revision++
			label.Mark = seal.Mark
			_, err = api.OpenShelf.Do(t.Context(), c, h.Peer(), identity.Sign(removed, label))
			s.Must(err)
			_, err = api.SealShelf.Do(t.Context(), c, h.Peer(), api.SealOrder{Index: i, Seal: identity.Sign(removed, seal), List: d.Places.Encode()})
			s.Must(err)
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
			_, err := api.AdoptSet.Do(t.Context(), c, h.Peer(), s.Network.Set(2, s.Code, quorumtest.Deadline, removed.ID()))
			s.Must(err)
		}

		s.Erase(s.Keeper)
		s.Start(s.Keeper)
		s.AwaitFile(f)
		if !refusesKeeper(s, s.Keeper, removed) {
			t.Error("the set was lost with the catalog")
		}
		for i := range holders {
			s.Await("the shelf to be signed again", func() bool { label, seal := signatures(i); return !label && !seal })
		}
	})
}

// A stolen key can give itself a session that never lapses, and with it a share of
// the hosts, which would then be watched and told of its removal by nobody.
func TestARemovedKeepersSessionIsEnded(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		stolen := s.Network.Keeper()
		etcd := s.StandIn.Client(simtest.Sockets(t, simtest.Loopback))
		session := catalog.Keeper{Peer: rpc.Peer{ID: stolen.ID(), Addr: "127.0.0.1:1"}, Session: 1}
		key := "k" + string(session.Peer.ID[:])
		_, err := etcd.Txn(t.Context()).Then(clientv3.OpPut(key, catalog.WithChecksum(key, codec.MustMarshal(session)))).Commit()
		s.Must(err)
		s.AwaitStatus("two keepers", func(status client.SwarmReport) bool { return status.Keepers == 2 })
		s.Remove(stolen)
		s.AwaitStatus("one keeper", func(status client.SwarmReport) bool { return status.Keepers == 1 })
	})
}

// The first shelf to be heard has the false list, whose one file lies across the true one.
func TestAFalseListDoesNotKeepAFileOutOfALostCatalog(t *testing.T) {
	t.Parallel()
	for name, removed := range map[string]bool{"of a removed key": true, "of a current key": false} {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				s := rig.NewStored(t)
				first, id := s.Holders[0], s.ShelfOf(s.F, 0).Group
				rig.Stop(s.Keeper)
				rig.Stop(s.Holders[1:]...)
				thief, mark := s.Network.Keeper(), s.MarkOf(first)
				junk, _ := s.Encode(rig.Random(1000))
				list := group.List{{Entry: junk}}
				mark.Revision++
				seal := identity.Sign(thief, group.Seal{Mark: mark, Group: id, Contents: list.Contents()})
				_, err := rig.AskAsKeeper(s.Swarm, api.SealShelf, first, api.SealOrder{Seal: seal, List: list.Encode()})
				s.Must(err)
				if removed {
					s.RemoveKey(thief, s.Holders[1:]...)
				}
				s.LoseCatalog()
				s.AwaitStatus("the group to be found", func(r api.SwarmReport) bool { return r.Groups == 1 })

				for _, h := range s.Holders[1:] {
					s.Start(h)
				}
				s.AwaitAllWell(s.F)
			})
		})
	}
}

// revokeAndForget revokes an invitation, and returns a later set from an older copy of the admin's folder.
func revokeAndForget(s *rig.Swarm, invitation string) identity.SignedSet {
	s.RevokeInvitation(2, invitation)
	s.Network.RevokedInvitations = nil
	return s.Network.Set(3, s.Code, s.Deadline)
}

// B1716.
func TestAnAnnouncedSetUndoesNoRevocation(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewClosedSwarm(t)
		_, err := api.AnnounceSet.Do(t.Context(), rpctest.Client(t, s.Network.Admin), s.Keeper.Peer(), revokeAndForget(s, "leaked"))
		if rpc.CodeOf(err) != rpc.Conflict {
			t.Errorf("the admin got %v", err)
		}
	})
}

func TestASetInAKeepersSettingsUndoesNoRevocation(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewClosedSwarm(t)
		s.Set = revokeAndForget(s, "leaked")
		wantGuest := func(when string) {
			h := s.AddInvited("leaked")
			status := s.AwaitStatus("a host to join", func(r api.SwarmReport) bool {
				return slices.ContainsFunc(r.Hosts, func(r api.HostReport) bool { return r.ID == h.Self.ID() })
			})
			if h.Stop(); rig.LineOf(status, h).Invitation != "" {
				t.Errorf("%s, the keeper honours the invitation again", when)
			}
		}
		hosts := slices.Clone(s.Hosts)
		for _, n := range append(hosts, s.Keeper) {
			n.Stop()
		}
		s.Start(s.Keeper)
		wantGuest("with its disk and no host")
		reader := s.Network.Operator()
		_, err := api.NewKeepers(rpctest.Client(t, reader), []rpc.Peer{s.Keeper.Peer()}).Welcome(t.Context())
		if s.Must(err); reader.Trust().Set().Honours(s.Network.InvitationID("leaked")) {
			t.Error("a client honours the invitation again")
		}

		s.Keeper.Stop()
		s.Erase(s.Keeper)
		for _, n := range append(hosts, s.Keeper) {
			s.Start(n)
		}
		time.Sleep(2 * time.Duration(s.Deadline))
		wantGuest("with hosts and no disk")
	})
}

// B1903, B2011.
func TestANewNetworkStoresAfterARestartUnderALaterSet(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartUnfoundedSwarm(t, rpctest.NewNetwork(), 4, 7, settings.DefaultDeadline, false)
		s.AwaitGoodHosts()
		s.Put(1000)
		s.Announce(s.Network.Set(2, s.Code, s.Deadline))
		s.Keeper.Stop()
		s.Start(s.Keeper)
		const soon = 30 * time.Second
		if time.Sleep(soon); !s.AnyStatus().Storing {
			t.Errorf("stores are refused %v after a plain restart", soon)
		}
		if time.Sleep(s.Deadline.Grace()/2 - soon); !s.AnyStatus().Storing {
			t.Error("stores are refused")
		}
	})
}
