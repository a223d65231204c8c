package shelf

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// B441: it wanted room for twice the slot.
func TestANearlyFullHostRepairsSomeBadPagesWithinItsLimit(t *testing.T) {
	r, fsys, opts, _ := newNearlyFull(t, 4<<20)
	s := r.Slots[1]
	must(r.shelf.file.WriteAt(make([]byte, page), SlotsAt+s.Offset))
	r.rot(r.Slots[1].Offset + SlotsAt + spanOf(s.Place)/2)
	fsys.SetHook(func(disktest.Op) error {
		if used := fsys.Used(); used > opts.Space {
			t.Errorf("%d bytes are used, of %d", used, opts.Space)
		}
		return nil
	})
	before := r.slotBytes()
	lie := func(w io.Writer) error { return errOf(w.Write(bytes.Repeat([]byte{1}, len(s.Body)))) }
	if r.want(slot.ErrDamaged, r.shelf.Restore(s.Place, s.Head, lie)); !bytes.Equal(r.slotBytes(), before) {
		t.Error("wrong bytes have reached the shelf")
	}
	r.want(nil, r.restore(s))
	r.wantSlots(0, 1)
	wantFiles(t, fsys, 1)
}

func errOf[T any](_ T, err error) error { return err }

func TestANearlyFullHostRepairsASlotThatIsWrongThroughout(t *testing.T) {
	r, _, _, _ := newNearlyFull(t, 4<<20)
	s := r.Slots[1]
	must(r.shelf.file.WriteAt(bytes.Repeat([]byte{1}, int(spanOf(s.Place))), SlotsAt+s.Offset))
	r.want(nil, r.restore(s))
	r.wantSlots(0, 1)
}

// The previous release put the whole slot in that file.
func TestARepairIsFinishedFromAFileWithEveryPage(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 100_000).putAll().prove(0)
	s := r.Slots[0]
	f := must(fsys.Create(freshName(r.ID, ".0.repair")))
	r.want(nil, r.shelf.writeSlot(f, SlotsAt+s.Offset, s.Head, s.Write))
	r.want(nil, f.Close())
	r.rot(r.bodyAt(0))
	r.restart(fsys, Options{}).wantSlots(0)
	wantFiles(t, fsys, 1)
}

// B590: the pages of the patch counted twice against the disk, as reserved and as taken.
func TestARepairNeedsNoMoreOfTheDiskThanItWrites(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 4<<20).putAll().prove(0)
	s := r.Slots[0]
	hole := spanOf(s.Place) - page
	r.want(nil, r.shelf.file.Punch(SlotsAt+s.Offset+page, hole))
	fsys.SetCapacity(fsys.Used() + hole + batchRoom(maxBatchPages))
	r.want(nil, r.restore(s))
	r.wantSlots(0)
}

func TestARepairOfALargeSlotLeavesTheTrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := disktest.New()
		r := newRig(t, fsys, Options{}, 4<<20).putAll().prove(0)
		r.another(500_000).putAll().drop(1)
		r = r.restart(fsys, Options{Space: fsys.Used() * 5 / 4})
		time.Sleep(2 * day)
		s := r.Slots[0]
		must(r.shelf.file.WriteAt(bytes.Repeat([]byte{1}, int(spanOf(s.Place))), SlotsAt+s.Offset))
		r.want(nil, r.restore(s))
		if r.wantSlots(0); len(r.store.InTrash()) == 0 {
			t.Error("the trash gave way")
		}
	})
}

// rotEveryPage flips a byte in each page of the first slot's body, and leaves its other cells good.
func (r *rig) rotEveryPage() {
	for at := int64(0); at < int64(len(r.Slots[0].Body)); at += page {
		r.rot(r.bodyAt(0) + at)
	}
}

func TestAHelperThatLiesOnlyTheSecondTimeHarmsNoCell(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 8<<20).putAll()
	r.rotEveryPage()
	fsys.SetCapacity(fsys.Used() + maxSlack + 2<<20) // The wrong pages begin to fit, and then do not.
	s, calls := r.Slots[0], 0
	r.want(slot.ErrDamaged, r.shelf.Restore(s.Place, s.Head, func(w io.Writer) error {
		if calls++; calls == 1 {
			return errOf(w.Write(s.Body))
		}
		return errOf(w.Write(make([]byte, len(s.Body))))
	}))
	r.rotEveryPage()
	r.wantSlots(0)
}

// wantNoHarmFromPowerCuts cuts the power before each change that mend makes to a nearly full disk. After the next
// start, each byte of the first slot must be as it was before, or as it is in the end, and the head must be sound.
func (r *rig) wantNoHarmFromPowerCuts(fsys *disktest.FS, free int64, mend func() error) {
	read := func(r *rig) []byte {
		return must(io.ReadAll(io.NewSectionReader(r.shelf.file, SlotsAt, spanOf(r.Slots[0].Place))))
	}
	before, rng := read(r), rand.New(rand.NewPCG(1, 2))
	var crashes []*disktest.FS
	fsys.SetCapacity(fsys.Used() + free)
	fsys.SetHook(func(op disktest.Op) error {
		if op != disktest.Read && op != disktest.Open {
			crashes = append(crashes, fsys.Crash(rng), fsys.Crash(rng), fsys.Clone())
		}
		return nil
	})
	r.want(nil, mend())
	fsys.SetHook(nil)
	r.restart(fsys.Crash(nil), Options{}).wantSlots(0)
	after := read(r)
	for n, crashed := range crashes {
		restarted := r.restart(crashed, Options{})
		r.want(nil, errOf(restarted.shelf.Head()))
		for i, b := range read(restarted) {
			if b != before[i] && b != after[i] {
				r.t.Fatalf("power cut %d of %d has spoiled byte %d", n, len(crashes), i)
			}
		}
	}
}

func TestAPowerCutAtAnyWriteOfARepairInBatchesHarmsNoCell(t *testing.T) {
	for _, free := range []int64{0, 20 * page} {
		fsys := disktest.New()
		r := newRig(t, fsys, Options{Reserve: free == 0}, 300_000).putAll()
		r.rotEveryPage()
		r.want(nil, r.shelf.Sync())
		r.wantNoHarmFromPowerCuts(fsys, free, func() error { return r.restore(r.Slots[0]) })
	}
}

func TestAPowerCutAtAnyWriteOfARewriteInPlaceHarmsNoCell(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 300_000).putAll()
	r.failSync(fsys)
	r.wantNoHarmFromPowerCuts(fsys, 20*page, func() error { return r.store.Create(r.SignedLabel(2)) })
}

// B1565.
func TestAHostWithRoomFetchesADamagedSlotOnce(t *testing.T) {
	r := newRig(t, disktest.New(), Options{}, 8<<20).putAll()
	r.want(nil, r.mendInOneFetch())
}

// B1566. Another program takes each block that is free, or comes free.
func TestAHostWithNoFreeBlockMendsABadCell(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{Reserve: true}, 100_000).putAll()
	for _, damage := range []func(){func() { r.rot(r.bodyAt(0)) }, r.rotEveryPage} {
		damage()
		fsys.SetCapacity(fsys.Used())
		r.want(nil, r.restore(r.Slots[0]))
		r.wantSlots(0)
	}
}

func TestANearlyFullHostFetchesADamagedSlotOnce(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 8<<20).putAll()
	fsys.SetCapacity(fsys.Used() + maxSlack + 2<<20)
	knownbug.Shows(t, "B1565", r.mendInOneFetch())
}

// mendInOneFetch damages all of the first slot, and mends it. It returns an error if that took a second fetch.
func (r *rig) mendInOneFetch() error {
	r.rotEveryPage()
	s, fetches := r.Slots[0], 0
	r.want(nil, r.shelf.Restore(s.Place, s.Head, func(w io.Writer) error {
		fetches++
		return s.Write(w)
	}))
	if r.wantSlots(0); fetches > 1 {
		return fmt.Errorf("the slot was fetched %d times", fetches)
	}
	return nil
}

// noInodes is a disk that has blocks to spare, but makes no new file.
type noInodes struct{ disk.FS }

func (noInodes) Create(string) (disk.File, error) { return nil, syscall.ENOSPC }

// B1960.
func TestAHostThatCanMakeNoFileMendsASlotWheneverItIsKilled(t *testing.T) {
	fsys, opts := disktest.New(), Options{Reserve: true}
	r := newRig(t, fsys, opts, 100_000).putAll()
	r.rotEveryPage()
	r = r.restart(noInodes{fsys}, opts)
	var kills []*disktest.FS
	fsys.SetHook(func(op disktest.Op) error {
		if op != disktest.Read && op != disktest.Open {
			kills = append(kills, fsys.Clone())
		}
		return nil
	})
	r.want(nil, r.restore(r.Slots[0]))
	fsys.SetHook(nil)
	for _, killed := range kills {
		restarted := r.restart(noInodes{killed}, opts)
		restarted.want(nil, restarted.restore(r.Slots[0]))
		restarted.wantSlots(0)
	}
}
