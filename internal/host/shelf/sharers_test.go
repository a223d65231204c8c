package shelf

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// B2253
func TestAStoreOnASharedDiskLeavesTheOthersTheirRoomForRepairs(t *testing.T) {
	const kept = 100_000
	for name, c := range map[string]struct {
		empty        bool
		onDisk, free int64
	}{
		"there is room for stores":  {false, 20 * kept, 14 * kept},
		"all is kept for repairs":   {false, 7 * kept, kept},
		"repairs have used most":    {false, 2 * kept, kept},
		"repairs have used more":    {false, kept / 2, kept / 2},
		"nothing is held, nor kept": {true, 2 * kept, 2 * kept},
	} {
		fsys := disktest.New()
		r := newRig(t, fsys, Options{}, 10*kept)
		if !c.empty {
			r.putAll()
		}
		r.store.KeepForRepairs(Keep{Bytes: kept, ByOthers: 6 * min(kept, r.store.Used())})
		fsys.SetCapacity(fsys.Used() + maxSlack + c.onDisk)
		if got := r.store.Free(); got > c.free || got < c.free*3/5 {
			t.Errorf("%s: it offers %d bytes, want %d", name, got, c.free)
		}
	}
}

// The other six hosts have filled the disk, up to what the seven keep for repairs.
func TestAHostThatIsAddedToAFullDiskLeavesTheOthersTheirRoomForRepairs(t *testing.T) {
	const kept = 100_000
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, kept)
	r.store.KeepForRepairs(Keep{Bytes: kept, ByOthers: 6 * kept})
	fsys.SetCapacity(fsys.Used() + maxSlack + 7*kept)
	if forStores := r.store.Free() - kept; forStores > 0 {
		t.Errorf("it offers stores %d bytes of the room for repairs", forStores)
	} else if _, err := r.store.space.reserve(kept/2, forUploads); err != ErrFull {
		t.Errorf("an upload into that room: %v", err)
	}
}
