package shelf

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// forge writes a whole slot as a stranger would have it lie inside an upload.
func (r *rig) forge(to io.WriterAt, s shelftest.Slot) {
	r.want(nil, slot.Write(to, SlotsAt+s.Offset, s.Head, r.ID.Index, s.Reader()))
}

// withBody returns a true slot whose body is given. Under the rig's code, that is the
// second half of each stripe.
func (r *rig) withBody(like shelftest.Slot, body []byte) shelftest.Slot {
	layout, file := like.Entry.Layout(), make([]byte, like.Entry.Size)
	rest := body
	for i := range layout.Stripes() {
		start, _, _, block := layout.Stripe(i)
		rest = rest[copy(file[start+int64(block):][:block], rest):]
	}
	head := must(slot.Encode(r.Code, bytes.NewReader(file), int64(len(file)), func([][]byte) error { return nil }))
	return shelftest.Slot{Place: group.Place{Offset: like.Offset, Entry: head.Entry}, Head: head, Body: body}
}

// holding returns a true slot at the place of another, whose body has what a disk has there.
func (r *rig) holding(like shelftest.Slot, image io.ReaderAt) shelftest.Slot {
	body := make([]byte, len(like.Body))
	_, _ = image.ReadAt(body, SlotsAt+like.Offset+like.Entry.Layout().BodyAt()) // The rest is zeros.
	return r.withBody(like, body)
}

// The forged slot begins inside an upload, and its body has every byte of the next slot.
// An old copy of the log has its place, and lacks the true one's.
func TestAWholeForgedSlotCoversNoTrueOne(t *testing.T) {
	for name, order := range map[string]func(*rig) error{
		"a purge": func(r *rig) error { return r.shelf.Purge(r.List(0), r.shelf.PurgeNonce(r.List(0))) },
		"a drop, to a successor that lacks the true one": func(r *rig) error {
			_, err := r.store.Drop(r.Label(1), func(kept group.List) error {
				if slices.Contains(kept, r.Slots[2].Place) {
					return ErrTaken
				}
				return nil
			})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			fsys := disktest.New()
			r := newRig(t, fsys, Options{}, 2<<20, 1<<20, 5000)
			forged, outer, victim := &r.Slots[0], &r.Slots[1], &r.Slots[2]
			outer.Offset = 0
			forged.Offset, victim.Offset = 32*page, outer.End()

			// The forger is even given the victim's tag, which it has no way to learn.
			rehearsal := r.restart(fsys.Crash(nil), Options{})
			r.want(nil, rehearsal.put(*victim))
			*forged = r.holding(*forged, rehearsal.shelf.file)
			r.want(slot.ErrDamaged, r.put(forged.Spoiled()))
			r.want(nil, r.shelf.Sync())

			image := must(disktest.New().Create("image"))
			r.forge(image, *forged)
			*outer = r.holding(*outer, image)
			r.want(nil, r.put(*outer))
			r.want(nil, r.put(*victim))
			r.want(nil, r.shelf.file.Truncate(SlotsAt+forged.End()))

			r = r.prove(2).restart(&badSectors{fsys, logCopyAt(0, 1), listsAt}, Options{})
			r.wantSlots(0, 1, 2)
			err := order(r)
			r.wantSlots(0, 1, 2)
			r.want(ErrTaken, err)
		})
	}
}

// The old log has another file at the slot's offset, and the header that would say so
// cannot be read for the moment.
func TestTwoBadSectorsCostNoSlot(t *testing.T) {
	r := oldLog(t, 0, 0, 5000, 6000)
	both := r.restart(&badSectors{r.fs, SlotsAt, SlotsAt + page}, Options{})
	repair := both.restore(r.Slots[0])
	_, drop := both.store.Drop(r.Label(1), succeeded)
	r.wantSlots(1)
	r.want(ErrTaken, repair)
	r.want(ErrTaken, drop)
}

// If the header came back, it would hide the second slot, which lies in its span.
func TestAFreedSlotDoesNotComeBackOverTheNext(t *testing.T) {
	fsys, rng := disktest.New(), rand.New(rand.NewPCG(13, 14))
	r := newRig(t, fsys, Options{}, 100_000, 5000)
	r.Slots[1].Offset = 4 * page
	r.want(nil, r.put(r.Slots[0]))
	r.want(nil, r.restore(r.Slots[1]))
	for range 200 {
		crashed := r.restart(fsys.Crash(rng), Options{})
		if _, err := crashed.shelf.Slot(0); err == nil {
			t.Fatal("the freed slot's header came back")
		}
	}
}

func TestSlotsOutlastTheLossOfTheHostsKey(t *testing.T) {
	r := newRig(t, disktest.New(), Options{Host: keeper}, 5000).putAll()
	r = r.restart(r.fs, Options{Host: identity.NewNetwork()})
	r.want(slot.ErrAbsent, r.shelf.Check(r.Slots[0].Place))
	r.want(nil, r.shelf.Seal(r.Seal(2)))
	r.wantKept(0)
	r.wantSlots(0)
	r.want(nil, r.restore(r.Slots[0]))
	r.want(nil, r.shelf.Check(r.Slots[0].Place))
}

// nested returns a shelf whose first slot is true, and has the second forged inside it.
func nested(t *testing.T) *rig {
	r := newRig(t, disktest.New(), Options{}, 1<<20, 5000)
	r.Slots[1].Offset = 32 * page
	image := must(disktest.New().Create("image"))
	r.forge(image, r.Slots[1])
	r.Slots[0] = r.holding(r.Slots[0], image)
	return r
}

func TestADamagedSlotWithAForgedOneInsideIsRepairedOrPurged(t *testing.T) {
	for name, rotAt := range map[string]int64{"its header": 60, "its body": 100 * page} {
		damaged := func(t *testing.T) *rig {
			r := nested(t)
			r.want(nil, r.put(r.Slots[0]))
			r.rot(SlotsAt + rotAt)
			r = r.restart(r.fs, Options{})
			r.wantSlots(1)
			r.wantKept(0)
			return r
		}
		t.Run(name, func(t *testing.T) {
			r := damaged(t)
			r.want(nil, r.restore(r.Slots[0]))
			r.wantSlots(0, 1)
			r = damaged(t)
			r.want(nil, r.shelf.Purge(r.List(0), r.shelf.PurgeNonce(r.List(0))))
			r.wantKept()
		})
	}
}

func TestTheRemainsOfAnUploadAreFreedWhateverIsForgedInThem(t *testing.T) {
	r := nested(t)
	defer r.startPut(r.Slots[0])()
	r.want(nil, r.shelf.Sync())
	crashed := r.restart(r.fs.(*disktest.FS).Crash(nil), Options{})
	crashed.wantSlots(1)
	crashed.want(nil, crashed.shelf.Seal(r.Seal(2)))
	if left := must(crashed.store.Shelves()); len(left) > 0 {
		t.Error("the shelf is still there")
	}
}

// A rebuild would count it as made, and it would be freed with the upload.
func TestAForgedSlotPassesNoCheck(t *testing.T) {
	r := nested(t)
	defer r.startPut(r.Slots[0])()
	r.wantSlots(1)
	r.want(slot.ErrAbsent, r.shelf.Check(r.Slots[1].Place))
}

// A place inside a file of zeros is blank, and yet taken.
func TestNothingIsWrittenOverTheZerosOfASlotThatTheLogHasLost(t *testing.T) {
	r := newRig(t, disktest.New(), Options{}, 1<<20, 5000)
	r.Slots[0], r.Slots[1].Offset = r.withBody(r.Slots[0], make([]byte, len(r.Slots[0].Body))), 32*page
	r.want(nil, r.put(r.Slots[0]))
	r.prove(0).want(nil, r.shelf.file.Punch(logAt, listsAt-logAt))
	r = r.restart(r.fs, Options{})
	put, restored := r.put(r.Slots[1]), r.restore(r.Slots[1])
	r.wantSlots(0)
	r.want(ErrTaken, put)
	r.want(ErrTaken, restored)
}

// The first seal fails before it is written, and nobody has challenged the slot.
func TestASlotThatAnyListHasNamedIsKept(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 5000).putAll()
	fsys.SetHook(failing(disktest.Write, syscall.EIO))
	r.want(syscall.EIO, r.shelf.Seal(r.Seal(2, 0)))
	fsys.SetHook(nil)
	r.want(nil, r.shelf.Seal(r.Seal(3)))
	r.wantSlots(0)
}

// The upload fails while the seal that names its first slot is being written.
func TestAFailedUploadTakesBackNoSlotThatIsBeingListed(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 5000, 70_000)
	first, second := r.Slots[0], r.Slots[1]
	body, w := io.Pipe()
	done := make(chan error)
	go func() {
		done <- r.shelf.Put(r.List(0, 1), io.MultiReader(first.Upload(first.Reader()), second.Upload(body)))
	}()
	must(w.Write(second.Body[:1]))
	fsys.SetHook(func(op disktest.Op) error {
		if op == disktest.Write {
			fsys.SetHook(nil)
			w.Close()
			r.want(io.ErrUnexpectedEOF, <-done)
		}
		return nil
	})
	r.want(nil, r.shelf.Seal(r.Seal(2, 0, 1)))
	r.wantSlots(0)
}

func TestARestartDoesNotForgetAFailedSync(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 5000)
	r.want(nil, r.restore(r.Slots[0]))
	r.failSync(fsys)
	r = r.restart(fsys, Options{})
	r.want(disk.ErrUnsynced, r.shelf.Sync())
	r.wantDamaged(true)
	if err := r.shelf.Check(r.Slots[0].Place); err == nil || IsLoss(err) {
		t.Errorf("a slot that may not be on the disk gives: %v", err)
	}

	r.want(nil, r.store.Create(r.SignedLabel(2)))
	r = r.restart(fsys, Options{})
	r.wantDamaged(false)
	r.want(nil, r.shelf.Check(r.Slots[0].Place))
}

// The log loses the true slot's place, a keeper's key has an upload begin at the forged
// one's, and the admin purges whatever the host then reports as unlisted.
func TestAPurgeOfASlotForgedInsideAProvedOneFreesNothing(t *testing.T) {
	r := nested(t)
	r.want(nil, r.put(r.Slots[0]))
	r.prove(0).rot(logCopyAt(0, 0)) // An open shelf has one copy of its newest page.
	r = r.restart(r.fs, Options{})
	_ = r.put(r.Slots[1])
	r.want(nil, r.shelf.Seal(r.Seal(2, 0)))
	for _, places := range []group.List{must(r.shelf.Unlisted()), r.List(1)} {
		_ = r.shelf.Purge(places, r.shelf.PurgeNonce(places))
		r.want(nil, verifySlot(r.shelf.file, r.ID, r.Slots[0].Place))
	}
}

// A restored catalog gives a shelf a list that omits its later files.
func TestAnUnreadableLogHidesNoUnlistedSlot(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 5000, 5000).putAll().prove(0, 1)
	r.want(nil, r.shelf.Seal(r.Seal(2, 0)))
	if len(must(r.shelf.Unlisted())) != 1 {
		t.Fatal("the second slot is not kept")
	}
	fsys.SetBadSectors(func(at int64) bool { return logAt <= at && at < listsAt })
	r = r.restart(fsys, Options{})
	if unlisted := must(r.shelf.Unlisted()); !slices.Equal(unlisted, r.List(1)) {
		t.Errorf("without its log, the shelf keeps %v beyond its list", unlisted)
	}
	fsys.SetBadSectors(func(at int64) bool { return logAt <= at && at < SlotsAt })
	if unlisted := must(r.shelf.Unlisted()); !slices.Equal(unlisted, r.List(0, 1)) || r.shelf.HidesFiles(nil, unlisted) || !r.shelf.HidesFiles(nil, nil) {
		t.Errorf("without its log and list, the shelf keeps %v", unlisted)
	}
	fsys.SetBadSectors(func(at int64) bool { return logAt <= at })
	r.want(ErrHidden, errOf(r.shelf.Unlisted()))
}

// As above, but the log reads as zeros, with no error.
func TestABlankLogHidesNoUnlistedSlot(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 5000, 5000).putAll().prove(0, 1)
	r.want(nil, r.shelf.Seal(r.Seal(2, 0)))
	if len(must(r.shelf.Unlisted())) != 1 {
		t.Fatal("the second slot is not kept")
	}
	must(r.shelf.file.WriteAt(make([]byte, listsAt-logAt), logAt))
	r = r.restart(fsys, Options{})
	r.want(nil, r.shelf.slotsIn(r.shelf.file).verify(r.Slots[1].Place))
	if unlisted := must(r.shelf.Unlisted()); len(unlisted) != 1 || unlisted[0] != r.Slots[1].Place {
		t.Errorf("beyond its list the shelf keeps %v", unlisted)
	}
}
