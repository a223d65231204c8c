package shelf

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/disk/disktest"
)

func TestTheLimitHoldsAgainstManyWritersAndLeavesRoomToSeal(t *testing.T) {
	const limit = 1 << 20
	fsys := disktest.New()
	r := newRig(t, fsys, Options{Space: limit}, slices.Repeat([]int64{100_000}, 40)...)
	fsys.SetHook(func(disktest.Op) error {
		if used := fsys.Used(); used > limit {
			t.Errorf("%d bytes are used", used)
		}
		return nil
	})
	var writers sync.WaitGroup
	for _, s := range r.Slots {
		writers.Go(func() {
			if err := r.put(s); err != nil && !errors.Is(err, ErrFull) {
				t.Error(err)
			}
		})
	}
	writers.Wait()

	var stored []int
	for i, s := range r.Slots {
		if r.put(s) == nil {
			stored = append(stored, i)
		}
	}
	span := extentOf(r.Slots[0].Place).Length
	if want := int((limit - limit/8 - headSize) / span); len(stored) != want || r.store.Free() >= span {
		t.Errorf("stored %d slots, want %d; %d bytes are free", len(stored), want, r.store.Free())
	}
	r.want(nil, r.shelf.Seal(r.Seal(2, stored...)))
	if before, after := r.store.Free(), r.restart(fsys, Options{Space: limit}).store.Free(); before != after {
		t.Errorf("%d bytes were free, and %d after a restart", before, after)
	}
}

func TestALoweredLimitEmptiesTheTrash(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 1200_000).putAll()
	must(r.store.Drop(r.Label(1)))
	for _, limit := range []int64{1 << 20, 100_000} {
		must(Open(fsys, Options{Space: limit})).EmptyTrash()
		if kept := fsys.Used() > 0; kept != (limit == 1<<20) {
			t.Errorf("under a limit of %d, %d bytes are used", limit, fsys.Used())
		}
	}
}

func TestTheTrashGivesWayOnlyWhenThatHelps(t *testing.T) {
	for name, tight := range map[string]func(*disktest.FS) Options{
		"limit": func(*disktest.FS) Options { return Options{Space: 1 << 20} },
		"disk":  func(fsys *disktest.FS) Options { fsys.SetCapacity(maxSlack + 1<<20); return Options{} },
	} {
		t.Run(name, func(t *testing.T) {
			fsys := disktest.New()
			old := newRig(t, fsys, tight(fsys), 1200_000).putAll()
			r := old.another(5000, 4<<20, 1200_000)
			free := r.store.Free()
			must(r.store.Drop(old.Label(1)))
			if r.store.Free() < free+600_000 {
				t.Errorf("the trash does not count as free: %d, then %d", free, r.store.Free())
			}
			r = r.restart(fsys, tight(fsys))
			r.want(nil, r.put(r.Slots[0]))
			r.want(ErrFull, r.put(r.Slots[1]))
			wantFiles(t, fsys, 2)
			r.want(nil, r.put(r.Slots[2]))
			wantFiles(t, fsys, 1)
		})
	}
}

func wantFiles(t *testing.T, fsys *disktest.FS, want int) {
	t.Helper()
	if files := must(fsys.List()); len(files) != want {
		t.Fatalf("want %d files, have %v", want, files)
	}
}

func TestTheTrashIsEmptiedAfterADay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := disktest.New()
		r := newRig(t, fsys, Options{})
		must(r.store.Drop(r.Label(1)))
		time.Sleep(23 * time.Hour)
		r.store.EmptyTrash()
		wantFiles(t, fsys, 1)
		time.Sleep(time.Hour)
		r.store.EmptyTrash()
		wantFiles(t, fsys, 0)
	})
}

func TestADiskThatFillsMidwayHarmsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := disktest.New()
		r := newRig(t, fsys, Options{}, 5000, 1<<20, 6000)
		r.want(nil, r.put(r.Slots[0]))
		finish := r.startPut(r.Slots[1])
		synctest.Wait()
		fsys.SetCapacity(fsys.Used())
		r.want(ErrFull, finish())
		fsys.SetCapacity(1 << 30) // as a quota would have it
		r.want(ErrFull, r.put(r.Slots[2]))
		if free := r.store.Free(); free != 0 {
			t.Errorf("%d bytes are said to be free", free)
		}
		r.wantSlots(0)
		time.Sleep(fullFor)
		r.putAll().wantSlots(0, 1, 2)
	})
}

func TestSpaceComesBackFromAShelfDeletedByHand(t *testing.T) {
	r := newRig(t, disktest.New(), Options{}, 50_000).putAll()
	r.want(nil, r.fs.Remove(fileName(r.ID)))
	if ids := must(r.store.Shelves()); len(ids) > 0 || r.store.Used() != 0 {
		t.Errorf("%d shelves take %d bytes", len(ids), r.store.Used())
	}
}

func TestAShelfOverALoweredLimitIsSurplusAndCanBeSealed(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 1200_000).putAll()
	if cut := r.restart(fsys, Options{Space: fsys.Used()}).store.Surplus(); cut != 0 {
		t.Errorf("a store that is just full cuts at %d", cut)
	}
	r = r.restart(fsys, Options{Space: 100_000})
	if !r.store.Surplus().Takes(r.shelf.ID.Group) || r.store.Free() != 0 {
		t.Errorf("it cuts at %d, and has %d bytes free", r.store.Surplus(), r.store.Free())
	}
	r.want(nil, r.shelf.Seal(r.Seal(2, 0)))
	must(r.store.Drop(r.Label(1)))
	if cut := r.store.Surplus(); cut != 0 {
		t.Errorf("an empty store cuts at %d", cut)
	}
}
