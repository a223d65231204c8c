package shelf

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/slot"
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
	knownbug.Shows(t, "B441", r.restore(s))
}

// The previous release put the whole slot in that file.
func TestARepairIsFinishedFromAFileWithEveryPage(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 100_000).putAll().prove(0)
	s := r.Slots[0]
	f := must(fsys.Create(replacementName(r.ID, s.Offset)))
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
	fsys.SetCapacity(fsys.Used() + 2*hole + 2*roomStep)
	r.want(nil, r.restore(s))
	r.wantSlots(0)
}

func TestARepairThatCannotFitLeavesTheTrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := disktest.New()
		r := newRig(t, fsys, Options{}, 4<<20).putAll().prove(0)
		r.another(500_000).putAll().drop(1)
		r = r.restart(fsys, Options{Space: fsys.Used() * 5 / 4})
		time.Sleep(2 * day)
		s := r.Slots[0]
		must(r.shelf.file.WriteAt(bytes.Repeat([]byte{1}, int(spanOf(s.Place))), SlotsAt+s.Offset))
		r.want(ErrFull, r.restore(s))
		var err error
		if len(r.store.InTrash()) == 0 {
			err = errors.New("the trash gave way to a repair that failed")
		}
		knownbug.Shows(t, "B641", err)
	})
}
