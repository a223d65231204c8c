package recovery_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// These are the ways in which the catalog and the shelves have come to disagree.
// Each must end with every file fetched, every slot proved, and a true status.

// The keeper and k hosts share a machine, and it is restored from a snapshot while
// the other hosts are off. Nothing that is running knows of the second file.
func TestASnapshotOfAKeeperAndKHostsLosesNoFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		first := s.Put(1000)
		machine := append([]*rig.Node{s.Keeper}, s.AwaitWhole(first)[:s.Code.K]...)
		shelf := s.ShelfOf(first, 0)
		var restores []func()
		for _, n := range machine {
			restores = append(restores, s.Backup(n))
		}
		second := s.Put(1000)
		s.AwaitSealed(machine[1], shelf)

		rig.Stop(append(s.Hosts, s.Keeper)...)
		for i, n := range machine {
			restores[i]()
			s.Start(n)
		}
		others := s.HostsBut(machine...)
		s.AwaitSealed(machine[1], shelf)
		s.Await("the other hosts to be gone", func() bool { return s.Standing(others[0]) == api.Gone })
		s.WantUnavailable(second)
		s.AwaitWarning("have been heard")

		for _, h := range others {
			s.Start(h)
		}
		s.AwaitAllWell(first, second)
	})
}

// The copy takes the live keeper's open groups for those of a dead one.
func TestACopyOfTheKeeperThatIsStartedElsewhereLosesNoFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		files := []rig.File{s.Put(1000)}
		holder, shelf := s.AwaitWhole(files[0])[0], s.ShelfOf(files[0], 0)
		rehearsal, _ := s.NewKeeper(s.Keeper.Self)
		s.Snapshot(s.Keeper)(rehearsal)
		s.Start(rehearsal)

		// The stores keep the group from being sealed by its own keeper.
		s.Await("the copy to seal the group", func() bool {
			files = append(files, s.Put(1000))
			return s.Describe(holder, shelf).Seal != nil
		})
		files = append(files, s.Put(1000))
		rehearsal.Stop()
		s.AwaitAllWell(files...)
	})
}

func TestALostCatalogDeniesNoFileWhileItsHostsAreAway(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(1000)
		holders := s.AwaitWhole(f)
		s.AwaitTallies(int64(s.Code.N))
		rig.Stop(holders...)
		s.LoseCatalog()

		// More than k hosts are heard, and then no more come.
		s.AwaitWarning("0 of 4 seats")
		time.Sleep(2 * s.Deadline.Grace())
		s.WantUnavailable(f)

		for _, h := range holders {
			s.Start(h)
		}
		s.AwaitAllWell(f)
	})
}

// Otherwise a lost catalog would never hear a slow host, and would give its seats away.
func TestAHostIsEnrolledThoughItHangsUpBeforeItAnswersTheCallBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewPatientSwarm(t)
		self := s.Network.Anyone()
		c, slow := rpctest.Client(t, self), rpctest.Start(t, self)
		joining, hangUp := context.WithCancel(t.Context())
		api.Ping.Handle(slow.Server, func(ctx context.Context, _ rpc.Caller, _ api.PingRequest) (api.PingReply, error) {
			hangUp()
			pause.For(ctx, time.Second)
			return api.PingReply{Boot: 1}, ctx.Err()
		})
		api.Join.Do(joining, c, s.Keeper.Peer(), api.JoinRequest{Addr: slow.Peer.Addr})
		s.AwaitStatus("it to be enrolled", func(status api.SwarmReport) bool { return len(status.Hosts) > len(s.Hosts) })
	})
}

// With one shelf to go by, the group is sealed empty, and gives up its seats.
func TestAnOpenGroupThatALostCatalogSealedEmptyGetsItsFileBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(1000)
		holders, shelf := s.AwaitWhole(f), s.ShelfOf(f, 0)
		rig.Stop(holders[1:]...)
		s.LoseCatalog()

		s.AwaitSealed(holders[0], shelf)
		s.AwaitStatus("the group to have no seats", func(status api.SwarmReport) bool { return status.Groups == 0 })
		s.WantUnavailable(f)
		for _, h := range holders[1:] {
			s.Start(h)
		}
		s.AwaitAllWell(f)
	})
}

func TestAnOpenGroupIsRepairedWhileALostCatalogWaitsForHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(1000)
		dead := s.AwaitWhole(f)[:s.Code.N-s.Code.K]
		s.AwaitTallies(int64(s.Code.N))
		rig.Stop(dead...)
		s.LoseCatalog()
		for range s.Code.K {
			s.JoinAndShowNothing()
		}

		s.AwaitWhole(f, dead...)
		s.AwaitWarning("2 of 4 seats") // the two that were rebuilt say nothing of the dead hosts
		s.WantUnavailable(rig.File{Cid: client.ContentID{1}})
		if ended, err := api.EndWait.Do(t.Context(), rpctest.Client(t, s.Network.Admin), s.Keeper.Peer(), api.EndWaitRequest{AcceptLoss: true}); err != nil || ended.SeatsUnheard != 2 {
			t.Fatalf("ending the wait gives %+v, %v", ended, err)
		}
		s.AwaitComplete()
		s.AwaitAllWell(f)
	})
}

func TestAStrayShelfPutsInDoubtOnlyTheFileThatItShows(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		stray, offer := s.Offer(rig.Random(1000))
		s.Upload(stray, offer.Ticket, offer.Hosts, 0)
		s.FailToCommit(offer)
		holder := s.HostOf(offer.Hosts[0])
		holder.Stop()
		s.Await("the empty shelves to go", func() bool {
			return !slices.ContainsFunc(s.HostsBut(holder), func(h *rig.Node) bool { return len(s.ShelvesOn(h)) > 0 })
		})
		s.LoseCatalog()
		s.Start(holder)

		s.AwaitComplete()
		s.WantUnavailable(stray)
		s.AwaitWarning(stray.Cid.String())
		s.PutAgain(stray)
		s.AwaitAllWell(stray)
	})
}

func TestAnUnlistedFileIsNotDeniedOnceItsSlotHasBeenHandedOver(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		listed := s.Put(1000)
		unlisted, offer := s.Offer(rig.Random(1000))
		s.Upload(unlisted, offer.Ticket, offer.Hosts, 0)
		s.FailToCommit(offer)
		old := s.HostOf(offer.Hosts[0])
		old.Stop()
		s.AwaitWhole(listed, old)

		s.Start(old)
		s.Await("the old shelf to be handed over", func() bool { return len(s.ShelvesOn(old)) == 0 })
		old.Stop()
		s.Start(old) // so that its next inventory is now
		for end := time.Now().Add(s.Deadline.Grace()); time.Now().Before(end); time.Sleep(s.Deadline.Beat()) {
			if _, err := s.Client.Stat(t.Context(), unlisted.Cid); client.CodeOf(err) == client.NotFound {
				t.Fatal(err)
			}
		}
	})
}

// The keeper cannot tell such a file from one whose commit it has forgotten.
func TestAFileThatKShelvesProveJoinsAListThatWasIndexed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		listed := s.Put(1000)
		late, offer := s.Offer(rig.Random(1000))
		s.Upload(late, offer.Ticket, offer.Hosts, 1, 3)
		s.FailToCommit(offer)

		s.Await("the file to be listed", func() bool {
			_, err := s.Client.Stat(t.Context(), late.Cid)
			return err == nil
		})
		s.AwaitAllWell(listed, late)
		for i, h := range s.AwaitWhole(late) {
			if h.Peer() != offer.Hosts[i] {
				t.Errorf("seat %d was taken from its host", i)
			}
			s.Await("the longer list", func() bool {
				d := s.Describe(h, group.ShelfID{Group: offer.ID.Group, Index: i})
				return d.Seal != nil && slices.ContainsFunc(d.Places, func(p group.Place) bool { return p.Entry.CID == late.Cid })
			})
		}
	})
}

// Only a keeper's bug, or its stolen key, gives out one offset twice.
func TestOfTwoFilesAtOneOffsetOneIsListedAndBothAreServed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		one, offer := s.Offer(rig.Random(1000))
		ticket, err := offer.Ticket.Peek()
		s.Must(err)
		other := rig.File{Data: rig.Random(1000)}
		ticket.Places[0].Entry, _ = s.Encode(other.Data)
		other.Cid = ticket.Places[0].Entry.CID
		s.Upload(one, offer.Ticket, offer.Hosts, 0, 1)
		s.Upload(other, identity.Sign(s.Keeper.Self, ticket), offer.Hosts, 2, 3)
		s.FailToCommit(offer)

		isListed := func(f rig.File) bool { return !slices.Contains(s.Holders(f), nil) }
		s.Await("one file to be whole", func() bool { return isListed(one) || isListed(other) })
		if isListed(other) {
			one, other = other, one
		}
		s.AwaitWarning(other.Cid.String())
		s.AwaitFile(other)
		s.PutAgain(other)
		s.AwaitAllWell(one, other)
	})
}

// Three shelves of six are too few to list a file in a recovery's first grace. If the group were then sealed empty, it would give up its seats.
func TestABriefSilenceCostsNoSeatInAGroupThatALostCatalogFindsEmpty(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartSwarmOf(t, 6, 10, settings.DefaultDeadline, false)
		f := s.Put(1000)
		holders := s.AwaitWhole(f)
		s.AwaitTallies(int64(s.Code.N))
		rig.Stop(holders...)
		s.LoseCatalog()
		time.Sleep(s.Deadline.Grace() / 5) // so that these hosts' inventories do not fall just as the grace ends
		for _, h := range holders[:3] {
			s.Start(h)
		}
		time.Sleep(s.Deadline.Grace() * 7 / 10)
		holders[0].Stop()
		time.Sleep(s.Deadline.Grace() * 3 / 4)
		s.Start(holders[0])
		time.Sleep(2 * s.Deadline.Grace())

		if s.AwaitWhole(f, holders[3:]...)[0] != holders[0] {
			t.Error("a host that was silent for three quarters of a grace has lost its seat")
		}
	})
}
