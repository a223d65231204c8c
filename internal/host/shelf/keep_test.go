package shelf

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// B5011: uploads took the empty space first, and left only old trash for repairs.
func TestUploadsLeaveTheRoomForRepairsEmpty(t *testing.T) {
	const space, kept = 2 << 20, 1 << 20
	for name, tight := range map[string]func(*disktest.FS) int64{
		"limit": func(*disktest.FS) int64 { return space },
		"disk":  func(fsys *disktest.FS) int64 { fsys.SetCapacity(maxSlack + space*7/8); return 0 },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fsys, needed := disktest.New(), true
				old := newRig(t, fsys, Options{Space: tight(fsys), Needed: func(group.ShelfID) bool { return needed }}, 1200_000).putAll()
				r := old.another(800_000)
				old.drop(1)
				r.store.KeepForRepairs(Keep{Bytes: kept})
				time.Sleep(day)
				r.want(ErrFull, r.put(r.Slots[0]))
				needed = false
				r.want(nil, r.put(r.Slots[0]))
				needed = true
				_, err := r.store.space.reserve(kept, forSlots)
				r.want(nil, err)
			})
		})
	}
}

func TestTrashLeavesTheRoomForRepairsOnlyAfterItsDayAndIfItIsOfNoUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var needed, useful bool
		opts := Options{Space: 2 << 20, Needed: func(group.ShelfID) bool { return needed }, Useful: func(group.ShelfID) bool { return useful }}
		r := newRig(t, disktest.New(), opts, 1200_000).putAll()
		r.drop(1)
		want := func(when string, keep Keep, shelves int) {
			t.Helper()
			r.store.KeepForRepairs(keep)
			if r.want(nil, r.store.EmptyTrash()); len(r.store.InTrash()) != shelves {
				t.Fatalf("%s: the trash has %d shelves", when, len(r.store.InTrash()))
			}
		}
		time.Sleep(day - time.Minute)
		want("within the day", Keep{Bytes: 1 << 62, ByOthers: 1 << 62, Extra: 1 << 62}, 1)
		time.Sleep(time.Minute)
		want("beside the room", Keep{Bytes: 800_000}, 1)
		needed = true
		want("while it is needed", Keep{Bytes: 800_000, Extra: 800_000}, 1)
		needed, useful = false, true
		want("while it is useful", Keep{Bytes: 800_000, Extra: 800_000}, 1)
		useful = false
		want("in the room", Keep{Bytes: 800_000, Extra: 800_000}, 0)
	})
}
