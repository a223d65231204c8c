package shelf

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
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
	span := spanOf(r.Slots[0].Place)
	if want := int((limit - limit/8 - headSize - (logCopies+1)*page) / span); len(stored) != want || r.store.Free() >= span {
		t.Errorf("stored %d slots, want %d; %d bytes are free", len(stored), want, r.store.Free())
	}
	r.want(nil, r.shelf.Seal(r.Seal(2, stored...)))
	if before, after := r.store.Free(), r.restart(fsys, Options{Space: limit}).store.Free(); before != after {
		t.Errorf("%d bytes were free, and %d after a restart", before, after)
	}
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
	must(r.store.Drop(r.Label(1), succeeded))
	if cut := r.store.Surplus(); cut != 0 {
		t.Errorf("an empty store cuts at %d", cut)
	}
}

// noHoles is a file system like FAT, on which a file takes all of its length.
type noHoles struct{ disk.FS }

type denseFile struct{ disk.File }

func (d noHoles) Open(name string) (disk.File, error)   { return dense(d.FS.Open(name)) }
func (d noHoles) Create(name string) (disk.File, error) { return dense(d.FS.Create(name)) }
func (f denseFile) Allocated() (int64, error)           { return f.Size() }

func dense(f disk.File, err error) (disk.File, error) { return denseFile{f}, err }

func TestADiskWithoutHolesTakesNothingNewUnderALimit(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, noHoles{fsys}, Options{}, 5000, 6000)
	r.want(nil, r.put(r.Slots[0]))

	r = r.restart(r.fs, Options{Space: 16 << 20})
	r.want(ErrFull, r.store.Create(shelftest.New(keeper, r.Host).SignedLabel(1)))
	r.want(ErrFull, r.put(r.Slots[1]))
	if free := r.store.Free(); free != 0 {
		t.Errorf("it offers %d bytes", free)
	}
	r.want(nil, r.shelf.Seal(r.Seal(2, 0)))
	must(r.shelf.Keep(0))

	r.restart(fsys, Options{Space: 16 << 20}).another(5000).putAll()
}

func TestACopyThatFilledTheHolesIsMadeSparseAgain(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 5000, 6000).putAll()
	r.want(nil, r.shelf.Seal(r.Seal(2, 0, 1)))
	dropped := r.another(5000).putAll()
	must(r.store.Drop(dropped.Label(1), succeeded))
	sparse, contents := fsys.Used(), map[string][]byte{}
	for name := range must(fsys.List()) {
		contents[name] = must(disk.ReadFile(fsys, name, 2*SlotsAt))
		r.want(nil, disk.WriteFile(fsys, name, contents[name]))
	}

	r = r.restart(fsys, Options{Space: 1 << 20, LastLimit: 1 << 20})
	if used := fsys.Used(); used > sparse || r.store.Surplus() != 0 || r.store.Free() == 0 {
		t.Errorf("%d bytes are used, and were %d before the copy; %d are free", used, sparse, r.store.Free())
	}
	for name, want := range contents {
		if !slices.Equal(must(disk.ReadFile(fsys, name, 2*SlotsAt)), want) {
			t.Errorf("%s has changed", name)
		}
	}
	r.wantSlots(0, 1)
}
