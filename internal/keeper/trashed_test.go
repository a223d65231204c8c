package keeper_test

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
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// These tests are of files that the catalog does not list, and whose last slots are in the trash.

// leaveOnlyTrash has the first k holders hand their shelves over. It then stops them and all the file's holders.
func (s stored) leaveOnlyTrash() (old, holders []*node) {
	s.addHosts(s.code.N)
	old = s.holders[:s.code.K]
	for i, h := range old {
		s.awaitSealed(h, s.shelfOf(s.f, i))
	}
	holders = s.handOver(old...)
	stop(holders...)
	stop(old...)
	return old, holders
}

// wantTrashNeeded asks in the host's name, as its owner's command does, and as the host does before it frees the shelf.
func (s *swarm) wantTrashNeeded(h *node, shelf group.ShelfID) {
	s.Helper()
	s.await("the catalog to be complete", func() bool {
		account, err := api.AccountOf.Do(s.Context(), rpctest.Client(s.T, h.self), s.keeper.peer(), api.AccountRequest{Trashed: []group.ShelfID{shelf}})
		if err == nil && account.Complete && account.Needed != 1 {
			s.Errorf("the host's account is %+v", account)
		}
		return err == nil && account.Complete
	})
	if need := s.needOfTrash(h, shelf); need != api.Needed {
		s.Errorf("the host is told that its shelf has need %d, and so may free it", need)
	}
}

func (s *swarm) needOfTrash(h *node, shelf group.ShelfID) api.Need {
	s.Helper()
	needs, err := api.AskNeeded.Do(s.Context(), rpctest.Client(s.T, h.self), s.keeper.peer(), []group.ShelfID{shelf})
	s.must(err)
	return needs[0]
}

func TestAFileInTheTrashIsListedThoughABackupHasItsGroupEmpty(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := stored{swarm: newSwarm(t)}
		f, offer := s.offer(s.newFile(ownGroup).data)
		restore := s.backup(s.keeper)
		s.upload(f, offer.Ticket, offer.Hosts, 0, 1, 2, 3)
		if reply, err := api.Commit.Do(t.Context(), rpctest.Client(t, s.operator), s.keeper.peer(), offer.ID); err != nil || !reply.Stored {
			t.Fatalf("commit: %+v, %v", reply, err)
		}
		s.f, s.holders = f, s.awaitWhole(f)
		shelf := s.shelfOf(f, 0)
		old, holders := s.leaveOnlyTrash()
		s.keeper.stop()
		restore()
		s.start(s.keeper)
		time.Sleep(time.Duration(s.deadline))
		s.endWait()
		s.wantTrashNeeded(old[0], shelf)

		for _, h := range old {
			s.start(h)
		}
		s.awaitWhole(f, holders...)
	})
}

// The first host that returns has too little for the file to be listed, and must keep it until the second has.
func TestAFileThatWasStruckOutIsListedAgainFromTheTrash(t *testing.T) {
	t.Parallel()
	for name, revoked := range map[string]bool{"the catalog was lost": false, "the second host was revoked": true} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newStored(t)
			shelf := s.shelfOf(s.f, 0)
			old, holders := s.leaveOnlyTrash()
			dead := holders
			if revoked {
				dead = append(slices.Clone(holders), old[1])
			} else {
				s.start(old[0])
				s.loseCatalogWithout()
			}
			for _, h := range dead {
				s.revoke(h.self.ID())
			}
			time.Sleep(s.deadline.Grace())
			s.endWait()
			s.strikeAbsent(1)

			s.ageTrash(old[0])
			s.wantTrashNeeded(old[0], shelf) // as if the keeper could not call it back
			s.start(old[0])
			if len(s.filesOn(old[0], ".trash")) > 0 { // or the lost catalog drew this host for the seat, which brought its shelf back
				s.wantTrashNeeded(old[0], shelf) // before its inventory
			}
			s.awaitWarning(s.f.cid.String())
			time.Sleep(time.Duration(s.deadline))
			s.wantTrashNeeded(old[0], shelf)
			s.start(old[1])
			time.Sleep(time.Duration(s.deadline))
			if !s.anyStatus().Complete { // That host had a later mark than any other, which begins the wait again. All trash is needed meanwhile.
				t.Log("the keepers wait again")
				if need := s.needOfTrash(old[0], shelf); need != api.Needed {
					t.Errorf("meanwhile the old shelf has need %d", need)
				}
				s.endWait()
				time.Sleep(s.deadline.Grace())
			}
			want := api.Unneeded
			if s.awaitWhole(s.f, dead...)[0] == old[0] { // It was drawn for its old seat.
				want = api.Needed
			}
			if need := s.needOfTrash(old[0], shelf); need != want {
				t.Errorf("the file is whole again, and the old shelf has need %d, want %d", need, want)
			}
		})
	}
}

// Its shelves have no list, so they must come out of the trash to be proved.
func TestAnOpenGroupIsRecoveredFromTheTrashOfHostsThatAreLeaving(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := stored{swarm: newSwarm(t)}
		s.addHosts(1)
		s.f = s.put(1000)
		s.holders = s.awaitWhole(s.f)
		shelf := s.shelfOf(s.f, 0)
		stop(s.keeper)
		s.steal(s.network.Keeper(), shelf.Group)
		stop(s.holders...)
		for _, h := range s.holders {
			h.leaving = true
			s.start(h)
		}
		s.loseCatalog()
		s.awaitWhole(s.f, s.holders...)
	})
}

// refuseShelves has hosts refuse labels until they are willing, as one does whose disk is read-only.
func (s *swarm) refuseShelves(hosts ...*node) (willing *atomic.Bool) {
	willing = new(atomic.Bool)
	for _, h := range hosts {
		front := s.putFrontOn(h)
		api.OpenShelf.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, label identity.Signed[group.Label]) (rpc.None, error) {
			if !willing.Load() {
				return rpc.None{}, rpc.Errorf(rpc.Busy, "this host is leaving")
			}
			return api.OpenShelf.Do(ctx, front.client, front.real, label)
		})
	}
	return willing
}

func TestTrashOfALostGroupIsNeededUntilItsHostBringsItBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := stored{swarm: newSwarm(t)}
		s.f = s.put(1000)
		s.holders = s.awaitWhole(s.f)
		shelf := s.shelfOf(s.f, 0)
		stop(s.keeper)
		s.steal(s.network.Keeper(), shelf.Group)
		willing := s.refuseShelves(s.holders...)
		s.loseCatalog()
		time.Sleep(time.Duration(s.deadline))
		s.wantTrashNeeded(s.holders[0], shelf)

		willing.Store(true)
		s.awaitWhole(s.f)
	})
}

func TestAFileInTheTrashThatOnlyARevokedKeySignedForIsReadAndWarnedOf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		key, shelf := s.network.Keeper(), s.shelfOf(s.f, 0)
		s.signAgain(key)
		s.steal(key, shelf.Group)
		stop(s.holders...)
		s.removeKey(key, s.holders...)
		s.loseCatalogWithout()
		s.revoke(key.ID())
		for _, h := range s.holders {
			s.start(h)
		}
		s.awaitWarning(s.f.cid.String())
		s.awaitFile(s.f)
	})
}

func TestAFileInTheTrashIsFoundThoughABackupListsOnlyOthersOfItsGroup(t *testing.T) {
	t.Parallel()
	for _, signer := range []string{"nobody", "a removed key", "a revoked key"} {
		simtest.RunNamed(t, "sealed by "+signer, func(t *testing.T) {
			s := stored{swarm: newSwarm(t)}
			first, key := s.put(1000), s.network.Keeper()
			restore := s.backup(s.keeper)
			s.f = s.put(1000)
			s.holders = s.awaitWhole(s.f)
			if s.shelfOf(first, 0) != s.shelfOf(s.f, 0) {
				t.Fatal("the files are in different groups")
			}
			s.addHosts(2 * s.code.N)
			if signer != "nobody" {
				stop(s.keeper) // which has the group sealed
				s.start(s.keeper)
				s.signAgain(key)
				s.start(s.keeper)
			}
			old := s.holders[:s.code.K]
			holders := s.handOver(old...)
			off := slices.DeleteFunc(s.hostsBut(old...), func(h *node) bool { return len(s.filesOn(h, ".shelf"))+len(s.filesOn(h, ".trash")) == 0 })
			off = append(off, old...)
			stop(off...)
			stop(s.keeper)
			s.removeKey(key, off...)
			restore()
			s.start(s.keeper)
			time.Sleep(time.Duration(s.deadline))
			if s.endWait(); signer == "a revoked key" {
				s.revoke(key.ID())
			}

			for _, h := range old {
				s.start(h)
			}
			time.Sleep(time.Duration(s.deadline))
			if s.awaitFile(s.f); signer == "a revoked key" {
				s.awaitWarning(s.f.cid.String())
			} else {
				s.awaitWhole(s.f, holders...)
			}
		})
	}
}

// forgetInTrash leaves the keeper running on a backup that lists only the first of two files in a group. The last slots
// of the second are in the trash of the hosts that it returns, which are off. Prepare is called before they hand them over.
func forgetInTrash(t *testing.T, prepare func(s stored, key *identity.Self)) (s stored, key *identity.Self, old []*node) {
	s.swarm = newSwarm(t)
	first, key := s.put(1000), s.network.Keeper()
	restore := s.backup(s.keeper)
	s.f = s.put(1000)
	s.holders = s.awaitWhole(s.f)
	if s.shelfOf(first, 0) != s.shelfOf(s.f, 0) {
		t.Fatal("the files are in different groups")
	}
	s.addHosts(2 * s.code.N)
	prepare(s, key)
	old = s.holders[:s.code.K]
	s.handOver(old...)
	off := slices.DeleteFunc(s.hostsBut(), func(h *node) bool { return len(s.filesOn(h, ".shelf"))+len(s.filesOn(h, ".trash")) == 0 })
	stop(off...)
	stop(s.keeper)
	s.removeKey(key, off...)
	restore()
	s.start(s.keeper)
	time.Sleep(time.Duration(s.deadline))
	s.endWait()
	return s, key, old
}

// refuseTrash has hosts refuse to describe their trash until it is readable.
func (s *swarm) refuseTrash(hosts ...*node) (readable *atomic.Bool) {
	readable = new(atomic.Bool)
	for _, h := range hosts {
		front := s.putFrontOn(h)
		api.DescribeTrashed.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, id group.ShelfID) (api.Description, error) {
			if !readable.Load() {
				return api.Description{}, rpc.Errorf(rpc.Unavailable, "permission denied")
			}
			return api.DescribeTrashed.Do(ctx, front.client, front.real, id)
		})
	}
	return readable
}

// failReads has every read of some hosts' disks fail until they are readable.
func (s *swarm) failReads(hosts ...*node) (readable *atomic.Bool) {
	readable = new(atomic.Bool)
	for _, h := range hosts {
		h.memory.files.SetHook(func(op disktest.Op) error {
			if op == disktest.Read && !readable.Load() {
				return syscall.EIO
			}
			return nil
		})
	}
	return readable
}

// failReadsIn is [swarm.failReads] for one part of every file.
func failReadsIn(from, to int64) func(*swarm, ...*node) *atomic.Bool {
	return func(_ *swarm, hosts ...*node) *atomic.Bool {
		readable := new(atomic.Bool)
		for _, h := range hosts {
			h.memory.files.SetBadSectors(func(at int64) bool { return from <= at && at < to && !readable.Load() })
		}
		return readable
	}
}

// returnWithBadTrash is [forgetInTrash], after which the hosts come back with a fault.
func returnWithBadTrash(t *testing.T, sealed bool, fault func(*swarm, ...*node) *atomic.Bool) (s stored, old []*node, shelf group.ShelfID, mended *atomic.Bool) {
	s, _, old = forgetInTrash(t, func(s stored, _ *identity.Self) {
		if shelf = s.shelfOf(s.f, 0); sealed {
			stop(s.keeper) // which has the group sealed
			s.start(s.keeper)
			for i, h := range s.holders {
				s.awaitSealed(h, s.shelfOf(s.f, i))
			}
		}
	})
	for _, h := range old {
		h.leaving = true // or their seats in the backup would bring the shelves back
		s.start(h)
	}
	mended = fault(s.swarm, old...)
	time.Sleep(time.Duration(s.deadline))
	// If they alone had the lost catalog's last tally, the wait has rightly begun again, for hosts that stay away.
	account, err := api.AccountOf.Do(s.Context(), rpctest.Client(t, old[0].self), s.keeper.peer(), api.AccountRequest{})
	if err == nil && !account.Complete && s.anyStatus().AwaitsHosts {
		t.Log("the admin ends a second wait")
		s.endWait()
	}
	return s, old, shelf, mended
}

func (s stored) wantGet(code client.Code) {
	s.Helper()
	if err := s.client.Get(s.Context(), s.f.cid, new(bytes.Buffer)); client.CodeOf(err) != code {
		s.Errorf("get: %v, want %v", err, code)
	}
}

func TestTrashThatCouldNotBeReadAtFirstIsComparedOnceItCan(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		sealed bool
		fault  func(*swarm, ...*node) *atomic.Bool
	}{
		"sealed and unreadable":    {true, (*swarm).refuseTrash},
		"unsealed and unreadable":  {false, (*swarm).refuseTrash},
		"unsealed and read-only":   {false, (*swarm).refuseShelves},
		"sealed and disk errors":   {true, (*swarm).failReads},
		"unsealed and disk errors": {false, (*swarm).failReads},
		"sealed and bad slots":     {true, failReadsIn(shelf.SlotsAt, math.MaxInt64)},
		"unsealed and bad slots":   {false, failReadsIn(shelf.SlotsAt, math.MaxInt64)},
		"sealed and only a head":   {true, failReadsIn(2*slot.Align, math.MaxInt64)},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s, old, shelf, mended := returnWithBadTrash(t, c.sealed, c.fault)
			s.wantGet(client.Unavailable)
			s.wantTrashNeeded(old[0], shelf)
			s.awaitWarning("cannot show shelves in their trash")
			mended.Store(true)
			time.Sleep(time.Duration(s.deadline))
			s.awaitFile(s.f)
			if status := s.anyStatus(); warns(status, "cannot show") {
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
			s := stored{swarm: newSwarm(t)}
			restore := s.backup(s.keeper)
			s.f = s.put(ownGroup)
			s.holders = s.awaitWhole(s.f)
			stop(s.holders...)
			stop(s.keeper)
			restore()
			s.keeper.restored = true
			s.start(s.keeper)
			time.Sleep(time.Duration(s.deadline))
			s.endWait()
			var readable atomic.Bool
			for _, h := range s.holders[:s.code.K] {
				s.start(h)
				h.memory.files.SetHook(func(op disktest.Op) error {
					if op == disktest.Read && !readable.Load() {
						return fault
					}
					return nil
				})
			}
			time.Sleep(time.Duration(s.deadline))
			s.wantGet(client.Unavailable)
			s.awaitWarning("cannot show shelves")
			readable.Store(true)
			time.Sleep(time.Duration(s.deadline))
			s.awaitFile(s.f)
			if status := s.anyStatus(); warns(status, "cannot show") {
				t.Errorf("the warnings are %q", status.Warnings)
			}
		})
	}
}

// Such trash fails the whole inventory, which must still be put on record.
func TestUnreadTrashOfAnUnknownGroupWithholdsNotFound(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := stored{swarm: newSwarm(t)}
		restore := s.backup(s.keeper)
		s.f = s.put(ownGroup)
		s.holders = s.awaitWhole(s.f)
		old, _ := s.leaveOnlyTrash()
		stop(s.keeper)
		restore()
		s.keeper.restored = true
		s.start(s.keeper)
		time.Sleep(time.Duration(s.deadline))
		s.endWait()
		for _, h := range old {
			s.start(h)
		}
		readable := s.refuseTrash(old...)
		time.Sleep(time.Duration(s.deadline))
		s.wantGet(client.Unavailable)
		s.awaitWarning("cannot show shelves in their trash")
		readable.Store(true)
		time.Sleep(time.Duration(s.deadline))
		s.awaitFile(s.f)
		if status := s.anyStatus(); warns(status, "cannot show") {
			t.Errorf("the warnings are %q", status.Warnings)
		}
	})
}

func TestUnreadTrashOutlastsARestartAndTheAdminsWord(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, old, shelf, mended := returnWithBadTrash(t, true, (*swarm).refuseTrash)
		stop(s.keeper)
		s.start(s.keeper)
		time.Sleep(time.Duration(s.deadline))
		s.wantGet(client.Unavailable)
		s.endWait()
		time.Sleep(s.deadline.Grace())
		s.wantGet(client.Unavailable)
		s.awaitWarning("cannot show shelves in their trash")
		s.wantTrashNeeded(old[0], shelf)
		mended.Store(true)
		time.Sleep(time.Duration(s.deadline))
		s.awaitFile(s.f)
	})
}

// Repair reads the listed file from the trash and moves the seats before the hosts have shown their shelves.
func TestUnsealedTrashComesBackThoughItsSeatsHaveMovedFirst(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, _, old := forgetInTrash(t, func(stored, *identity.Self) {})
		var willing atomic.Bool
		for _, h := range old {
			h.leaving = true
			s.start(h)
			front := s.putFrontOn(h)
			api.Inventory.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, req api.InventoryRequest) ([]api.Holding, error) {
				if !willing.Load() {
					return nil, rpc.Errorf(rpc.Busy, "not yet")
				}
				return api.Inventory.Do(ctx, front.client, front.real, req)
			})
		}
		time.Sleep(time.Duration(s.deadline))
		willing.Store(true)
		time.Sleep(time.Duration(s.deadline))
		s.awaitFile(s.f)
	})
}

func TestAFileInUnsealedTrashUnderARevokedLabelIsFoundThoughABackupListsOthers(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, key, old := forgetInTrash(t, func(s stored, key *identity.Self) {
			for i, h := range s.holders[:s.code.K] {
				label, err := s.describe(h, s.shelfOf(s.f, i)).Label.Peek()
				s.must(err)
				label.Mark = s.markOf(h)
				label.Mark.Revision++
				_, err = askAsKeeper(s.swarm, api.OpenShelf, h, identity.Sign(key, label))
				s.must(err)
			}
		})
		s.revoke(key.ID())
		for _, h := range old {
			h.leaving = true
			s.start(h)
		}
		time.Sleep(time.Duration(s.deadline))
		s.awaitFile(s.f)
		s.awaitWarning(s.f.cid.String())
	})
}

func TestAFileThatARemovedKeySealedIsReadFromTrashThatDoesNotComeBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		key, shelf := s.network.Keeper(), s.shelfOf(s.f, 0)
		s.signAgain(key)
		s.steal(key, shelf.Group)
		s.removeKey(key)
		s.refuseShelves(s.holders...)
		s.loseCatalogWithout()
		s.awaitFile(s.f)
	})
}

func TestTrashOfAGroupThatABackupHasEmptyIsAskedForUntilItComesBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := stored{swarm: newSwarm(t)}
		f, offer := s.offer(s.newFile(1000).data)
		restore := s.backup(s.keeper)
		s.upload(f, offer.Ticket, offer.Hosts, 0, 1, 2, 3)
		if reply, err := api.Commit.Do(t.Context(), rpctest.Client(t, s.operator), s.keeper.peer(), offer.ID); err != nil || !reply.Stored {
			t.Fatalf("commit: %+v, %v", reply, err)
		}
		s.f, s.holders = f, s.awaitWhole(f)
		shelf := s.shelfOf(f, 0)
		stop(s.keeper)
		s.steal(s.network.Keeper(), shelf.Group)
		willing := s.refuseShelves(s.holders...)
		restore()
		s.keeper.restored = true
		s.start(s.keeper)
		time.Sleep(time.Duration(s.deadline))
		s.endWait()
		time.Sleep(s.deadline.Grace())
		s.wantGet(client.Unavailable)

		willing.Store(true)
		s.awaitWhole(f)
	})
}

func TestTrashOfALostGroupThatCannotBeDescribedIsNeededForEver(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		shelf := s.shelfOf(s.f, 0)
		stop(s.keeper)
		s.steal(s.network.Keeper(), shelf.Group)
		stop(s.holders[1:]...)
		front := s.putFrontOn(s.holders[0])
		api.DescribeTrashed.Handle(front.Server, func(context.Context, rpc.Caller, group.ShelfID) (api.Description, error) {
			return api.Description{}, rpc.Errorf(rpc.NotFound, "the shelf's head is damaged")
		})
		s.addHosts(s.code.N)
		s.loseCatalogWithout()
		_, err := s.client.Put(t.Context(), bytes.NewReader(s.f.data), int64(len(s.f.data)))
		s.must(err)
		time.Sleep(time.Duration(s.deadline))
		a, err := api.AccountOf.Do(t.Context(), rpctest.Client(t, s.holders[0].self), s.keeper.peer(), api.AccountRequest{Trashed: []group.ShelfID{shelf}})
		if s.must(err); a.Needed > 0 {
			err = rpc.Errorf(rpc.Conflict, "the shelf is needed, though its only file has been stored again")
		}
		knownbug.Shows(t, "B381", err)
	})
}

// leaveWithRevokedLabel returns an error if an empty shelf of an unknown group, under a revoked keeper's label, keeps its host from leaving.
func (s stored) leaveWithRevokedLabel() error {
	h, key, shelf := s.spare[0], s.network.Keeper(), group.ShelfID{Group: group.NewID()}
	_, err := askAsKeeper(s.swarm, api.OpenShelf, h, identity.Sign(key, group.Label{Mark: s.markOf(h), Shelf: shelf, Code: s.code, Host: h.self.ID()}))
	s.must(err)
	h.stop()
	s.removeKey(key, h)
	s.revoke(key.ID())
	h.leaving = true
	s.start(h)
	time.Sleep(time.Duration(s.deadline))
	a, err := api.AccountOf.Do(s.Context(), rpctest.Client(s.T, h.self), s.keeper.peer(), api.AccountRequest{Shelves: []group.ShelfID{shelf}})
	s.must(err)
	if _, gone := askAsKeeper(s.swarm, api.Describe, h, shelf); rpc.CodeOf(gone) != rpc.NotFound && a.Superseded == 0 {
		return rpc.Errorf(rpc.Conflict, "an empty shelf keeps its host from leaving")
	}
	return nil
}

func TestAnEmptyShelfUnderARevokedLabelLetsAnInvitedHostLeave(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := storeIn(newClosedSwarm(t))
		s.must(s.leaveWithRevokedLabel())
	})
}

func TestAnEmptyShelfUnderARevokedLabelLetsAGuestLeave(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.must(s.leaveWithRevokedLabel())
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
			s := newStored(t)
			h, shelf := s.holders[0], s.shelfOf(s.f, 0)
			s.revokeWhileAway()
			front := s.putFrontOn(h)
			api.Describe.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, id group.ShelfID) (api.Description, error) {
				d, err := api.Describe.Do(ctx, front.client, front.real, id)
				damage(&d, h.self)
				d.Places = nil
				return d, err
			})
			time.Sleep(2 * time.Duration(s.deadline))
			a, err := api.AccountOf.Do(t.Context(), rpctest.Client(t, h.self), s.keeper.peer(), api.AccountRequest{Shelves: []group.ShelfID{shelf}})
			if s.must(err); a.Superseded > 0 {
				t.Error("its host may switch off")
			}
		})
	}
}

func TestAShelfOfALostGroupUnderARevokedLabelIsSupersededOnceItsFilesAreStoredAgain(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := stored{swarm: newSwarm(t)}
		files := []file{s.put(1000), s.put(1000)}
		s.f, s.holders = files[0], s.awaitWhole(files[0])
		shelf := s.shelfOf(s.f, 0)
		if other := s.shelfOf(files[1], 0); other != shelf {
			t.Fatalf("the files are on the shelves %v and %v", shelf, other)
		}
		stop(s.keeper) // which has the group sealed
		s.start(s.keeper)
		s.awaitTallies(int64(s.code.N))
		s.revoke(s.awayFromRemoval(s.holders, false))
		for _, h := range s.holders {
			h.leaving = true
			s.start(h)
		}
		s.addHosts(s.code.N)
		s.awaitWarning("in no packing list")
		asHost := rpctest.Client(t, s.holders[0].self)
		wantSuperseded := func(want int) {
			t.Helper()
			time.Sleep(s.deadline.Grace())
			a, err := api.AccountOf.Do(t.Context(), asHost, s.keeper.peer(), api.AccountRequest{Shelves: []group.ShelfID{shelf}})
			if err != nil || !a.Complete || a.Seats+a.Needed > 0 || a.Superseded != want {
				t.Fatalf("want %d superseded, and the account is %+v, %v", want, a, err)
			}
		}
		for _, f := range files {
			wantSuperseded(0)
			_, err := s.client.Put(t.Context(), bytes.NewReader(f.data), int64(len(f.data)))
			s.must(err)
		}
		wantSuperseded(1)

		stop(s.awaitWhole(s.f, s.holders...)[1:]...)
		wantSuperseded(0)
	})
}

func TestAFileThatDiskErrorsHideOnItsSeatsIsNotStruckOut(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := stored{swarm: newSwarm(t)}
		s.f = s.put(ownGroup)
		s.holders, _, _ = s.awaitIndexed(s.f)
		s.failReads(s.holders...)
		time.Sleep(time.Duration(s.deadline))
		plan, err := s.listAbsent()
		if s.must(err); len(plan.Items) > 0 {
			t.Error("a file whose slots are all intact is found absent")
		}
	})
}

func TestTrashWithAnUnreadableListIsNotBroughtBackForEver(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		var orders atomic.Int32
		s, _, _, _ := returnWithBadTrash(t, true, func(s *swarm, hosts ...*node) *atomic.Bool {
			front := s.putFrontOn(hosts[0])
			api.OpenShelf.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, label identity.Signed[group.Label]) (rpc.None, error) {
				orders.Add(1)
				return api.OpenShelf.Do(ctx, front.client, front.real, label)
			})
			return failReadsIn(2*slot.Align, shelf.SlotsAt)(s, hosts[0])
		})
		time.Sleep(2 * time.Duration(s.deadline))
		s.awaitFile(s.f)
		orders.Store(0)
		time.Sleep(3 * time.Duration(s.deadline))
		if n := orders.Load(); n > 1 {
			t.Errorf("the shelf was ordered back %d more times", n)
		}
	})
}

// B781: such a shelf has its seat and the backup's list, and seemed to keep nothing else.
func TestSeatedShelvesThatCannotCountTheirSlotsWithholdNotFound(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := stored{swarm: newSwarm(t)}
		s.put(1000)
		restore := s.backup(s.keeper)
		s.f = s.put(1000)
		s.holders = s.awaitWhole(s.f)
		stop(s.holders...)
		stop(s.keeper)
		restore()
		s.keeper.restored = true
		s.start(s.keeper)
		time.Sleep(time.Duration(s.deadline))
		s.endWait()
		old := s.holders[:s.code.K]
		for _, h := range old {
			s.start(h)
		}
		readable := failReadsIn(2*slot.Align, math.MaxInt64)(s.swarm, old...)
		time.Sleep(2 * time.Duration(s.deadline))
		s.wantGet(client.Unavailable)
		readable.Store(true)
		time.Sleep(time.Duration(s.deadline))
		s.awaitFile(s.f)
	})
}
