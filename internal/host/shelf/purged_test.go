package shelf

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/group"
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

func TestAPurgeStaysWithinTheLimit(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 5000, 900_000).putAll().prove(0, 1)
	r.want(nil, r.shelf.Seal(r.Seal(2, 0)))
	limit := fsys.Used() * 5 / 4
	r = r.restart(fsys, Options{Space: limit})
	var over error
	fsys.SetHook(func(disktest.Op) error {
		if used := fsys.Used(); used > limit {
			over = fmt.Errorf("%d bytes are used, of %d", used, limit)
		}
		return nil
	})
	r.want(nil, r.shelf.Purge(r.List(1), r.shelf.PurgeNonce(r.List(1))))
	knownbug.Shows(t, "B442", over)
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
