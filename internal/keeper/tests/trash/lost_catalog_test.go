package trash_test

import (
	"bytes"
	"context"
	"math"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

func TestAFileInTheTrashIsListedThoughABackupHasItsGroupEmpty(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.Stored{Swarm: rig.NewSwarm(t)}
		f, offer := s.Offer(s.NewFile(rig.OwnGroup).Data)
		restore := s.Backup(s.Keeper)
		s.Upload(f, offer.Ticket, offer.Hosts, 0, 1, 2, 3)
		if reply, err := api.Commit.Do(t.Context(), rpctest.Client(t, s.Operator), s.Keeper.Peer(), offer.ID); err != nil || !reply.Stored {
			t.Fatalf("commit: %+v, %v", reply, err)
		}
		s.F, s.Holders = f, s.AwaitWhole(f)
		shelf := s.ShelfOf(f, 0)
		old, holders := s.LeaveOnlyTrash()
		s.Keeper.Stop()
		restore()
		s.Start(s.Keeper)
		time.Sleep(time.Duration(s.Deadline))
		s.EndWait()
		s.WantTrashNeeded(old[0], shelf)

		for _, h := range old {
			s.Start(h)
		}
		s.AwaitWhole(f, holders...)
	})
}

// The first host that returns has too little for the file to be listed, and must keep it until the second has.
func TestAFileThatWasStruckOutIsListedAgainFromTheTrash(t *testing.T) {
	t.Parallel()
	for name, revoked := range map[string]bool{"the catalog was lost": false, "the second host was revoked": true} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewStored(t)
			shelf := s.ShelfOf(s.F, 0)
			old, holders := s.LeaveOnlyTrash()
			dead := holders
			if revoked {
				dead = append(slices.Clone(holders), old[1])
			} else {
				s.Start(old[0])
				s.LoseCatalogWithout()
			}
			for _, h := range dead {
				s.Revoke(h.Self.ID())
			}
			time.Sleep(s.Deadline.Grace())
			s.EndWait()
			s.StrikeAbsent(1)

			s.AgeTrash(old[0])
			s.WantTrashNeeded(old[0], shelf) // as if the keeper could not call it back
			s.Start(old[0])
			if len(s.FilesOn(old[0], ".trash")) > 0 { // or the lost catalog drew this host for the seat, which brought its shelf back
				s.WantTrashNeeded(old[0], shelf) // before its inventory
			}
			s.AwaitWarning(s.F.Cid.String())
			time.Sleep(time.Duration(s.Deadline))
			s.WantTrashNeeded(old[0], shelf)
			s.Start(old[1])
			time.Sleep(time.Duration(s.Deadline))
			if !s.AnyStatus().Complete { // That host had a later mark than any other, which begins the wait again. All trash is needed meanwhile.
				t.Log("the keepers wait again")
				if need := s.NeedOfTrash(old[0], shelf); need != api.Needed {
					t.Errorf("meanwhile the old shelf has need %d", need)
				}
				s.EndWait()
				time.Sleep(s.Deadline.Grace())
			}
			want := api.Unneeded
			if s.AwaitWhole(s.F, dead...)[0] == old[0] { // It was drawn for its old seat.
				want = api.Needed
			}
			if need := s.NeedOfTrash(old[0], shelf); need != want {
				t.Errorf("the file is whole again, and the old shelf has need %d, want %d", need, want)
			}
		})
	}
}

// Its shelves have no list, so they must come out of the trash to be proved.
func TestAnOpenGroupIsRecoveredFromTheTrashOfHostsThatAreLeaving(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.Stored{Swarm: rig.NewSwarm(t)}
		s.AddHosts(1)
		s.F = s.Put(1000)
		s.Holders = s.AwaitWhole(s.F)
		shelf := s.ShelfOf(s.F, 0)
		rig.Stop(s.Keeper)
		s.Steal(s.Network.Keeper(), shelf.Group)
		rig.Stop(s.Holders...)
		for _, h := range s.Holders {
			h.Leaving = true
			s.Start(h)
		}
		s.LoseCatalog()
		s.AwaitWhole(s.F, s.Holders...)
	})
}

func TestTrashOfALostGroupIsNeededUntilItsHostBringsItBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.Stored{Swarm: rig.NewSwarm(t)}
		s.F = s.Put(1000)
		s.Holders = s.AwaitWhole(s.F)
		shelf := s.ShelfOf(s.F, 0)
		rig.Stop(s.Keeper)
		s.Steal(s.Network.Keeper(), shelf.Group)
		willing := s.RefuseShelves(s.Holders...)
		s.LoseCatalog()
		time.Sleep(time.Duration(s.Deadline))
		s.WantTrashNeeded(s.Holders[0], shelf)

		willing.Store(true)
		s.AwaitWhole(s.F)
	})
}

func TestAFileInTheTrashThatOnlyARevokedKeySignedForIsReadAndWarnedOf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		key, shelf := s.Network.Keeper(), s.ShelfOf(s.F, 0)
		s.SignAgain(key)
		s.Steal(key, shelf.Group)
		rig.Stop(s.Holders...)
		s.RemoveKey(key, s.Holders...)
		s.LoseCatalogWithout()
		s.Revoke(key.ID())
		for _, h := range s.Holders {
			s.Start(h)
		}
		s.AwaitWarning(s.F.Cid.String())
		s.AwaitFile(s.F)
	})
}

func TestAFileInTheTrashIsFoundThoughABackupListsOnlyOthersOfItsGroup(t *testing.T) {
	t.Parallel()
	for _, signer := range []string{"nobody", "a removed key", "a revoked key"} {
		simtest.RunNamed(t, "sealed by "+signer, func(t *testing.T) {
			s := rig.Stored{Swarm: rig.NewSwarm(t)}
			first, key := s.Put(1000), s.Network.Keeper()
			restore := s.Backup(s.Keeper)
			s.F = s.Put(1000)
			s.Holders = s.AwaitWhole(s.F)
			if s.ShelfOf(first, 0) != s.ShelfOf(s.F, 0) {
				t.Fatal("the files are in different groups")
			}
			s.AddHosts(2 * s.Code.N)
			if signer != "nobody" {
				rig.Stop(s.Keeper) // which has the group sealed
				s.Start(s.Keeper)
				s.SignAgain(key)
				s.Start(s.Keeper)
			}
			old := s.Holders[:s.Code.K]
			holders := s.HandOver(old...)
			off := slices.DeleteFunc(s.HostsBut(old...), func(h *rig.Node) bool { return len(s.FilesOn(h, ".shelf"))+len(s.FilesOn(h, ".trash")) == 0 })
			off = append(off, old...)
			rig.Stop(off...)
			rig.Stop(s.Keeper)
			s.RemoveKey(key, off...)
			restore()
			s.Start(s.Keeper)
			time.Sleep(time.Duration(s.Deadline))
			if s.EndWait(); signer == "a revoked key" {
				s.Revoke(key.ID())
			}

			for _, h := range old {
				s.Start(h)
			}
			time.Sleep(time.Duration(s.Deadline))
			if s.AwaitFile(s.F); signer == "a revoked key" {
				s.AwaitWarning(s.F.Cid.String())
			} else {
				s.AwaitWhole(s.F, holders...)
			}
		})
	}
}

// forgetInTrash leaves the keeper running on a backup that lists only the first of two files in a group. The last slots
// of the second are in the trash of the hosts that it returns, which are off. Prepare is called before they hand them over.
func forgetInTrash(t *testing.T, prepare func(s rig.Stored, key *identity.Self)) (s rig.Stored, key *identity.Self, old []*rig.Node) {
	s.Swarm = rig.NewSwarm(t)
	first, key := s.Put(1000), s.Network.Keeper()
	restore := s.Backup(s.Keeper)
	s.F = s.Put(1000)
	s.Holders = s.AwaitWhole(s.F)
	if s.ShelfOf(first, 0) != s.ShelfOf(s.F, 0) {
		t.Fatal("the files are in different groups")
	}
	s.AddHosts(2 * s.Code.N)
	prepare(s, key)
	old = s.Holders[:s.Code.K]
	s.HandOver(old...)
	off := slices.DeleteFunc(s.HostsBut(), func(h *rig.Node) bool { return len(s.FilesOn(h, ".shelf"))+len(s.FilesOn(h, ".trash")) == 0 })
	rig.Stop(off...)
	rig.Stop(s.Keeper)
	s.RemoveKey(key, off...)
	restore()
	s.Start(s.Keeper)
	time.Sleep(time.Duration(s.Deadline))
	s.EndWait()
	return s, key, old
}

// failReadsIn is [swarm.FailReads] for one part of every file.
func failReadsIn(from, to int64) func(*rig.Swarm, ...*rig.Node) *atomic.Bool {
	return func(_ *rig.Swarm, hosts ...*rig.Node) *atomic.Bool {
		readable := new(atomic.Bool)
		for _, h := range hosts {
			h.Memory.Files.SetBadSectors(func(at int64) bool { return from <= at && at < to && !readable.Load() })
		}
		return readable
	}
}

// returnWithBadTrash is [forgetInTrash], after which the hosts come back with a fault.
func returnWithBadTrash(t *testing.T, sealed bool, fault func(*rig.Swarm, ...*rig.Node) *atomic.Bool) (s rig.Stored, old []*rig.Node, shelf group.ShelfID, mended *atomic.Bool) {
	s, _, old = forgetInTrash(t, func(s rig.Stored, _ *identity.Self) {
		if shelf = s.ShelfOf(s.F, 0); sealed {
			rig.Stop(s.Keeper) // which has the group sealed
			s.Start(s.Keeper)
			for i, h := range s.Holders {
				s.AwaitSealed(h, s.ShelfOf(s.F, i))
			}
		}
	})
	for _, h := range old {
		h.Leaving = true // or their seats in the backup would bring the shelves back
		s.Start(h)
	}
	mended = fault(s.Swarm, old...)
	time.Sleep(time.Duration(s.Deadline))
	// If they alone had the lost catalog's last tally, the wait has rightly begun again, for hosts that stay away.
	account, err := api.AccountOf.Do(s.Context(), rpctest.Client(t, old[0].Self), s.Keeper.Peer(), api.AccountRequest{})
	if err == nil && !account.Complete && s.AnyStatus().AwaitsHosts {
		t.Log("the admin ends a second wait")
		s.EndWait()
	}
	return s, old, shelf, mended
}

func TestTrashThatCouldNotBeReadAtFirstIsComparedOnceItCan(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		sealed bool
		fault  func(*rig.Swarm, ...*rig.Node) *atomic.Bool
	}{
		"sealed and unreadable":    {true, (*rig.Swarm).RefuseTrash},
		"unsealed and unreadable":  {false, (*rig.Swarm).RefuseTrash},
		"unsealed and read-only":   {false, (*rig.Swarm).RefuseShelves},
		"sealed and disk errors":   {true, (*rig.Swarm).FailReads},
		"unsealed and disk errors": {false, (*rig.Swarm).FailReads},
		"sealed and bad slots":     {true, failReadsIn(shelf.SlotsAt, math.MaxInt64)},
		"unsealed and bad slots":   {false, failReadsIn(shelf.SlotsAt, math.MaxInt64)},
		"sealed and only a head":   {true, failReadsIn(2*slot.Align, math.MaxInt64)},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s, old, shelf, mended := returnWithBadTrash(t, c.sealed, c.fault)
			s.WantGet(client.Unavailable)
			s.WantTrashNeeded(old[0], shelf)
			s.AwaitWarning("cannot show shelves in their trash")
			mended.Store(true)
			time.Sleep(time.Duration(s.Deadline))
			s.AwaitFile(s.F)
			if status := s.AnyStatus(); rig.Warns(status, "cannot show") {
				t.Errorf("the warnings are %q", status.Warnings)
			}
		})
	}
}

// B711: a host left such a shelf out of its inventory, and so counted as heard.
func TestShelvesThatReturningHostsCannotOpenWithholdNotFound(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]error{"no permission": syscall.EACCES, "disk errors": syscall.EIO} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.Stored{Swarm: rig.NewSwarm(t)}
			restore := s.Backup(s.Keeper)
			s.F = s.Put(rig.OwnGroup)
			s.Holders = s.AwaitWhole(s.F)
			rig.Stop(s.Holders...)
			rig.Stop(s.Keeper)
			restore()
			s.Keeper.Restored = true
			s.Start(s.Keeper)
			time.Sleep(time.Duration(s.Deadline))
			s.EndWait()
			var readable atomic.Bool
			for _, h := range s.Holders[:s.Code.K] {
				s.Start(h)
				h.Memory.Files.SetHook(func(op disktest.Op) error {
					if op == disktest.Read && !readable.Load() {
						return fault
					}
					return nil
				})
			}
			time.Sleep(time.Duration(s.Deadline))
			s.WantGet(client.Unavailable)
			s.AwaitWarning("cannot show shelves")
			readable.Store(true)
			time.Sleep(time.Duration(s.Deadline))
			s.AwaitFile(s.F)
			if status := s.AnyStatus(); rig.Warns(status, "cannot show") {
				t.Errorf("the warnings are %q", status.Warnings)
			}
		})
	}
}

// Such trash fails the whole inventory, which must still be put on record.
func TestUnreadTrashOfAnUnknownGroupWithholdsNotFound(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.Stored{Swarm: rig.NewSwarm(t)}
		restore := s.Backup(s.Keeper)
		s.F = s.Put(rig.OwnGroup)
		s.Holders = s.AwaitWhole(s.F)
		old, _ := s.LeaveOnlyTrash()
		rig.Stop(s.Keeper)
		restore()
		s.Keeper.Restored = true
		s.Start(s.Keeper)
		time.Sleep(time.Duration(s.Deadline))
		s.EndWait()
		for _, h := range old {
			s.Start(h)
		}
		readable := s.RefuseTrash(old...)
		time.Sleep(time.Duration(s.Deadline))
		s.WantGet(client.Unavailable)
		s.AwaitWarning("cannot show shelves in their trash")
		readable.Store(true)
		time.Sleep(time.Duration(s.Deadline))
		s.AwaitFile(s.F)
		if status := s.AnyStatus(); rig.Warns(status, "cannot show") {
			t.Errorf("the warnings are %q", status.Warnings)
		}
	})
}

func TestUnreadTrashOutlastsARestartAndTheAdminsWord(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, old, shelf, mended := returnWithBadTrash(t, true, (*rig.Swarm).RefuseTrash)
		rig.Stop(s.Keeper)
		s.Start(s.Keeper)
		time.Sleep(time.Duration(s.Deadline))
		s.WantGet(client.Unavailable)
		s.EndWait()
		time.Sleep(s.Deadline.Grace())
		s.WantGet(client.Unavailable)
		s.AwaitWarning("cannot show shelves in their trash")
		s.WantTrashNeeded(old[0], shelf)
		mended.Store(true)
		time.Sleep(time.Duration(s.Deadline))
		s.AwaitFile(s.F)
	})
}

// Repair reads the listed file from the trash and moves the seats before the hosts have shown their shelves.
func TestUnsealedTrashComesBackThoughItsSeatsHaveMovedFirst(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, _, old := forgetInTrash(t, func(rig.Stored, *identity.Self) {})
		var willing atomic.Bool
		for _, h := range old {
			h.Leaving = true
			s.Start(h)
			front := s.PutFrontOn(h)
			api.Inventory.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, req api.InventoryRequest) ([]api.Holding, error) {
				if !willing.Load() {
					return nil, rpc.Errorf(rpc.Busy, "not yet")
				}
				return api.Inventory.Do(ctx, front.Client, front.Real, req)
			})
		}
		time.Sleep(time.Duration(s.Deadline))
		willing.Store(true)
		time.Sleep(time.Duration(s.Deadline))
		s.AwaitFile(s.F)
	})
}

func TestAFileInUnsealedTrashUnderARevokedLabelIsFoundThoughABackupListsOthers(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, key, old := forgetInTrash(t, func(s rig.Stored, key *identity.Self) {
			for i, h := range s.Holders[:s.Code.K] {
				label, err := s.Describe(h, s.ShelfOf(s.F, i)).Label.Peek()
				s.Must(err)
				label.Mark = s.MarkOf(h)
				label.Mark.Revision++
				_, err = rig.AskAsKeeper(s.Swarm, api.OpenShelf, h, identity.Sign(key, label))
				s.Must(err)
			}
		})
		s.Revoke(key.ID())
		for _, h := range old {
			h.Leaving = true
			s.Start(h)
		}
		time.Sleep(time.Duration(s.Deadline))
		s.AwaitFile(s.F)
		s.AwaitWarning(s.F.Cid.String())
	})
}

func TestAFileThatARemovedKeySealedIsReadFromTrashThatDoesNotComeBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		key, shelf := s.Network.Keeper(), s.ShelfOf(s.F, 0)
		s.SignAgain(key)
		s.Steal(key, shelf.Group)
		s.RemoveKey(key)
		s.RefuseShelves(s.Holders...)
		s.LoseCatalogWithout()
		s.AwaitFile(s.F)
	})
}

func TestTrashOfAGroupThatABackupHasEmptyIsAskedForUntilItComesBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.Stored{Swarm: rig.NewSwarm(t)}
		f, offer := s.Offer(s.NewFile(1000).Data)
		restore := s.Backup(s.Keeper)
		s.Upload(f, offer.Ticket, offer.Hosts, 0, 1, 2, 3)
		if reply, err := api.Commit.Do(t.Context(), rpctest.Client(t, s.Operator), s.Keeper.Peer(), offer.ID); err != nil || !reply.Stored {
			t.Fatalf("commit: %+v, %v", reply, err)
		}
		s.F, s.Holders = f, s.AwaitWhole(f)
		shelf := s.ShelfOf(f, 0)
		rig.Stop(s.Keeper)
		s.Steal(s.Network.Keeper(), shelf.Group)
		willing := s.RefuseShelves(s.Holders...)
		restore()
		s.Keeper.Restored = true
		s.Start(s.Keeper)
		time.Sleep(time.Duration(s.Deadline))
		s.EndWait()
		time.Sleep(s.Deadline.Grace())
		s.WantGet(client.Unavailable)

		willing.Store(true)
		s.AwaitWhole(f)
	})
}

func TestTrashOfALostGroupThatCannotBeDescribedIsNeededForEver(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		shelf := s.ShelfOf(s.F, 0)
		rig.Stop(s.Keeper)
		s.Steal(s.Network.Keeper(), shelf.Group)
		rig.Stop(s.Holders[1:]...)
		front := s.PutFrontOn(s.Holders[0])
		api.DescribeTrashed.Handle(front.Server, func(context.Context, rpc.Caller, group.ShelfID) (api.Description, error) {
			return api.Description{}, rpc.Errorf(rpc.NotFound, "the shelf's head is damaged")
		})
		s.AddHosts(s.Code.N)
		s.LoseCatalogWithout()
		_, err := s.Client.Put(t.Context(), bytes.NewReader(s.F.Data), int64(len(s.F.Data)))
		s.Must(err)
		time.Sleep(time.Duration(s.Deadline))
		a, err := api.AccountOf.Do(t.Context(), rpctest.Client(t, s.Holders[0].Self), s.Keeper.Peer(), api.AccountRequest{Trashed: []group.ShelfID{shelf}})
		if s.Must(err); a.Needed > 0 {
			err = rpc.Errorf(rpc.Conflict, "the shelf is needed, though its only file has been stored again")
		}
		knownbug.Shows(t, "B381", err)
	})
}

func TestAnEmptyShelfUnderARevokedLabelLetsAnInvitedHostLeave(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StoreIn(rig.NewClosedSwarm(t))
		s.Must(s.LeaveWithRevokedLabel())
	})
}

func TestAnEmptyShelfUnderARevokedLabelLetsAGuestLeave(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.Must(s.LeaveWithRevokedLabel())
	})
}

func TestAShelfThatCannotNameItsFilesDoesNotPassForEmpty(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(*api.Description, *identity.Self){
		"a failing disk": func(d *api.Description, _ *identity.Self) { d.Seal, d.Unreadable = nil, true },
		"a damaged list": func(d *api.Description, key *identity.Self) {
			d.Seal = new(identity.Sign(key, group.Seal{Contents: d.Places.Contents()}))
		},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewStored(t)
			h, shelf := s.Holders[0], s.ShelfOf(s.F, 0)
			s.RevokeWhileAway()
			front := s.PutFrontOn(h)
			api.Describe.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, id group.ShelfID) (api.Description, error) {
				d, err := api.Describe.Do(ctx, front.Client, front.Real, id)
				damage(&d, h.Self)
				d.Places = nil
				return d, err
			})
			time.Sleep(2 * time.Duration(s.Deadline))
			a, err := api.AccountOf.Do(t.Context(), rpctest.Client(t, h.Self), s.Keeper.Peer(), api.AccountRequest{Shelves: []group.ShelfID{shelf}})
			if s.Must(err); a.Superseded > 0 {
				t.Error("its host may switch off")
			}
		})
	}
}

func TestAShelfOfALostGroupUnderARevokedLabelIsSupersededOnceItsFilesAreStoredAgain(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.Stored{Swarm: rig.NewSwarm(t)}
		files := []rig.File{s.Put(1000), s.Put(1000)}
		s.F, s.Holders = files[0], s.AwaitWhole(files[0])
		shelf := s.ShelfOf(s.F, 0)
		if other := s.ShelfOf(files[1], 0); other != shelf {
			t.Fatalf("the files are on the shelves %v and %v", shelf, other)
		}
		rig.Stop(s.Keeper) // which has the group sealed
		s.Start(s.Keeper)
		s.AwaitTallies(int64(s.Code.N))
		s.Revoke(s.AwayFromRemoval(s.Holders, false))
		for _, h := range s.Holders {
			h.Leaving = true
			s.Start(h)
		}
		s.AddHosts(s.Code.N)
		s.AwaitWarning("in no packing list")
		asHost := rpctest.Client(t, s.Holders[0].Self)
		wantSuperseded := func(want int) {
			t.Helper()
			time.Sleep(s.Deadline.Grace())
			a, err := api.AccountOf.Do(t.Context(), asHost, s.Keeper.Peer(), api.AccountRequest{Shelves: []group.ShelfID{shelf}})
			if err != nil || !a.Complete || a.Seats+a.Needed > 0 || a.Superseded != want {
				t.Fatalf("want %d superseded, and the account is %+v, %v", want, a, err)
			}
		}
		for _, f := range files {
			wantSuperseded(0)
			_, err := s.Client.Put(t.Context(), bytes.NewReader(f.Data), int64(len(f.Data)))
			s.Must(err)
		}
		wantSuperseded(1)

		rig.Stop(s.AwaitWhole(s.F, s.Holders...)[1:]...)
		wantSuperseded(0)
	})
}

func TestAFileThatDiskErrorsHideOnItsSeatsIsNotStruckOut(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.Stored{Swarm: rig.NewSwarm(t)}
		s.F = s.Put(rig.OwnGroup)
		s.Holders, _, _ = s.AwaitIndexed(s.F)
		s.FailReads(s.Holders...)
		time.Sleep(time.Duration(s.Deadline))
		plan, err := s.ListAbsent()
		if s.Must(err); len(plan.Items) > 0 {
			t.Error("a file whose slots are all intact is found absent")
		}
	})
}

func TestTrashWithAnUnreadableListIsNotBroughtBackForEver(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		var orders atomic.Int32
		s, _, _, _ := returnWithBadTrash(t, true, func(s *rig.Swarm, hosts ...*rig.Node) *atomic.Bool {
			front := s.PutFrontOn(hosts[0])
			api.OpenShelf.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, label identity.Signed[group.Label]) (rpc.None, error) {
				orders.Add(1)
				return api.OpenShelf.Do(ctx, front.Client, front.Real, label)
			})
			return failReadsIn(2*slot.Align, shelf.SlotsAt)(s, hosts[0])
		})
		time.Sleep(2 * time.Duration(s.Deadline))
		s.AwaitFile(s.F)
		orders.Store(0)
		time.Sleep(3 * time.Duration(s.Deadline))
		if n := orders.Load(); n > 1 {
			t.Errorf("the shelf was ordered back %d more times", n)
		}
	})
}

// B781: such a shelf has its seat and the backup's list, and seemed to keep nothing else.
func TestSeatedShelvesThatCannotCountTheirSlotsWithholdNotFound(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.Stored{Swarm: rig.NewSwarm(t)}
		s.Put(1000)
		restore := s.Backup(s.Keeper)
		s.F = s.Put(1000)
		s.Holders = s.AwaitWhole(s.F)
		rig.Stop(s.Holders...)
		rig.Stop(s.Keeper)
		restore()
		s.Keeper.Restored = true
		s.Start(s.Keeper)
		time.Sleep(time.Duration(s.Deadline))
		s.EndWait()
		old := s.Holders[:s.Code.K]
		for _, h := range old {
			s.Start(h)
		}
		readable := failReadsIn(2*slot.Align, math.MaxInt64)(s.Swarm, old...)
		time.Sleep(2 * time.Duration(s.Deadline))
		s.WantGet(client.Unavailable)
		readable.Store(true)
		time.Sleep(time.Duration(s.Deadline))
		s.AwaitFile(s.F)
	})
}
