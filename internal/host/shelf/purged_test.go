package shelf

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// newPurged returns a shelf that lists the first of its three slots, and has had the others purged.
func newPurged(t *testing.T, fsys *disktest.FS, opts Options) *rig {
	r := newRig(t, fsys, opts, 5000, 300_000, 20_000).putAll().prove(0, 1, 2)
	r.want(nil, r.shelf.Seal(r.Seal(2, 0)))
	r.want(nil, r.shelf.Purge(r.List(1, 2), r.shelf.PurgeNonce(r.List(1, 2))))
	r.wantSlots(0)
	return r
}

func TestPurgedSlotsComeBackThroughPowerCuts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := disktest.New()
		r := newPurged(t, fsys, Options{})
		time.Sleep(6 * day)
		r.want(nil, r.store.EmptyTrash())
		fsys = fsys.Crash(nil)
		if r = r.restart(fsys, Options{}); r.store.Trashed() != 0 || len(r.store.InTrash()) != 0 {
			t.Error("purged slots pass for a shelf that was dropped")
		} else if restored := must(r.store.Untrash()); restored != 1 {
			t.Errorf("%d shelves got slots back", restored)
		}
		r = r.restart(fsys.Crash(nil), Options{})
		r.wantSlots(0, 1, 2)
		wantFiles(t, fsys, 1)
	})
}

func TestPurgedSlotsLeaveTheTrashAfterAWeekThoughNoKeeperReleasesThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := disktest.New()
		r := newPurged(t, fsys, Options{Needed: func(group.ShelfID) bool { return true }})
		wantFiles(t, fsys, 2)
		time.Sleep(7 * day)
		r.want(nil, r.store.EmptyTrash())
		wantFiles(t, fsys, 1)
	})
}

func TestAPurgedSlotWhosePlaceIsTakenStaysInTheTrash(t *testing.T) {
	fsys := disktest.New()
	r := newPurged(t, fsys, Options{})
	other := r.Slots[0]
	other.Offset = r.Slots[1].Offset
	r.want(nil, r.restore(other))
	must(r.store.Untrash())
	r.wantSlots(0, 2)
	r.want(nil, verifySlot(r.shelf.file, r.ID, other.Place))
	wantFiles(t, fsys, 2)
}

func TestAPurgeFreesNothingIfTheDiskHasNoRoomForTheCopy(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 5000, 300_000).putAll().prove(0, 1)
	r.want(nil, r.shelf.Seal(r.Seal(2, 0)))
	fsys.SetCapacity(fsys.Used() + 4*page)
	r.want(ErrFull, r.shelf.Purge(r.List(1), r.shelf.PurgeNonce(r.List(1))))
	r.wantSlots(0, 1)
	wantFiles(t, fsys, 1)
}

// newNearlyFull returns a shelf that lists the first of its slots, on a host with no room for a copy of the others.
func newNearlyFull(t *testing.T, sizes ...int64) (r *rig, fsys *disktest.FS, opts Options, unlisted group.List) {
	fsys = disktest.New()
	r = newRig(t, fsys, Options{}, append([]int64{5000}, sizes...)...).putAll()
	for i := range sizes {
		unlisted = append(unlisted, r.prove(i + 1).Slots[i+1].Place)
	}
	r.want(nil, r.shelf.Seal(r.Seal(2, 0)))
	opts = Options{Space: fsys.Used() * 5 / 4}
	return r.restart(fsys, opts), fsys, opts, unlisted
}

// B442: both went over it for as long as they copied.
func TestAPurgeAndItsUndoingStayWithinTheLimit(t *testing.T) {
	for _, sizes := range [][]int64{{900_000}, slices.Repeat([]int64{9000}, 100), {20_000, 900_000, 1, 700_000, 30_000}} {
		r, fsys, opts, unlisted := newNearlyFull(t, sizes...)
		var most int64
		fsys.SetHook(func(disktest.Op) error {
			most = max(most, fsys.Used())
			return nil
		})
		r.want(nil, r.shelf.Purge(unlisted, r.shelf.PurgeNonce(unlisted)))
		r.wantSlots(0)
		r.wantKept(0)
		must(r.store.Untrash())
		for _, p := range unlisted {
			r.want(nil, verifySlot(r.shelf.file, r.ID, p))
		}
		if wantFiles(t, fsys, 1); most > opts.Space {
			t.Errorf("with %d slots, %d bytes were used, of %d", len(sizes), most, opts.Space)
		}
	}
}

func TestSlotsThatMoveInPiecesComeBackWhereverTheMoveIsCutShort(t *testing.T) {
	for _, cut := range []string{"power", "error"} {
		for calls, done := 0, false; !done; calls++ {
			r, fsys, opts, unlisted := newNearlyFull(t, 400_000)
			var crashed *disktest.FS
			left := calls
			fsys.SetHook(func(op disktest.Op) error {
				if left--; left == -1 && cut == "power" {
					crashed = fsys.Crash(rand.New(rand.NewPCG(1, uint64(calls))))
				} else if left == -1 && op == disktest.Write {
					return syscall.ENOSPC
				}
				return nil
			})
			if r.shelf.Purge(unlisted, r.shelf.PurgeNonce(unlisted)) == nil {
				_, _ = r.store.Untrash()
			}
			fsys.SetHook(nil)
			if done = left >= 0; crashed != nil {
				r = r.restart(crashed, opts)
			}
			if stored, err := r.shelf.Keep(unlisted[0].Offset); err == nil && stored.Verify() != nil {
				t.Fatalf("%s at call %d: a slot that is half moved can be proved", cut, calls)
			}
			must(r.store.Untrash())
			if err := verifySlot(r.shelf.file, r.ID, unlisted[0]); err != nil {
				t.Fatalf("%s at call %d: %v", cut, calls, err)
			}
			r.want(nil, verifySlot(r.shelf.file, r.ID, r.Slots[0].Place))
		}
	}
}

// B792: the slot had its header, so the only whole copy of that page was deleted.
func TestAFirstPageThatIsTornInUntrashIsWrittenAgain(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 5000, 400_000).putAll().prove(0, 1)
	r.want(nil, r.shelf.Seal(r.Seal(2, 0)))
	must(r.shelf.trashFile(transitSuffix(2*page), func(f disk.File) error { return writePurged(f, r.shelf.file, r.List(1)) }))
	r.rot(SlotsAt + r.Slots[1].Offset + page - 1)
	r = r.restart(fsys, Options{})
	r.want(nil, verifySlot(r.shelf.file, r.ID, r.Slots[1].Place))
	wantFiles(t, fsys, 1)
}

// Room for the first slot could be had only by removing a purged one.
func TestAHostAtItsLimitBringsBackEveryPurgedSlot(t *testing.T) {
	for _, age := range []time.Duration{0, 2 * day} {
		synctest.Test(t, func(t *testing.T) {
			fsys := disktest.New()
			r := newRig(t, fsys, Options{}, 5000, 900_000, 900_000).putAll().prove(0, 1, 2)
			r.want(nil, r.shelf.Seal(r.Seal(2, 0)))
			for i := 1; i <= 2; i++ {
				r.want(nil, r.shelf.Purge(r.List(i), r.shelf.PurgeNonce(r.List(i))))
			}
			r = r.restart(fsys, Options{Space: fsys.Used() * 5 / 4})
			time.Sleep(age)
			_, err := r.store.Untrash()
			if err != nil {
				t.Errorf("at an age of %v: %v", age, err)
			}
			r.wantSlots(0, 1, 2)
			wantFiles(t, fsys, 1)
		})
	}
}

// B591: the previous release ignores a slot that is half moved, and purges the rest to a second file.
func TestASlotThatWasPurgedInTwoPartsComesBackWhole(t *testing.T) {
	for _, age := range []time.Duration{0, day} { // of the second file, which decides the order
		r, fsys, opts, unlisted := newNearlyFull(t, 900_000)
		p, moved := unlisted[0], int64(20*page)
		first := must(fsys.Create(trashName(r.ID, time.Hour, transitSuffix(moved+page))))
		must(first.WriteAt(purgedHead(unlisted), 0))
		r.want(nil, copyReadable(first, loneSlotAt, r.shelf.file, SlotsAt+p.Offset, moved+page-loneSlotAt))
		r.want(nil, r.shelf.file.Punch(SlotsAt+p.Offset, moved))
		r.want(nil, writePurged(must(fsys.Create(trashName(r.ID, age, purgedSuffix))), r.shelf.file, unlisted))
		r.want(nil, r.shelf.file.Punch(SlotsAt+p.Offset, spanOf(p)))

		r = r.restart(fsys, opts)
		must(r.store.Untrash())
		r.wantSlots(0, 1)
		wantFiles(t, fsys, 1)
	}
}

// B640: the file gave way, and left half of the slot on the shelf.
func TestAPurgedSlotKeepsItsRoomWhileItIsMovedBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, fsys, _, unlisted := newNearlyFull(t, 900_000)
		r.want(nil, r.shelf.Purge(unlisted, r.shelf.PurgeNonce(unlisted)))
		time.Sleep(2 * day)
		var upload sync.Once
		fsys.SetHook(func(op disktest.Op) error {
			if op == disktest.Write && len(r.store.space.trash.inTransit()) > 0 {
				upload.Do(func() {
					_, err := r.store.space.reserve(300_000, forUploads)
					r.want(ErrFull, err)
				})
			}
			return nil
		})
		must(r.store.Untrash())
		upload.Do(func() { t.Error("the slot was never in transit") })
		r.wantSlots(0, 1)
	})
}

// B705: the file gave way before the next try.
func TestAPurgedSlotKeepsItsRoomAfterItsMoveHasFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, fsys, _, unlisted := newNearlyFull(t, 900_000)
		r.want(nil, r.shelf.Purge(unlisted, r.shelf.PurgeNonce(unlisted)))
		time.Sleep(2 * day)
		trash := r.store.space.trash
		fsys.SetHook(func(op disktest.Op) error {
			if op == disktest.Write && len(trash.inTransit()) > 0 {
				return syscall.ENOSPC
			}
			return nil
		})
		_, err := r.store.Untrash()
		r.want(ErrFull, err)
		_, err = r.store.space.reserve(300_000, forUploads)
		r.want(ErrFull, err)
		fsys.SetHook(nil)
		must(r.store.Untrash())
		r.wantSlots(0, 1)
		wantFiles(t, fsys, 1)
	})
}

// B643: the shelf's wrong bytes showed through the copy's zeros, and the copy was deleted.
func TestAWholePurgedCopyReplacesASlotWithWrongBytes(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 5000, 300_000).putAll().prove(0, 1)
	must(r.shelf.trashSlots(r.shelf.file, r.List(1))) // A crash ends the purge here.
	must(r.shelf.file.WriteAt(bytes.Repeat([]byte{1}, 8*page), r.bodyAt(1)))
	must(r.store.Untrash())
	r.wantSlots(0, 1)
	wantFiles(t, fsys, 1)
}

func TestAPurgedSlotWhoseMoveHasFailedGoesAfterItsWeek(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, fsys, _, unlisted := newNearlyFull(t, 900_000)
		r.want(nil, r.shelf.Purge(unlisted, r.shelf.PurgeNonce(unlisted)))
		fsys.SetHook(func(op disktest.Op) error {
			if op == disktest.Name {
				return syscall.ENOSPC
			}
			return nil
		})
		r.want(ErrFull, errOf(r.store.Untrash()))
		fsys.SetHook(nil)
		time.Sleep(trashDays * day)
		r.want(nil, r.store.EmptyTrash())
		wantFiles(t, fsys, 1)
	})
}

// B712: the copy was deleted, though the two had every page between them. The file's other slot still comes back.
func TestADamagedCopyOfADamagedSlotStaysInTheTrash(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 5000, 300_000, 5000).putAll().prove(0, 1, 2)
	purged := must(r.shelf.trashSlots(r.shelf.file, r.List(1, 2))) // A crash ends the purge here.
	f := must(r.store.space.trash.openFile(purged))
	defer f.Close()
	junk := bytes.Repeat([]byte{1}, page)
	must(f.WriteAt(junk, spanOf(r.Slots[1].Place)/2))
	must(r.shelf.file.WriteAt(junk, r.bodyAt(1)))
	r.rot(r.bodyAt(2))
	must(r.store.Untrash())
	r.want(nil, r.shelf.slotsIn(r.shelf.file).verify(r.Slots[2].Place))
	wantFiles(t, fsys, 2)
}

func TestAPassingReadErrorDestroysNoPurgedSlot(t *testing.T) {
	for name, c := range map[string]struct{ purge, untrash bool }{"in the purge": {purge: true}, "in untrash": {untrash: true}} {
		t.Run(name, func(t *testing.T) {
			fsys := disktest.New()
			r := newRig(t, fsys, Options{}, 5000, 900_000).putAll().prove(0, 1)
			r.want(nil, r.shelf.Seal(r.Seal(2, 0)))
			inSlot := func(start int64) func(int64) bool {
				return func(at int64) bool { return start+2*page < at && at < start+spanOf(r.Slots[1].Place) }
			}
			if c.purge {
				fsys.SetBadSectors(inSlot(SlotsAt + r.Slots[1].Offset))
			}
			_ = r.shelf.Purge(r.List(1), r.shelf.PurgeNonce(r.List(1))) // It fails at a bad sector.
			if fsys.SetBadSectors(nil); c.untrash {
				fsys.SetBadSectors(inSlot(loneSlotAt))
			}
			_, _ = r.store.Untrash()
			fsys.SetBadSectors(nil)
			must(r.store.Untrash())
			r.want(nil, r.shelf.slotsIn(r.shelf.file).verify(r.Slots[1].Place))
		})
	}
}
