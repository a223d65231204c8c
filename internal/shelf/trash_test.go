package shelf

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/disk/disktest"
	"github.com/ferrowood/holdfast/internal/group"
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
		must(Open(fsys, Options{Space: limit})).EmptyTrash()
		if kept := fsys.Used() > 0; kept != (limit == 1<<20) {
			t.Errorf("under a limit of %d, %d bytes are used", limit, fsys.Used())
		}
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
