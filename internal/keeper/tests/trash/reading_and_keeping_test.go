package trash_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

func TestSlotsInTheTrashAreRead(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		rig.Stop(s.HandOver(s.Most...)...)
		s.WantReadNow(s.F)
	})
}

func TestAFileIsRebuiltFromTheTrash(t *testing.T) {
	t.Parallel()
	for name, catalogToo := range map[string]bool{"its holders are lost": false, "and the catalog": true} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewStored(t)
			holders := s.HandOver(s.Most...)
			if rig.Stop(holders...); catalogToo {
				s.LoseCatalog()
			}
			s.AddHosts(3)
			s.AwaitWhole(s.F, holders...)
			s.WantReadNow(s.F)
		})
	}
}

// A third holder is silent, so the group is not whole, and the old shelves are not handed over.
func TestAShelfThatHasLostItsSeatIsRead(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		rig.Stop(s.Most...)
		holders := s.AwaitWhole(s.F, s.Most...)
		rig.Stop(holders...)
		for _, h := range s.Most {
			s.Start(h)
		}
		time.Sleep(s.Deadline.Grace() / 2)
		s.WantReadNow(s.F)
	})
}

// The successor is the only other host left, and fails once the week is over.
func TestTheTrashOutlastsAShortGroup(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		old := s.Holders[0]
		holders := s.HandOver(old)
		rig.Stop(holders[1:]...)
		s.AwaitStatus("the loss", func(r api.SwarmReport) bool { return r.SlotsLost == 3 })
		s.AgeTrash(old)
		s.Start(old)
		time.Sleep(3 * s.Deadline.Grace())

		rig.Stop(holders[0])
		s.Start(holders[1])
		s.AddHosts(2)
		s.AwaitWhole(s.F, holders[0], holders[2], holders[3])
		s.WantReadNow(s.F)
	})
}

func TestTheTrashIsKeptUntilAKeeperSaysThatItMayGo(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		old := s.Holders[0]
		s.HandOver(old)
		rig.Stop(s.Keeper)
		rig.Stop(s.HostsBut(old)...)
		s.AgeTrash(old)
		s.Start(old)
		time.Sleep(3 * s.Deadline.Grace())
		if len(s.FilesOn(old, ".trash")) != 1 {
			t.Fatal("the trash was emptied while no keeper answered")
		}
		for _, n := range append(s.HostsBut(old), s.Keeper) {
			s.Start(n)
		}
		s.AwaitStatus("a status", func(r api.SwarmReport) bool { return r.Complete })
		s.AwaitTrash(0, old)
	})
}

// The thief is a keeper that every host knows of. It says that nothing is needed.
func TestAThiefsWordDoesNotEmptyTheTrash(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]func(honest *rig.Node){
		"beside an honest keeper":      func(*rig.Node) {},
		"beside one with no quorum":    func(k *rig.Node) { k.Etcd.SetRunning(false) },
		"while the honest one is away": func(k *rig.Node) { k.Stop() },
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewStored(t)
			old, thief := s.Holders[0], s.AddKeeper()
			holders := s.HandOver(old)
			rig.Stop(thief, old)
			rig.Stop(holders...)
			front := rpctest.StartOn(t, thief.Self, s.Listen(thief), rpc.ServerOptions{})
			var asked atomic.Int64
			api.AskNeeded.Handle(front.Server, func(_ context.Context, _ rpc.Caller, shelves []group.ShelfID) ([]api.Need, error) {
				asked.Add(1)
				return make([]api.Need, len(shelves)), nil
			})
			trouble(s.Keeper)
			time.Sleep(2 * s.Deadline.Grace())
			s.AgeTrash(old)
			s.Start(old)
			s.Await("the host to ask twice", func() bool { return asked.Load() > 1 || len(s.FilesOn(old, ".trash")) == 0 })
			if len(s.FilesOn(old, ".trash")) == 0 {
				t.Fatal("the last copy of a slot has gone")
			}
		})
	}
}

func TestTheTrashGoesOnTheWordOfTwoKeepersOfThree(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.AddKeeper()
		old, third := s.Holders[0], s.AddKeeper()
		s.HandOver(old)
		rig.Stop(third)
		s.AgeTrash(old)
		s.Start(old)
		s.AwaitTrash(0, old)
	})
}

// The only free host has room for one shelf, and its old trash is a second copy of a seat that is sound.
func TestTrashThatNoSeatLacksGivesWayToARebuild(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		old := s.Holders[0]
		holders := s.HandOver(old)
		rig.Stop(s.HostsBut(holders[0], holders[2], holders[3])...)
		s.AwaitStatus("the loss", func(r api.SwarmReport) bool { return r.SlotsLost == 1 })
		s.AgeTrash(old)
		old.Space = rig.OwnGroup * 3 / 4
		s.Start(old)
		time.Sleep(time.Duration(s.Deadline))
		if !s.IsWholeWithout(s.F, holders[1]) {
			t.Fatal("the slot is still lost after a deadline")
		}
	})
}

// If the successor has lost the slot unnoticed, then the file is lost with the trash.
func TestASecondCopyOfOneOfTheLastSlotsKeepsItsRoom(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		old := s.Holders[0]
		holders := s.HandOver(old)
		rig.Stop(s.HostsBut(holders[:s.Code.K]...)...)
		s.AwaitStatus("the loss", func(r api.SwarmReport) bool { return r.SlotsLost == 2 })
		s.AgeTrash(old)
		old.Space = rig.OwnGroup * 3 / 4
		s.Start(old)
		time.Sleep(time.Duration(s.Deadline))
		if len(s.FilesOn(old, ".trash")) != 1 {
			t.Fatal("the trash gave way")
		}
		rig.Stop(holders[0])
		s.WantReadNow(s.F)
	})
}

func TestATheftHealsByItself(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(rig.Stored){
		"at once":                 func(rig.Stored) {},
		"and the catalog is lost": func(s rig.Stored) { s.LoseCatalog() },
		"after a week with no keeper": func(s rig.Stored) {
			rig.Stop(s.Keeper)
			time.Sleep(8 * s.Deadline.Day())
			s.Start(s.Keeper)
		},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewStored(t)
			id := s.ShelfOf(s.F, 0).Group
			for index, h := range s.Holders {
				s.AwaitSealed(h, group.ShelfID{Group: id, Index: index})
			}
			s.Steal(s.Network.Keeper(), id)
			s.WantReadNow(s.F)
			meanwhile(s)
			s.Await("every slot to be on a shelf that has its seat", func() bool {
				return !slices.ContainsFunc(s.Swarm.Holders(s.F), func(h *rig.Node) bool { return h == nil || len(s.ShelvesOn(h)) == 0 })
			})
			s.WantReadNow(s.F)
		})
	}
}

// With no free host, every shelf takes its seat again where it is.
func TestATheftThatHasHealedStillCountsTowardsTheAlarm(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		rig.Stop(s.Spare...)
		id := s.ShelfOf(s.F, 0).Group
		for index, h := range s.Holders {
			s.AwaitSealed(h, group.ShelfID{Group: id, Index: index})
		}
		s.Steal(s.Network.Keeper(), id)
		s.AwaitTrash(0, s.Holders...)
		time.Sleep(s.Deadline.Grace())
		s.AwaitStatus("the drops to be counted", func(r api.SwarmReport) bool { return r.Trashed == int64(s.Code.N) && r.SlotsLost == 0 })
	})
}

// The shelves have no packing list, so only their slots say which files they have.
func TestAnOpenGroupIsRecoveredFromTheTrash(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.Stored{Swarm: rig.NewSwarm(t)}
		s.F = s.Put(1000)
		s.Holders = s.AwaitWhole(s.F)
		shelf := s.ShelfOf(s.F, 0)
		rig.Stop(s.Keeper)
		if s.Describe(s.Holders[0], shelf).Seal != nil {
			t.Fatal("the group is sealed already")
		}
		s.Steal(s.Network.Keeper(), shelf.Group)
		s.LoseCatalog()
		s.AwaitFile(s.F)
		s.AwaitWhole(s.F)
	})
}

// A volunteer erases the disk once the keepers need nothing on it.
func TestAHostIsToldWhenTheSwarmCountsOnItsTrash(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		old, shelf := s.Holders[0], s.ShelfOf(s.F, 0)
		c, successor := rpctest.Client(t, old.Self), s.HandOver(old)[0]
		needs := func(shelves int) func() bool {
			return func() bool {
				account, err := api.AccountOf.Do(t.Context(), c, s.Keeper.Peer(), api.AccountRequest{Trashed: []group.ShelfID{shelf}})
				return err == nil && account.Needed == shelves
			}
		}
		s.Await("the shelf not to be needed", needs(0))
		rig.Stop(successor)
		s.Await("the shelf to be needed", needs(1))
	})
}

// The file is lost but for one slot in the trash of a host that is off, so the repair leaves a hole in that seat.
func TestTrashIsNeededForAHoleUntilItsHostSaysThatItLacksTheSlotToo(t *testing.T) {
	t.Parallel()
	for name, rotted := range map[string]bool{"it has the slot": false, "it has not": true} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.Stored{Swarm: rig.NewSwarm(t)}
			s.F = s.Put(1000)
			neighbour := s.Put(1000)
			s.Holders = s.AwaitWhole(s.F)
			entry, _ := s.Encode(s.F.Data)
			old, shelf := s.Holders[0], s.ShelfOf(s.F, 0)
			if s.ShelfOf(neighbour, 0) != shelf {
				t.Fatal("the files are in two groups")
			}
			for index, h := range s.Holders {
				s.AwaitSealed(h, group.ShelfID{Group: shelf.Group, Index: index})
			}
			rig.Stop(old)
			if rotted {
				s.RotByteAt(old, entry, 0)
			}
			holders := s.HandOver(old)
			rig.Stop(old, holders[0])
			for _, h := range holders[2:] {
				s.RotByteAt(h, entry, 0)
			}
			s.AddHosts(2)
			s.Await("the seat to move again", func() bool {
				now := s.Swarm.Holders(neighbour)
				return len(now) > 0 && now[0] != nil && now[0] != holders[0]
			})
			c := rpctest.Client(t, old.Self)
			needed := func() bool {
				account, err := api.AccountOf.Do(t.Context(), c, s.Keeper.Peer(), api.AccountRequest{Trashed: []group.ShelfID{shelf}})
				s.Must(err)
				return account.Needed == 1
			}
			if !needed() {
				t.Fatal("the shelf is not needed, though its host has not been heard")
			}
			old.Memory.Files.SetHook(func(op disktest.Op) error {
				if op == disktest.Read {
					return syscall.EIO
				}
				return nil
			})
			s.Start(old)
			if time.Sleep(s.Deadline.Grace()); !needed() {
				t.Fatal("the shelf is not needed, though its host cannot read it just now")
			}
			old.Memory.Files.SetHook(nil)
			s.Await("the shelf not to be needed", func() bool { return !needed() })
			if !rotted {
				rig.Stop(old)
				s.WantReadNow(s.F)
			}
		})
	}
}

// A catalog that was lost knows of a group that lies only in the trash once it has that host's inventory.
func TestAHostsTrashIsNeededUntilItHasBeenShown(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		c := s.JoinAndShowNothing()
		account, err := api.AccountOf.Do(t.Context(), c, s.Keeper.Peer(), api.AccountRequest{Trashed: []group.ShelfID{{Group: group.NewID()}}})
		if err != nil || account.Needed != 1 {
			t.Errorf("got %+v, %v", account, err)
		}
	})
}

func TestABannedHostsLeftoverShelfIsRead(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(rig.OwnGroup)
		old := s.AwaitWhole(f)
		banned, others := old[0], s.HostsBut(old...)
		rig.Stop(others...) // so that every group has a seat on that host
		s.AwaitStatus("the other hosts to go", func(r api.SwarmReport) bool {
			return !slices.ContainsFunc(others, func(h *rig.Node) bool { return rig.LineOf(r, h).Standing != api.Gone })
		})
		var spoiled []group.ID
		for range judge.BanAt {
			spoiled = append(spoiled, s.ShelfOf(s.Put(rig.OwnGroup), 0).Group)
		}
		s.Corrupt(banned, liar.Conduct{Vice: liar.Forge, Groups: spoiled})
		s.AwaitStatus("the ban", func(r api.SwarmReport) bool { return rig.LineOf(r, banned).Standing == api.Banned })
		for _, h := range others {
			s.Start(h)
		}
		s.AwaitWhole(f, banned)
		time.Sleep(2 * s.Deadline.Grace())
		rig.Stop(s.HostsBut(banned, old[1])...)
		s.WantReadNow(f)
	})
}

// The rebuilder has the slot, and never says that it is done, so it has no seat yet.
func TestARebuildUnderWayIsRead(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		rig.Stop(s.Spare[1:]...)
		rebuilder, done := s.Spare[0], make(chan struct{})
		front, finished := s.PutFrontOn(rebuilder), sync.OnceFunc(func() { close(done) })
		api.AwaitRebuild.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, req api.RebuildWait) (api.Progress, error) {
			progress, err := api.AwaitRebuild.Do(ctx, front.Client, front.Real, req)
			if err == nil && progress.Done {
				finished()
				<-ctx.Done()
				return api.Progress{}, ctx.Err()
			}
			return progress, err
		})
		rig.Stop(s.Holders[0])
		<-done
		rig.Stop(s.Holders[2:]...)
		s.WantReadNow(s.F)
	})
}

// With k holders left, rebuilds begin within the grace. The holders' return calls them off.
func TestARebuildThatWasCalledOffIsRead(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		f := s.Put(1000)
		holders := s.AwaitWhole(f)
		away, free := holders[:s.Code.K], s.HostsBut(holders...)
		rig.Stop(away...)
		time.Sleep(s.Deadline.Grace() * 3 / 4)
		if !slices.ContainsFunc(free, func(h *rig.Node) bool { return len(s.ShelvesOn(h)) > 0 }) {
			t.Fatal("no rebuild has begun")
		}
		for _, h := range away {
			s.Start(h)
		}
		time.Sleep(s.Deadline.Grace() / 5)
		rig.Stop(holders[:s.Code.N-1]...)
		s.WantReadNow(f)
	})
}
