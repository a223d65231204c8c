package keeper_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// These tests are of good slots on shelves that have no seat, or are in the trash.

func (s *swarm) awaitTrash(shelves int, hosts ...*node) {
	s.Helper()
	s.await("the trash", func() bool {
		return !slices.ContainsFunc(hosts, func(h *node) bool { return len(s.filesOn(h, ".trash")) != shelves })
	})
}

// wantReadNow fails unless the first try at a file gives it.
func (s *swarm) wantReadNow(f file) {
	s.Helper()
	var got bytes.Buffer
	if err := s.client.Get(s.Context(), f.cid, &got); err != nil || !bytes.Equal(got.Bytes(), f.data) {
		s.Fatalf("read %d of %d bytes: %v", got.Len(), len(f.data), err)
	}
}

// handOver has some holders lose their seats while they are away, and then hand their shelves over.
// It returns the file's holders.
func (s stored) handOver(old ...*node) []*node {
	stop(old...)
	holders := s.awaitWhole(s.f, old...)
	for _, h := range old {
		s.start(h)
	}
	s.awaitTrash(1, old...)
	return holders
}

func (s *swarm) addHosts(n int) {
	for range n {
		s.addHost()
	}
}

func TestSlotsInTheTrashAreRead(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		stop(s.handOver(s.most...)...)
		s.wantReadNow(s.f)
	})
}

func TestAFileIsRebuiltFromTheTrash(t *testing.T) {
	t.Parallel()
	for name, catalogToo := range map[string]bool{"its holders are lost": false, "and the catalog": true} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newStored(t)
			holders := s.handOver(s.most...)
			if stop(holders...); catalogToo {
				s.loseCatalog()
			}
			s.addHosts(3)
			s.awaitWhole(s.f, holders...)
			s.wantReadNow(s.f)
		})
	}
}

// A third holder is silent, so the group is not whole, and the old shelves are not handed over.
func TestAShelfThatHasLostItsSeatIsRead(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		stop(s.most...)
		holders := s.awaitWhole(s.f, s.most...)
		stop(holders...)
		for _, h := range s.most {
			s.start(h)
		}
		time.Sleep(s.deadline.Grace() / 2)
		s.wantReadNow(s.f)
	})
}

// ageTrash stops a host, and has what is in its trash seem eight days old at its next start.
func (s *swarm) ageTrash(h *node) {
	h.stop()
	for _, name := range s.filesOn(h, ".trash") {
		stem, _, _ := strings.Cut(name, ".")
		s.must(h.files().Rename(name, fmt.Sprintf("%s.old.%d.trash", stem, 8*s.deadline.Day()/time.Second)))
	}
}

// The successor is the only other host left, and fails once the week is over.
func TestTheTrashOutlastsAShortGroup(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		old := s.holders[0]
		holders := s.handOver(old)
		stop(holders[1:]...)
		s.awaitStatus("the loss", func(r api.SwarmReport) bool { return r.SlotsLost == 3 })
		s.ageTrash(old)
		s.start(old)
		time.Sleep(3 * s.deadline.Grace())

		stop(holders[0])
		s.start(holders[1])
		s.addHosts(2)
		s.awaitWhole(s.f, holders[0], holders[2], holders[3])
		s.wantReadNow(s.f)
	})
}

func TestTheTrashIsKeptUntilAKeeperSaysThatItMayGo(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		old := s.holders[0]
		s.handOver(old)
		stop(s.keeper)
		stop(s.hostsBut(old)...)
		s.ageTrash(old)
		s.start(old)
		time.Sleep(3 * s.deadline.Grace())
		if len(s.filesOn(old, ".trash")) != 1 {
			t.Fatal("the trash was emptied while no keeper answered")
		}
		for _, n := range append(s.hostsBut(old), s.keeper) {
			s.start(n)
		}
		s.awaitStatus("a status", func(r api.SwarmReport) bool { return r.Complete })
		s.awaitTrash(0, old)
	})
}

// The thief is a keeper that every host knows of. It says that nothing is needed.
func TestAThiefsWordDoesNotEmptyTheTrash(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]func(honest *node){
		"beside an honest keeper":      func(*node) {},
		"beside one with no quorum":    func(k *node) { k.etcd.SetRunning(false) },
		"while the honest one is away": func(k *node) { k.stop() },
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newStored(t)
			old, thief := s.holders[0], s.addKeeper()
			holders := s.handOver(old)
			stop(thief, old)
			stop(holders...)
			front := rpctest.StartOn(t, thief.self, s.listen(thief), rpc.ServerOptions{})
			var asked atomic.Int64
			api.AskNeeded.Handle(front.Server, func(_ context.Context, _ rpc.Caller, shelves []group.ShelfID) ([]api.Need, error) {
				asked.Add(1)
				return make([]api.Need, len(shelves)), nil
			})
			trouble(s.keeper)
			time.Sleep(2 * s.deadline.Grace())
			s.ageTrash(old)
			s.start(old)
			s.await("the host to ask twice", func() bool { return asked.Load() > 1 || len(s.filesOn(old, ".trash")) == 0 })
			if len(s.filesOn(old, ".trash")) == 0 {
				t.Fatal("the last copy of a slot has gone")
			}
		})
	}
}

func TestTheTrashGoesOnTheWordOfTwoKeepersOfThree(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.addKeeper()
		old, third := s.holders[0], s.addKeeper()
		s.handOver(old)
		stop(third)
		s.ageTrash(old)
		s.start(old)
		s.awaitTrash(0, old)
	})
}

// The only free host has room for one shelf, and its old trash is a second copy of a seat that is sound.
func TestTrashThatNoSeatLacksGivesWayToARebuild(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		old := s.holders[0]
		holders := s.handOver(old)
		stop(s.hostsBut(holders[0], holders[2], holders[3])...)
		s.awaitStatus("the loss", func(r api.SwarmReport) bool { return r.SlotsLost == 1 })
		s.ageTrash(old)
		old.space = ownGroup * 3 / 4
		s.start(old)
		time.Sleep(time.Duration(s.deadline))
		if !s.isWholeWithout(s.f, holders[1]) {
			t.Fatal("the slot is still lost after a deadline")
		}
	})
}

// If the successor has lost the slot unnoticed, then the file is lost with the trash.
func TestASecondCopyOfOneOfTheLastSlotsKeepsItsRoom(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		old := s.holders[0]
		holders := s.handOver(old)
		stop(s.hostsBut(holders[:s.code.K]...)...)
		s.awaitStatus("the loss", func(r api.SwarmReport) bool { return r.SlotsLost == 2 })
		s.ageTrash(old)
		old.space = ownGroup * 3 / 4
		s.start(old)
		time.Sleep(time.Duration(s.deadline))
		if len(s.filesOn(old, ".trash")) != 1 {
			t.Fatal("the trash gave way")
		}
		stop(holders[0])
		s.wantReadNow(s.f)
	})
}

// steal has every holder drop its shelf for a successor that answers for them all, and is then gone.
// It takes a keeper's key and no host.
func (s stored) steal(key *identity.Self, id group.ID) {
	thief := rpctest.Start(s.T, s.network.Anyone())
	asKeeper, slots := rpctest.Client(s.T, key), map[int]*slot.Stored{}
	entry, uploads := s.encode(s.f.data)
	for index := range s.holders {
		upload, disk := bytes.NewReader(uploads[index]), make(keepertest.Disk, entry.Layout().Span())
		head, err := slot.ReadHead(upload, entry)
		s.must(err)
		s.must(slot.Write(disk, 0, head, index, upload))
		slots[index], err = slot.Open(bytes.NewReader(disk), 0)
		s.must(err)
	}
	api.AskOtherShelves.Handle(thief.Server, func(context.Context, rpc.Caller, api.SuccessorRequest) ([]api.OtherSlots, error) { return nil, nil })
	api.AskSuccessor.Handle(thief.Server, func(context.Context, rpc.Caller, api.SuccessorRequest) ([]int64, error) { return nil, nil })
	api.ProveSuccessor.Handle(thief.Server, func(_ context.Context, _ rpc.Caller, req api.SuccessorRequest) (api.Answer, error) {
		drop, _ := req.Drop.Peek()
		proof, err := slots[drop.Label.Shelf.Index].Prove(req.Seed, 0)
		return api.Answer{Proofs: [][]byte{proof}}, err
	})
	for index, h := range s.holders {
		label, err := s.describe(h, group.ShelfID{Group: id, Index: index}).Label.Peek()
		s.must(err)
		_, err = api.DropShelf.Do(s.Context(), asKeeper, h.peer(), identity.Sign(key, api.Drop{Label: label, Successor: &thief.Peer}))
		s.must(err)
		s.awaitTrash(1, h)
	}
}

func TestATheftHealsByItself(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(stored){
		"at once":                 func(stored) {},
		"and the catalog is lost": func(s stored) { s.loseCatalog() },
		"after a week with no keeper": func(s stored) {
			stop(s.keeper)
			time.Sleep(8 * s.deadline.Day())
			s.start(s.keeper)
		},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newStored(t)
			id := s.shelfOf(s.f, 0).Group
			for index, h := range s.holders {
				s.awaitSealed(h, group.ShelfID{Group: id, Index: index})
			}
			s.steal(s.network.Keeper(), id)
			s.wantReadNow(s.f)
			meanwhile(s)
			s.await("every slot to be on a shelf that has its seat", func() bool {
				return !slices.ContainsFunc(s.swarm.holders(s.f), func(h *node) bool { return h == nil || len(s.shelvesOn(h)) == 0 })
			})
			s.wantReadNow(s.f)
		})
	}
}

// With no free host, every shelf takes its seat again where it is.
func TestATheftThatHasHealedStillCountsTowardsTheAlarm(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		stop(s.spare...)
		id := s.shelfOf(s.f, 0).Group
		for index, h := range s.holders {
			s.awaitSealed(h, group.ShelfID{Group: id, Index: index})
		}
		s.steal(s.network.Keeper(), id)
		s.awaitTrash(0, s.holders...)
		time.Sleep(s.deadline.Grace())
		s.awaitStatus("the drops to be counted", func(r api.SwarmReport) bool { return r.Trashed == int64(s.code.N) && r.SlotsLost == 0 })
	})
}

// The shelves have no packing list, so only their slots say which files they have.
func TestAnOpenGroupIsRecoveredFromTheTrash(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := stored{swarm: newSwarm(t)}
		s.f = s.put(1000)
		s.holders = s.awaitWhole(s.f)
		shelf := s.shelfOf(s.f, 0)
		stop(s.keeper)
		if s.describe(s.holders[0], shelf).Seal != nil {
			t.Fatal("the group is sealed already")
		}
		s.steal(s.network.Keeper(), shelf.Group)
		s.loseCatalog()
		s.awaitFile(s.f)
		s.awaitWhole(s.f)
	})
}

// A volunteer erases the disk once the keepers need nothing on it.
func TestAHostIsToldWhenTheSwarmCountsOnItsTrash(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		old, shelf := s.holders[0], s.shelfOf(s.f, 0)
		c, successor := rpctest.Client(t, old.self), s.handOver(old)[0]
		needs := func(shelves int) func() bool {
			return func() bool {
				account, err := api.AccountOf.Do(t.Context(), c, s.keeper.peer(), api.AccountRequest{Trashed: []group.ShelfID{shelf}})
				return err == nil && account.Needed == shelves
			}
		}
		s.await("the shelf not to be needed", needs(0))
		stop(successor)
		s.await("the shelf to be needed", needs(1))
	})
}

// The file is lost but for one slot in the trash of a host that is off, so the repair leaves a hole in that seat.
func TestTrashIsNeededForAHoleUntilItsHostSaysThatItLacksTheSlotToo(t *testing.T) {
	t.Parallel()
	for name, rotted := range map[string]bool{"it has the slot": false, "it has not": true} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := stored{swarm: newSwarm(t)}
			s.f = s.put(1000)
			neighbour := s.put(1000)
			s.holders = s.awaitWhole(s.f)
			entry, _ := s.encode(s.f.data)
			old, shelf := s.holders[0], s.shelfOf(s.f, 0)
			if s.shelfOf(neighbour, 0) != shelf {
				t.Fatal("the files are in two groups")
			}
			for index, h := range s.holders {
				s.awaitSealed(h, group.ShelfID{Group: shelf.Group, Index: index})
			}
			stop(old)
			if rotted {
				s.rotByteAt(old, entry, 0)
			}
			holders := s.handOver(old)
			stop(old, holders[0])
			for _, h := range holders[2:] {
				s.rotByteAt(h, entry, 0)
			}
			s.addHosts(2)
			s.await("the seat to move again", func() bool {
				now := s.swarm.holders(neighbour)
				return len(now) > 0 && now[0] != nil && now[0] != holders[0]
			})
			c := rpctest.Client(t, old.self)
			needed := func() bool {
				account, err := api.AccountOf.Do(t.Context(), c, s.keeper.peer(), api.AccountRequest{Trashed: []group.ShelfID{shelf}})
				s.must(err)
				return account.Needed == 1
			}
			if !needed() {
				t.Fatal("the shelf is not needed, though its host has not been heard")
			}
			old.memory.files.SetHook(func(op disktest.Op) error {
				if op == disktest.Read {
					return syscall.EIO
				}
				return nil
			})
			s.start(old)
			if time.Sleep(s.deadline.Grace()); !needed() {
				t.Fatal("the shelf is not needed, though its host cannot read it just now")
			}
			old.memory.files.SetHook(nil)
			s.await("the shelf not to be needed", func() bool { return !needed() })
			if !rotted {
				stop(old)
				s.wantReadNow(s.f)
			}
		})
	}
}

// A catalog that was lost knows of a group that lies only in the trash once it has that host's inventory.
func TestAHostsTrashIsNeededUntilItHasBeenShown(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		c := s.joinAndShowNothing()
		account, err := api.AccountOf.Do(t.Context(), c, s.keeper.peer(), api.AccountRequest{Trashed: []group.ShelfID{{Group: group.NewID()}}})
		if err != nil || account.Needed != 1 {
			t.Errorf("got %+v, %v", account, err)
		}
	})
}

func TestABannedHostsLeftoverShelfIsRead(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(ownGroup)
		old := s.awaitWhole(f)
		banned, others := old[0], s.hostsBut(old...)
		stop(others...) // so that every group has a seat on that host
		s.awaitStatus("the other hosts to go", func(r api.SwarmReport) bool {
			return !slices.ContainsFunc(others, func(h *node) bool { return lineOf(r, h).Standing != api.Gone })
		})
		var spoiled []group.ID
		for range judge.BanAt {
			spoiled = append(spoiled, s.shelfOf(s.put(ownGroup), 0).Group)
		}
		s.corrupt(banned, liar.Conduct{Vice: liar.Forge, Groups: spoiled})
		s.awaitStatus("the ban", func(r api.SwarmReport) bool { return lineOf(r, banned).Standing == api.Banned })
		for _, h := range others {
			s.start(h)
		}
		s.awaitWhole(f, banned)
		time.Sleep(2 * s.deadline.Grace())
		stop(s.hostsBut(banned, old[1])...)
		s.wantReadNow(f)
	})
}

// The rebuilder has the slot, and never says that it is done, so it has no seat yet.
func TestARebuildUnderWayIsRead(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		stop(s.spare[1:]...)
		rebuilder, done := s.spare[0], make(chan struct{})
		front, finished := s.putFrontOn(rebuilder), sync.OnceFunc(func() { close(done) })
		api.AwaitRebuild.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, req api.RebuildWait) (api.Progress, error) {
			progress, err := api.AwaitRebuild.Do(ctx, front.client, front.real, req)
			if err == nil && progress.Done {
				finished()
				<-ctx.Done()
				return api.Progress{}, ctx.Err()
			}
			return progress, err
		})
		stop(s.holders[0])
		<-done
		stop(s.holders[2:]...)
		s.wantReadNow(s.f)
	})
}

// With k holders left, rebuilds begin within the grace. The holders' return calls them off.
func TestARebuildThatWasCalledOffIsRead(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		f := s.put(1000)
		holders := s.awaitWhole(f)
		away, free := holders[:s.code.K], s.hostsBut(holders...)
		stop(away...)
		time.Sleep(s.deadline.Grace() * 3 / 4)
		if !slices.ContainsFunc(free, func(h *node) bool { return len(s.shelvesOn(h)) > 0 }) {
			t.Fatal("no rebuild has begun")
		}
		for _, h := range away {
			s.start(h)
		}
		time.Sleep(s.deadline.Grace() / 5)
		stop(holders[:s.code.N-1]...)
		s.wantReadNow(f)
	})
}
