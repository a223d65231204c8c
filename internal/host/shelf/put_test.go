package shelf

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

func TestSlotsAreFoundAgainInAnyOrder(t *testing.T) {
	r := newRig(t, disk.Dir(t.TempDir()), Options{}, 70_000, 0, 600_000, 1, 5000)
	for _, i := range []int{4, 0, 3, 1} {
		r.want(nil, r.put(r.Slots[i]))
	}
	r = r.restart(r.fs, Options{})
	r.wantSlots(0, 1, 3, 4)
	r.wantPlaces(r.List(0, 1, 3, 4))
}

func TestAFailedUploadGivesItsSpaceBack(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{Space: 8 << 20}, 1<<20)
	s, free := r.Slots[0], r.store.Free()
	r.want(slot.ErrDamaged, r.put(s.Spoiled()))
	r.want(io.ErrUnexpectedEOF, r.shelf.Put(group.List{s.Place}, s.Upload(bytes.NewReader(s.Body[:len(s.Body)-1]))))
	const logged = 2 * page // one of the log, and one for the list
	if fsys.Used() != headSize+logged || r.store.Free() != free-logged {
		t.Errorf("%d bytes are used, and %d of %d free", fsys.Used(), r.store.Free(), free)
	}
	r.putAll().wantSlots(0)
}

func TestAStoredSlotIsNeverOverwritten(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 50_000, 60_000).putAll()
	r.rot(r.bodyAt(1))
	fsys.SetHook(func(op disktest.Op) error {
		if op == disktest.Write {
			t.Error("the shelf was written to")
		}
		return nil
	})
	r.want(nil, r.put(r.Slots[0].Spoiled())) // The right slot is there.
	other := r.Slots[1]
	other.Offset = 0
	r.want(ErrStale, r.put(other))
	r.want(ErrStale, r.put(r.Slots[1])) // What is there is not whole.
	r.wantSlots(0)
}

func TestARepeatedUploadIsSynced(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 50_000)
	r.want(nil, r.restore(r.Slots[0])) // Like a host killed before its sync.
	r.restart(fsys, Options{}).putAll()
	r.restart(fsys.Crash(nil), Options{}).wantSlots(0)
}

func TestSlotsThatDoNotBelongAreRefused(t *testing.T) {
	r := newRig(t, disktest.New(), Options{}, 5000, 6000)
	for _, offset := range []int64{-page, 1, maxOffset + page} {
		s := r.Slots[0]
		s.Offset = offset
		r.want(ErrInvalid, r.put(s))
	}
	s := r.Slots[0]
	s.Head = r.Slots[1].Head
	r.want(slot.ErrDamaged, r.put(s))
	r.want(ErrInvalid, r.restore(s))
	s = r.Slots[0]
	s.Entry.Code.N++
	s.Head.Entry = s.Entry
	r.want(ErrInvalid, r.put(s))
}

func TestASecondUploadTakesOverFromAStalledOne(t *testing.T) {
	r := newRig(t, disktest.New(), Options{}, 1<<20)
	finish := r.startPut(r.Slots[0].Spoiled())
	r.putAll()
	r.want(ErrStale, finish())
	r.wantSlots(0)
}

func TestAnUploadCannotDisturbARebuild(t *testing.T) {
	r := newRig(t, disktest.New(), Options{}, 1<<20)
	s := r.Slots[0]
	r.want(nil, r.shelf.Restore(s.Place, s.Head, func(w io.Writer) error {
		err := s.Write(w)
		r.want(ErrStale, r.put(s.Spoiled()))
		return err
	}))
	r.wantSlots(0)
}

func TestAFailedRepairLeavesTheGoodCells(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 1<<20).putAll()
	used := fsys.Used()
	r.rot(r.bodyAt(0))
	r.want(slot.ErrDamaged, r.restore(r.Slots[0].Spoiled()))
	r.rot(r.bodyAt(0))
	r.wantSlots(0)
	if fsys.Used() != used {
		t.Errorf("%d bytes are used, want %d", fsys.Used(), used)
	}
}

func TestAFailedSyncIsNeverRetriedIntoASuccess(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 5000, 6000)
	fsys.SetHook(failing(disktest.Sync, syscall.EIO))
	r.want(disk.ErrUnsynced, r.put(r.Slots[0]))
	fsys.SetHook(nil)

	r.want(disk.ErrUnsynced, r.put(r.Slots[0]))
	r.want(disk.ErrUnsynced, r.put(r.Slots[1]))
	r.want(disk.ErrUnsynced, r.shelf.Seal(r.Seal(2, 0)))
	r.wantDamaged(true)
	r.wantSlots() // So a restart cannot confirm it from the page cache either.

	must(r.store.Drop(r.Label(1), succeeded))
	r.create().putAll().wantDamaged(false)
}

// Such a shelf is handed over only in a whole group, and may be on the only host that
// could make its group whole.
func TestAShelfWhoseSyncFailedIsWrittenAgainForItsNextLabel(t *testing.T) {
	fsys, rng := disktest.New(), rand.New(rand.NewPCG(11, 12))
	r := newRig(t, fsys, Options{}, 5000, 300_000, 7000)
	r.want(nil, r.put(r.Slots[0]))
	r.want(nil, r.restore(r.Slots[1]))
	fsys.SetHook(failing(disktest.Sync, syscall.EIO))
	r.want(disk.ErrUnsynced, r.shelf.Sync())
	before, used := r.slotBytes(), fsys.Used()

	reads := 0
	fsys.SetHook(func(op disktest.Op) error {
		if op == disktest.Read {
			if reads++; reads == 20 {
				return syscall.EIO
			}
		}
		return nil
	})
	if r.store.Create(r.SignedLabel(2)) == nil || fsys.Used() != used {
		t.Error("a page that could not be read was left out, or the copy left behind")
	}

	fsys.SetHook(func(disktest.Op) error { // The power fails at every step.
		return verifySlot(must(fsys.Crash(rng).Open(fileName(r.ID))), r.ID, r.Slots[0].Place)
	})
	r.want(nil, r.store.Create(r.SignedLabel(2)))
	fsys.SetHook(nil)
	if r.open().wantDamaged(false); !bytes.Equal(r.slotBytes(), before) || fsys.Used() != used {
		t.Errorf("the slots have changed, or take %d bytes and not %d", fsys.Used(), used)
	}
	r.restart(fsys.Crash(nil), Options{}).wantSlots(0, 1)
	r.want(nil, r.restore(r.Slots[2]))
}

func failing(which disktest.Op, err error) disktest.Hook {
	return func(op disktest.Op) error {
		if op == which {
			return err
		}
		return nil
	}
}

func TestWritersShareASyncThatBeganAfterTheirWrites(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12)
	var syncs atomic.Int32
	fsys.SetHook(func(op disktest.Op) error {
		if op == disktest.Sync {
			syncs.Add(1)
			time.Sleep(20 * time.Millisecond)
		}
		return nil
	})
	var writers sync.WaitGroup
	for _, s := range r.Slots {
		writers.Go(func() {
			err := r.put(s)
			after := must(fsys.Crash(nil).Open(fileName(r.ID)))
			if err := errors.Join(err, verifySlot(after, r.ID, s.Place)); err != nil {
				t.Error(err)
			}
		})
	}
	writers.Wait()
	if n := int(syncs.Load()); n >= len(r.Slots) {
		t.Errorf("%d syncs for %d writers", n, len(r.Slots))
	}
}

func TestAnUploadToADeletedShelfIsNotConfirmed(t *testing.T) {
	r := newRig(t, disk.Dir(t.TempDir()), Options{}, 1<<20)
	finish := r.startPut(r.Slots[0])
	r.want(nil, r.fs.Remove(fileName(r.ID)))
	_, err := r.store.Get(r.ID)
	r.want(ErrMissing, err)
	r.want(ErrMissing, finish())
}

func TestTheSlotsOfAnUploadShareOneSyncAndOneFate(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 5000, 600_000, 0, 70_000)
	r.want(nil, r.put(r.Slots[1]))
	upload := func(last io.Reader) error {
		s := r.Slots
		return r.shelf.Put(r.List(0, 1, 2, 3), io.MultiReader(s[0].Upload(s[0].Reader()), s[1].Upload(s[1].Reader()), s[2].Upload(s[2].Reader()), s[3].Upload(last)))
	}
	r.want(slot.ErrDamaged, upload(r.Slots[3].Spoiled().Reader()))
	r.wantSlots(1)

	var ops []disktest.Op
	fsys.SetHook(func(op disktest.Op) error {
		if op == disktest.Write || op == disktest.Sync {
			ops = append(ops, op)
		}
		return nil
	})
	r.want(nil, upload(r.Slots[3].Reader()))
	r.wantSlots(0, 1, 2, 3)
	if slices.Index(ops, disktest.Sync) != len(ops)-1 {
		t.Errorf("the disk saw %v", ops)
	}
}

// A keeper may put what is proved or described in the packing list, and acknowledge it.
func TestNoSlotOfAnUploadThatMayYetFailIsProved(t *testing.T) {
	r := newRig(t, disktest.New(), Options{}, 5000, 70_000)
	first, second := r.Slots[0], r.Slots[1]
	body, w := io.Pipe()
	done := make(chan error)
	go func() {
		done <- r.shelf.Put(r.List(0, 1), io.MultiReader(first.Upload(first.Reader()), second.Upload(body)))
	}()
	must(w.Write(second.Body[:1]))
	r.wantPlaces(nil)
	_, err := r.shelf.Keep(first.Offset)
	r.want(slot.ErrAbsent, err)
	r.want(slot.ErrAbsent, r.shelf.Check(first.Place)) // or a rebuild would count it as made
	r.wantSlots(0)
	r.wantPlaces(nil)
	w.Close()
	r.want(io.ErrUnexpectedEOF, <-done)
	r.wantSlots()
}
