package shelf

import (
	"errors"
	"slices"
	"syscall"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// badSectors is a disk that cannot read a range of any file, and can still say where
// its holes are, as a real one can.
type badSectors struct {
	disk.FS
	from, to int64
}

func (d *badSectors) Open(name string) (disk.File, error) {
	f, err := d.FS.Open(name)
	return badSectorsFile{f, d}, err
}

type badSectorsFile struct {
	disk.File
	disk *badSectors
}

func (f badSectorsFile) ReadAt(p []byte, at int64) (int, error) {
	if at < f.disk.to && at+int64(len(p)) > f.disk.from {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, at)
}

func TestASlotThatCannotBeReadStillNeedsASuccessor(t *testing.T) {
	sizes := []int64{5000, 300_000}
	body := newRig(t, disktest.New(), Options{}, sizes...).bodyAt(1) + 2*page
	for name, c := range map[string]struct {
		from, to int64
		logLost  bool
		goes     bool
	}{
		"nothing can be read":                 {0, maxOffset, false, false},
		"only the head can":                   {logAt, maxOffset, false, false},
		"the log is lost, and a cell cannot":  {body, body + page, true, false},
		"the log cannot, and the slots can":   {logAt, listsAt, false, true},
		"the slots cannot, and the log can":   {SlotsAt, maxOffset, false, true},
		"the head cannot, and the others can": {0, headSize, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			fsys := disktest.New()
			r := newRig(t, fsys, Options{}, sizes...).putAll()
			if c.logLost {
				r.want(nil, r.shelf.file.Punch(logAt, listsAt-logAt))
			}
			r = r.restart(&badSectors{fsys, c.from, c.to}, Options{})
			dropped, err := r.store.Drop(r.Label(1), func(kept group.List) error {
				if !slices.Equal(kept, r.List(0, 1)) {
					t.Errorf("the successor was asked for %d slots of 2", len(kept))
				}
				return nil
			})
			if dropped != c.goes || IsLoss(err) { // A keeper takes a loss to mean that the shelf has gone.
				t.Errorf("dropped: %v, want %v (%v)", dropped, c.goes, err)
			}
		})
	}
}

func (r *rig) failSync(fsys *disktest.FS) {
	r.t.Helper()
	fsys.SetHook(failing(disktest.Sync, syscall.EIO))
	r.want(disk.ErrUnsynced, r.shelf.Sync())
	fsys.SetHook(nil)
}

// A tool that copies a host's folder may turn the zeros at the end of a slot into a hole.
func TestTheCopyOfAShelfIsAsLongAsTheShelf(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 5000).putAll()
	last := SlotsAt + r.Slots[0].End() - page
	r.want(nil, errors.Join(r.shelf.file.Truncate(last), r.shelf.file.Truncate(last+page), r.shelf.file.Punch(logAt, listsAt-logAt)))
	r = r.restart(fsys, Options{})
	r.failSync(fsys)
	r.want(nil, r.store.Create(r.SignedLabel(2)))
	if _, err := r.open().shelf.file.ReadAt(make([]byte, page), last); err != nil {
		t.Errorf("the last page of the last slot: %v", err)
	}
}

func TestTheCopyOfAShelfIsKnownToHaveItsDamage(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 5000, 6000).putAll()
	r.want(nil, r.shelf.Seal(r.Seal(2, 0, 1)))
	r.rot(r.bodyAt(1))
	r.scrub()
	r.failSync(fsys)
	r.want(nil, r.store.Create(r.SignedLabel(3)))
	if got := r.store.DamageOn(r.ID); !slices.Equal(got, []int64{r.Slots[1].Offset}) {
		t.Errorf("damage is known at %v", got)
	}
}

// A power cut would bring back the old file, so no successor may vouch for the copy.
func TestACopyWhoseNameIsNotSyncedStaysDamaged(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 5000).putAll()
	r.failSync(fsys)
	fsys.SetHook(failing(disktest.SyncDir, syscall.EIO))
	r.want(disk.ErrUnsynced, r.store.Create(r.SignedLabel(2)))
	fsys.SetHook(nil)
	r.open().wantDamaged(true)
	r.want(disk.ErrUnsynced, r.shelf.Sync())
}

// The host would admit to a loss, and a keeper would count that against the shelf.
func TestAChallengeThatOutlastsTheCopyFindsNoLoss(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 5000).putAll()
	r.failSync(fsys)
	r.want(nil, r.store.Create(r.SignedLabel(2)))
	if _, err := r.shelf.Keep(0); IsLoss(err) {
		t.Error(err)
	}
}

func TestAShelfIsNotCopiedAtTheCostOfTheTrashOrItself(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 1200_000).putAll()
	r.another(1200_000).putAll().drop(1)
	r.failSync(fsys)
	used := fsys.Used()
	fsys.SetCapacity(used + 100_000)
	r.want(nil, r.store.Create(r.SignedLabel(2)))

	r.open().failSync(fsys)
	fsys.SetCapacity(3 * used)
	fsys.SetHook(func(op disktest.Op) error { // Something else fills the disk half way.
		if op == disktest.Write {
			fsys.SetCapacity(used + 100_000)
		}
		return nil
	})
	r.want(nil, r.store.Create(r.SignedLabel(3)))
	if r.open().wantSlots(0); fsys.Used() != used || r.store.Trashed() != 1 {
		t.Errorf("%d bytes are used, not %d, and %d shelves are in the trash", fsys.Used(), used, r.store.Trashed())
	}
}

func TestAShelfThatFillsMostOfItsDiskOutlastsAFailedSync(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 1200_000).putAll()
	r.failSync(fsys)
	fsys.SetCapacity(fsys.Used() * 3 / 2)
	r.want(nil, r.store.Create(r.SignedLabel(2)))
	r.open().wantDamaged(false)
	must(r.shelf.Keep(0))
	r.restart(fsys.Crash(nil), Options{}).wantSlots(0)
}

// An older copy of the log's page still has the place of an upload that was given up.
// Since then a proved slot has been put inside that place, and a crash has cut another
// upload short at its start.
func TestAnOldCopyOfTheLogCostsNoSlot(t *testing.T) {
	for name, order := range map[string]func(*rig){
		"a seal":    func(r *rig) { r.want(nil, r.shelf.Seal(r.Seal(2, 1))) },
		"an upload": func(r *rig) { _ = r.put(r.Slots[2]) },
		"a rebuild": func(r *rig) { _ = r.restore(r.Slots[2]) },
		"a purge":   func(r *rig) { _ = r.shelf.Purge(r.List(0), r.shelf.PurgeNonce(r.List(0))) },
		"a drop": func(r *rig) {
			_, _ = r.store.Drop(r.Label(1), func(kept group.List) error {
				if !kept.Has(r.Slots[1].Place) {
					r.t.Error("the successor was not asked for the slot")
				}
				return nil
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			fsys := disktest.New()
			r := newRig(t, fsys, Options{}, 300_000, 5000, 20_000)
			r.Slots[1].Offset, r.Slots[2].Offset = 16*page, 0
			r.want(slot.ErrDamaged, r.put(r.Slots[0].Spoiled()))
			r.want(nil, r.shelf.Sync())
			defer r.startPut(r.Slots[2])()
			r.want(nil, r.put(r.Slots[1]))

			newest := logCopyAt(0, 1)
			r = r.prove(1).restart(&badSectors{fsys.Crash(nil), newest, newest + page}, Options{})
			order(r)
			r.want(nil, verifySlot(r.shelf.file, r.ID, r.Slots[1].Place))
		})
	}
}

// With no upload at its start, the place that was given up looks like a damaged slot.
func TestARepairByAnOldCopyOfTheLogCostsNoSlot(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 300_000, 5000)
	r.Slots[1].Offset = 16 * page
	r.want(slot.ErrDamaged, r.put(r.Slots[0].Spoiled()))
	r.want(nil, r.shelf.Sync())
	r.want(nil, r.put(r.Slots[1]))

	newest := logCopyAt(0, 1)
	r = r.prove(1).restart(&badSectors{fsys, newest, newest + page}, Options{})
	r.want(ErrTaken, r.restore(r.Slots[0]))
	r.wantSlots(1)
}

// oldLog returns a shelf whose log, by an older copy, has the place of an upload that was
// given up (slot 0), and lacks that of a proved slot which overlaps it (slot 1).
func oldLog(t *testing.T, givenUp, proved int64, sizes ...int64) *rig {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, sizes...)
	r.Slots[0].Offset, r.Slots[1].Offset = givenUp, proved
	r.want(slot.ErrDamaged, r.put(r.Slots[0].Spoiled()))
	r.want(nil, r.shelf.Sync())
	r.want(nil, r.put(r.Slots[1]))
	newest := logCopyAt(0, 1)
	return r.prove(1).restart(&badSectors{fsys, newest, newest + page}, Options{})
}

// The place that was given up has no header in it: the proved slot begins before it.
func TestAnOldCopyOfTheLogCostsNoSlotThatReachesIntoItsPlace(t *testing.T) {
	for name, order := range map[string]func(*rig) error{
		"a repair": func(r *rig) error { return r.restore(r.Slots[0]) },
		"a purge":  func(r *rig) error { return r.shelf.Purge(r.List(0), r.shelf.PurgeNonce(r.List(0))) },
	} {
		t.Run(name, func(t *testing.T) {
			r := oldLog(t, 8*page, 0, 5000, 1200_000)
			err := order(r)
			r.wantSlots(1)
			r.want(ErrTaken, err)
		})
	}
}

// The place that was given up looks like a damaged slot, which the successor may well have.
func TestAnOldCopyOfTheLogHidesNoSlotFromADrop(t *testing.T) {
	r := oldLog(t, 0, 8*page, 1200_000, 5000)
	must(r.store.Drop(r.Label(1), func(kept group.List) error {
		if !slices.Contains(kept, r.Slots[1].Place) {
			t.Error("the successor was not asked for the slot")
		}
		return nil
	}))
}

// The place is empty when the log is consulted, and the disk is slow to read the header.
func TestASlotInsideAnUploadThatOvertakesItsChallengeIsNotProved(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 2<<20, 5000)
	outer, inner := r.Slots[0], r.Slots[1]
	inner.Offset = 32 * page
	image := must(disktest.New().Create("image"))
	r.want(nil, slot.Write(image, SlotsAt+inner.Offset, inner.Head, r.ID.Index, inner.Reader()))
	must(image.ReadAt(outer.Body[:SlotsAt+inner.End()-r.bodyAt(0)], r.bodyAt(0)))
	must(r.shelf.log())

	var finish func() error
	fsys.SetHook(func(disktest.Op) error {
		fsys.SetHook(nil)
		finish = r.startPut(outer)
		return nil
	})
	_, err := r.shelf.Keep(inner.Offset)
	r.want(nil, verifySlot(r.shelf.file, r.ID, inner.Place))
	r.want(slot.ErrDamaged, finish())
	r.wantKept()
	r.want(slot.ErrAbsent, err)
}

// An operator's file holds the header of a larger slot, which reaches over the next file.
// The log then loses both files, and an older copy may even have the forged slot's place.
func TestAForgedHeaderCostsNoSlotThatTheLogHasLost(t *testing.T) {
	repair := func(r *rig) error { return r.restore(r.Slots[0]) }
	for name, c := range map[string]struct {
		givenUp bool
		order   func(*rig) error
	}{
		"a repair of a place that was never logged": {false, repair},
		"a repair of a place that was given up":     {true, repair},
		"a purge of a place that was given up": {true, func(r *rig) error {
			return r.shelf.Purge(r.List(0), r.shelf.PurgeNonce(r.List(0)))
		}},
		"a drop, to a successor that lacks the next file": {true, func(r *rig) error {
			_, err := r.store.Drop(r.Label(1), func(kept group.List) error {
				if slices.Contains(kept, r.Slots[2].Place) {
					return ErrTaken
				}
				return nil
			})
			return err
		}},
	} {
		t.Run(name, func(t *testing.T) {
			fsys := disktest.New()
			r := newRig(t, fsys, Options{}, 4<<20, 2<<20, 5000)
			forged, outer, victim := &r.Slots[0], &r.Slots[1], &r.Slots[2]
			outer.Offset = 0
			forged.Offset, victim.Offset = 32*page, outer.End()
			if c.givenUp {
				r.want(slot.ErrDamaged, r.put(forged.Spoiled()))
				r.want(nil, r.shelf.Sync())
			}
			image := must(disktest.New().Create("image"))
			r.want(nil, slot.Write(image, SlotsAt+forged.Offset, forged.Head, r.ID.Index, forged.Reader()))
			upload := *outer
			upload.Body = make([]byte, len(outer.Body))
			must(image.ReadAt(upload.Body, r.bodyAt(1)))
			defer r.startPut(upload)()
			r.want(nil, r.put(*victim))

			newest := logCopyAt(0, 0)
			if c.givenUp {
				newest = logCopyAt(0, 1)
			}
			r = r.prove(2).restart(&badSectors{fsys.Crash(nil), newest, newest + page}, Options{})
			must(anySlots(r.shelf.file, r.ID).at(forged.Offset))
			err := c.order(r)
			r.want(nil, verifySlot(r.shelf.file, r.ID, victim.Place))
			r.want(ErrTaken, err)
		})
	}
}

// A second sync of the file would succeed, though the kernel has dropped its pages.
func TestTheTrashDoesNotForgetAFailedSync(t *testing.T) {
	for name, restart := range map[string]bool{"in one run": false, "over a restart": true} {
		t.Run(name, func(t *testing.T) {
			fsys := disktest.New()
			r := newRig(t, fsys, Options{}, 5000)
			r.want(nil, r.restore(r.Slots[0]))
			r.failSync(fsys)
			r.drop(1)
			if restart {
				r.store = must(Open(fsys, Options{}))
			}
			r.wantDamaged(false)
			must(r.store.Untrash())
			if _, err := r.open().shelf.Keep(0); err == nil || IsLoss(err) {
				t.Fatalf("a slot that may not be on the disk gives: %v", err)
			}
			r.wantDamaged(true)
			r.want(nil, r.store.Create(r.SignedLabel(2)))
			must(r.open().shelf.Keep(0))
		})
	}
}

// lyingCache is a disk after a failed sync. The system still shows the pages that it lost, until it forgets them.
type lyingCache struct {
	disk.FS
	lostFrom, lostTo int64
}

func (c lyingCache) Uncache(name string) {
	f := must(c.Open(name))
	defer f.Close()
	must(0, f.Punch(c.lostFrom, c.lostTo-c.lostFrom))
}

// The host is killed before it can record the failure, or the disk refuses that too.
func TestAFailedSyncThatWasNotRecordedLeavesNoSlotToProve(t *testing.T) {
	for name, dropped := range map[string]bool{"on a shelf": false, "back from the trash": true} {
		t.Run(name, func(t *testing.T) {
			fsys := disktest.New()
			r := newRig(t, fsys, Options{}, 1<<20)
			r.want(nil, r.restore(r.Slots[0]))
			if r.failSync(fsys); dropped {
				r.drop(1)
			}
			r.want(nil, fsys.Remove(unsyncedName(r.ID)))
			r.store = must(Open(lyingCache{fsys, r.bodyAt(0) + page, r.bodyAt(0) + 2*page}, Options{}))
			must(r.store.Untrash())
			r.want(slot.ErrDamaged, func() error { _, err := r.open().shelf.Keep(0); return err }())
		})
	}
}

func TestARebuiltSlotInTheTrashOutlastsAPowerCut(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 5000)
	r.want(nil, r.restore(r.Slots[0])) // The rebuild is given up before its seal, which would sync.
	r.drop(1)
	r.store = must(Open(fsys.Crash(nil), Options{}))
	must(r.store.Untrash())
	r.open().wantSlots(0)
}

func TestAShelfWhoseFailedSyncWasRecordedIsCopiedFromTheCache(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 1<<20)
	r.want(nil, r.restore(r.Slots[0]))
	r.failSync(fsys)
	r = r.restart(lyingCache{fsys, r.bodyAt(0) + page, r.bodyAt(0) + 2*page}, Options{})
	r.want(nil, r.store.Create(r.SignedLabel(2)))
	r.open().wantSlots(0)
}
