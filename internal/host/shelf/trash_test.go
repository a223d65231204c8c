package shelf

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

const day = 24 * time.Hour

func wantFiles(t *testing.T, fsys *disktest.FS, want int) {
	t.Helper()
	if files := must(fsys.List()); len(files) != want {
		t.Fatalf("want %d files, have %v", want, files)
	}
}

func TestALoweredLimitEmptiesTheTrash(t *testing.T) {
	fsys := disktest.New()
	newRig(t, fsys, Options{}, 1200_000).putAll().drop(1)
	for _, limit := range []int64{1 << 20, 100_000} {
		must(Open(fsys, Options{Space: limit, LastLimit: 2 << 20})).EmptyTrash()
		if kept := fsys.Used() > 0; kept != (limit == 1<<20) {
			t.Errorf("under a limit of %d, %d bytes are used", limit, fsys.Used())
		}
	}
}

func TestALoweredLimitCountsTheHostsOwnFiles(t *testing.T) {
	fsys := disktest.New()
	newRig(t, fsys, Options{}, 1200_000).putAll().drop(1)
	limit := fsys.Used()
	f := must(fsys.Create("state"))
	must(f.WriteAt([]byte("of the host"), 0))
	f.Close()
	if must(Open(fsys, Options{Space: limit, LastLimit: 2 << 20})).EmptyTrash(); fsys.Used() > limit {
		t.Errorf("under a limit of %d, %d bytes are used", limit, fsys.Used())
	}
}

func TestTheTrashGivesWayOnlyAfterADayAndWhenThatHelps(t *testing.T) {
	for name, tight := range map[string]func(*disktest.FS) Options{
		"limit": func(*disktest.FS) Options { return Options{Space: 1 << 20} },
		"disk":  func(fsys *disktest.FS) Options { fsys.SetCapacity(maxSlack + 1<<20); return Options{} },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fsys := disktest.New()
				old := newRig(t, fsys, tight(fsys), 1200_000).putAll()
				r := old.another(5000, 4<<20, 1200_000)
				free := r.store.Free()
				old.drop(1)
				time.Sleep(day - time.Minute)
				if r.store.Free() != free {
					t.Errorf("trash of less than a day counts as free: %d, then %d", free, r.store.Free())
				}
				r.want(ErrFull, r.put(r.Slots[2]))
				r.want(ErrFull, r.restore(r.Slots[2]))
				wantFiles(t, fsys, 2)

				time.Sleep(time.Minute)
				if r.store.EmptyTrash(); r.store.Free() < free+600_000 {
					t.Errorf("trash of a day does not count as free: %d, then %d", free, r.store.Free())
				}
				r = r.restart(fsys, tight(fsys))
				r.want(nil, r.put(r.Slots[0]))
				r.want(ErrFull, r.put(r.Slots[1]))
				wantFiles(t, fsys, 2)
				r.want(nil, r.put(r.Slots[2]))
				wantFiles(t, fsys, 1)
			})
		})
	}
}

// The month that the host is off stands for a clock that was set forward.
func TestTheTrashLastsAWeekOfRunningTimeThroughRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := disktest.New()
		newRig(t, fsys, Options{}, 5000).putAll().drop(1)
		for range 7 {
			time.Sleep(30 * day)
			store := must(Open(fsys, Options{}))
			time.Sleep(day - time.Hour)
			store.EmptyTrash()
			wantFiles(t, fsys, 1)
			time.Sleep(time.Hour)
			store.EmptyTrash()
		}
		wantFiles(t, fsys, 0)
	})
}

// A host that is idle syncs its folder for no other reason.
func TestTheAgeOfTheTrashOutlastsAPowerCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := disktest.New()
		r := newRig(t, fsys, Options{}, 5000).putAll()
		r.drop(1)
		time.Sleep(6 * day)
		r.store.EmptyTrash()
		fsys = fsys.Crash(nil)
		store := must(Open(fsys, Options{}))
		time.Sleep(day)
		store.EmptyTrash()
		wantFiles(t, fsys, 0)
	})
}

// Or a challenge that began just before could prove a slot that the successor is never asked for.
func TestAHandoverCutsOffThoseWhoHadTheShelfOpen(t *testing.T) {
	r := newRig(t, disktest.New(), Options{}, 1<<20).putAll()
	stored := must(r.shelf.Slot(0))
	wantBusy := func(group.List) error {
		_, err := r.shelf.Slot(0)
		r.want(ErrBusy, err)
		r.want(ErrBusy, stored.Verify())
		return nil
	}
	if !must(r.store.Drop(r.Label(1), wantBusy)) {
		t.Fatal("the shelf was not dropped")
	}
	_ = wantBusy(nil)
}

// A copy or a rebuild keeps its shelf open, and would else add slots that the
// successor is never asked for.
func TestNoWriteBeginsDuringAHandover(t *testing.T) {
	r := newRig(t, disktest.New(), Options{}, 5000)
	must(r.store.Drop(r.Label(1), func(group.List) error {
		r.want(ErrBusy, r.restore(r.Slots[0]))
		r.want(ErrBusy, r.put(r.Slots[0]))
		return nil
	}))
}

// While a host sheds shelves, it may go over its lowered limit for upkeep. A thief could
// use that to refill it after each drop, and so have every shelf deleted in turn.
func TestALoweredLimitTakesNoMoreFromTheTrashThanItWasOver(t *testing.T) {
	fsys := disktest.New()
	first := newRig(t, fsys, Options{}, 1200_000).putAll()
	second, other := first.another(1200_000).putAll(), first.another(0)
	opts := Options{Space: fsys.Used() - 100_000, LastLimit: 10 << 20}
	other = other.restart(fsys, opts)
	first.store, second.store = other.store, other.store

	var junk group.List
	for p := other.Slots[0].Place; len(junk) < group.MaxFiles; p.Offset = p.End() {
		junk = append(junk, p)
	}
	must(other.shelf.Expect(junk))
	first.drop(1)
	if other.store.LastLimit() != opts.LastLimit {
		t.Error("a restart would forget that the limit was lowered")
	}
	second.drop(1)
	if other.store.EmptyTrash(); other.store.Trashed() != 1 || other.store.LastLimit() != opts.Space {
		t.Errorf("%d shelves are in the trash, and the last limit is %d", other.store.Trashed(), other.store.LastLimit())
	}
}

// A keeper's orders can take a host over its limit, and that excess is not the volunteer's doing.
func TestALoweredLimitTakesNoMoreFromTheTrashThanItWasLoweredBy(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 1200_000).putAll()
	for range 4 {
		r.another(1200_000).putAll().drop(1)
	}
	store := must(Open(fsys, Options{Space: 1 << 20, LastLimit: 1<<20 + page}))
	if store.EmptyTrash(); store.Trashed() != 3 {
		t.Errorf("%d shelves of 4 are left in the trash, want 3", store.Trashed())
	}
}

func TestAShelfThatIsNeededKeepsItsRoomInTheTrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys, needed := disktest.New(), true
		old := newRig(t, fsys, Options{Space: 1 << 20, Needed: func(group.ShelfID) bool { return needed }}, 1200_000).putAll()
		r := old.another(1200_000)
		old.drop(1)
		time.Sleep(2 * trashDays * day)
		r.want(nil, r.store.EmptyTrash())
		r.want(ErrFull, r.put(r.Slots[0]))
		if r.store.Overstayed() != 1 {
			t.Errorf("%d shelves are said to keep their room", r.store.Overstayed())
		}
		needed = false
		r.want(nil, r.put(r.Slots[0]))
	})
}

func TestAUsefulShelfOutlastsItsWeekAndIsTheLastToGiveWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var useful group.ShelfID
		older := newRig(t, disktest.New(), Options{Space: 3 << 19, Useful: func(id group.ShelfID) bool { return id == useful }}, 1200_000).putAll()
		newer, r := older.another(1200_000).putAll(), older.another(1200_000, 1200_000)
		useful = older.shelf.ID
		older.drop(1)
		time.Sleep(2 * trashDays * day)
		newer.drop(1)
		time.Sleep(day)
		r.want(nil, r.store.EmptyTrash())
		r.want(nil, r.put(r.Slots[0]))
		if left := r.store.InTrash(); len(left) != 1 || left[0] != useful {
			t.Fatalf("the trash has %v", left)
		}
		r.want(nil, r.put(r.Slots[1]))
	})
}

// Under another key, no slot in the trash could be read.
func TestTheTrashNamesItsOwner(t *testing.T) {
	dir := t.TempDir()
	r := newRig(t, disk.Dir(dir), Options{}, 5000).putAll()
	r.drop(1)
	owner := r.Label(1).Host
	if other, ok := OtherOwner(dir, identity.ID{0xff}); !ok || other != owner {
		t.Errorf("a stranger is told %v, %v", other, ok)
	}
	if _, ok := OtherOwner(dir, owner); ok {
		t.Error("the owner is taken for a stranger")
	}
}
