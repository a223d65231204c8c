package shelf

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// otherFiles returns other files for the rig's shelf, from offset zero on.
func (r *rig) otherFiles(sizes ...int64) *shelftest.Shelf {
	other := shelftest.New(keeper, r.Host, sizes...)
	other.ID = r.ID
	return other
}

// slotBytes returns all of the shelf's file from its first slot on.
func (r *rig) slotBytes() []byte {
	return must(io.ReadAll(io.NewSectionReader(r.shelf.file, SlotsAt, 1<<30)))
}

func TestWhatIsKept(t *testing.T) {
	r := newRig(t, disktest.New(), Options{}, 5000, 6000, 7000, 8000, 1<<20)
	for _, s := range r.Slots[:3] {
		r.want(nil, r.put(s))
	}
	finish := r.startPut(r.Slots[4])
	defer finish()
	r.wantKept()
	r.prove(0, 3, 4).wantKept(0)
	r.want(nil, r.shelf.Check(r.Slots[1].Place)) // as a rebuild does
	r.want(nil, r.restore(r.Slots[3]))
	r.rot(r.bodyAt(0))
	r.wantKept(0, 1, 3)

	r = r.restart(r.fs, Options{})
	r.wantKept(0, 1, 2, 3)
	r.want(nil, r.shelf.Seal(r.Seal(2, 1)))
	if unlisted := must(r.shelf.Unlisted()); !slices.Equal(unlisted, r.List(0, 2, 3)) {
		t.Errorf("%d slots are unlisted", len(unlisted))
	}
	if !must(isBlank(r.shelf.file, SlotsAt+r.Slots[4].Offset, 1<<20)) {
		t.Error("the upload that the restart cut short was not freed")
	}

	r.want(nil, r.shelf.Purge(r.List(0, 1, 2), r.shelf.PurgeNonce(r.List(0, 2, 3))))
	r.wantKept(1, 3)
}

// The upload lands while the disk is slow to read the slot's header for the challenge.
func TestAnUploadThatLandsDuringItsChallengeIsKept(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 5000)
	fsys.SetHook(func(disktest.Op) error {
		fsys.SetHook(nil)
		r.putAll()
		return nil
	})
	must(r.shelf.Keep(0))
	r.want(nil, r.shelf.Seal(r.Seal(2)))
	r.wantKept(0)
}

func TestOnlyTheSameSlotReplacesWhatCannotBeRead(t *testing.T) {
	garbage := bytes.Repeat([]byte{0xee}, page)
	for name, harm := range map[string]func(*rig){
		"a rotten header":     func(r *rig) { r.rot(SlotsAt + 60) },
		"a rotten entry":      func(r *rig) { r.rot(SlotsAt + 140) },
		"a later version":     func(r *rig) { must(r.shelf.file.WriteAt([]byte("holdfast slot v2"), SlotsAt)) },
		"a page of zeros":     func(r *rig) { r.want(nil, r.shelf.file.Punch(SlotsAt, page)) },
		"a page of garbage":   func(r *rig) { must(r.shelf.file.WriteAt(garbage, SlotsAt)) },
		"no head and no page": func(r *rig) { r.rot(100); r.rot(page + 100); r.rot(SlotsAt) },
		"no log":              func(r *rig) { r.want(nil, r.shelf.file.Punch(logAt, listsAt-logAt)); r.rot(r.bodyAt(0)) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, disktest.New(), Options{}, 50_000).putAll()
			harm(r)
			r = r.restart(r.fs, Options{})
			before, other := r.slotBytes(), r.otherFiles(50_001)

			r.want(nil, r.store.Create(r.SignedLabel(2)))
			r.want(ErrTaken, r.put(other.Slots[0]))
			r.want(nil, r.shelf.Seal(r.Seal(3)))
			r.want(nil, r.shelf.Seal(other.Seal(4, 0)))
			if usable := must(r.shelf.Expect(other.List(0))); len(usable) > 0 {
				t.Error("another file is expected there")
			}
			r.want(ErrTaken, r.restore(other.Slots[0]))
			r.want(slot.ErrDamaged, r.restore(r.Slots[0].Spoiled()))
			if !bytes.Equal(r.slotBytes(), before) {
				t.Fatal("the bytes were changed")
			}
			r.want(nil, r.restore(r.Slots[0]))
			r.wantSlots(0)
			r.wantKept(0)
		})
	}
}

func TestBytesThatNothingAccountsForStay(t *testing.T) {
	r := newRig(t, disktest.New(), Options{}, 50_000)
	must(r.shelf.file.WriteAt([]byte("from a later version"), SlotsAt+2*page))
	before := r.slotBytes()
	r.want(ErrTaken, r.put(r.Slots[0]))
	r.want(ErrTaken, r.restore(r.Slots[0]))
	r.want(nil, r.shelf.Seal(r.Seal(2)))
	if len(must(r.store.Shelves())) != 1 || !bytes.Equal(r.slotBytes(), before) {
		t.Error("the bytes are gone")
	}
}

func TestBytesThatNothingAccountsForGoToTheTrashBeforeARebuild(t *testing.T) {
	fsys, junk := disktest.New(), []byte("of no slot")
	r := newRig(t, fsys, Options{}, 50_000)
	must(r.shelf.file.WriteAt(junk, SlotsAt+2*page))
	if usable := must(r.shelf.Expect(r.List(0))); len(usable) != 1 {
		t.Fatal("the place is still taken")
	}
	r.want(nil, r.restore(r.Slots[0]))
	r.wantSlots(0)

	fsys = fsys.Crash(nil)
	names := slices.DeleteFunc(slices.Collect(maps.Keys(must(fsys.List()))), func(name string) bool { return !strings.HasSuffix(name, purgedSuffix) })
	if len(names) != 1 {
		t.Fatalf("the trash has %q", names)
	}
	got := make([]byte, len(junk))
	if must(must(fsys.Open(names[0])).ReadAt(got, purgedPlacesAt+group.PlaceSize+2*page)); !bytes.Equal(got, junk) {
		t.Errorf("the trash has %q", got)
	}
}

func TestNothingIsSetAsideBeyondTheLimit(t *testing.T) {
	const limit = 1 << 20
	fsys := disktest.New()
	r := newRig(t, fsys, Options{Space: limit}, 100_000)
	span := spanOf(r.Slots[0].Place)
	must(r.shelf.file.WriteAt(bytes.Repeat([]byte{1}, int(limit-span/2)), SlotsAt))
	r.shelf.measure()
	fsys.SetHook(func(disktest.Op) error {
		if used := fsys.Used(); used > limit {
			t.Errorf("%d bytes are used", used)
		}
		return nil
	})
	before := r.slotBytes()
	_, err := r.shelf.Expect(r.List(0))
	if r.want(ErrFull, err); !bytes.Equal(r.slotBytes(), before) {
		t.Error("the bytes are gone")
	}
}

func TestARebuildSetsNothingAsideThatALaterVersionMayHaveListed(t *testing.T) {
	r := newRig(t, disktest.New(), Options{}, 5000, 50_000)
	must(r.shelf.file.WriteAt([]byte("from a later version"), SlotsAt+r.Slots[1].Offset))
	r.want(nil, r.shelf.Seal(r.LaterSeal(2, nil, 1)))
	before := r.slotBytes()
	_, err := r.shelf.Expect(r.List(1))
	if r.want(ErrTaken, err); !bytes.Equal(r.slotBytes(), before) {
		t.Error("the bytes are gone")
	}
}

func TestAShelfOfALaterVersionIsNotChanged(t *testing.T) {
	for name, copies := range map[string][]int64{"both heads": {0, page}, "one head so far": {page}} {
		t.Run(name, func(t *testing.T) {
			fsys := disktest.New()
			r := newRig(t, fsys, Options{}, 5000, 6000)
			r.want(nil, r.put(r.Slots[0]))
			later := make([]byte, page)
			copy(later, magicStem+"2")
			putDigest(later)
			for _, at := range copies {
				must(r.shelf.file.WriteAt(later, at))
			}
			fsys.SetHook(func(op disktest.Op) error {
				if op == disktest.Write || op == disktest.Name {
					t.Errorf("the disk saw a %s", op)
				}
				return nil
			})
			r.want(ErrUnknownVersion, r.store.Create(r.SignedLabel(2)))
			r.want(ErrUnknownVersion, r.put(r.Slots[1]))
			r.want(ErrUnknownVersion, r.restore(r.Slots[1]))
			r.want(ErrUnknownVersion, r.shelf.Seal(r.Seal(2)))
			_, err := r.shelf.Kept()
			r.want(ErrUnknownVersion, err)
			r.scrub()
			r.wantDamaged(true)
			r.wantSlots(0)
		})
	}
}

func TestAListMayGrowOverSlotsRebuiltPastItsEnd(t *testing.T) {
	r := newRig(t, disktest.New(), Options{}, 5000, 6000, 7000)
	r.want(nil, r.put(r.Slots[0]))
	r.want(nil, r.shelf.Seal(r.Seal(2, 0)))
	r.want(nil, r.restore(r.Slots[1]))
	r.wantPlaces(r.List(0))
	r.want(nil, r.shelf.Seal(r.Seal(3, 0, 1, 2)))
	r.want(nil, r.restore(r.Slots[2]))
	r.wantPlaces(r.List(0, 1, 2))
	r.wantSlots(0, 1, 2)
}

func TestARebuildTakesThePlaceOfAnUploadThatNobodyChallenged(t *testing.T) {
	r := newRig(t, disktest.New(), Options{}, 5000, 6000).putAll()
	other := r.otherFiles(50_000)
	r.want(ErrTaken, r.put(other.Slots[0]))
	r.want(nil, r.restore(other.Slots[0]))
	r.Shelf = other
	r.restart(r.fs, Options{}).wantKept(0)
}

func TestTheLogOutlivesTheLossOfAnyOneCopyAndOfTheHead(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, slices.Repeat([]int64{10}, placesPerPage+1)...).putAll()
	var all []int
	for i := range r.Slots {
		all = append(all, i)
	}
	r.prove(all...).want(nil, r.shelf.Seal(r.Seal(2, 0)))
	for c := range 2 * logCopies {
		r.rot(logAt + int64(c)*page + 100)
		r = r.restart(fsys, Options{})
		r.wantKept(all...)
		r.scrub()
	}
	r.want(nil, r.shelf.file.Punch(0, headSize))
	r.restart(fsys, Options{}).wantKept(all...)
}

// A shelf is handed over once a successor has proved all that is kept.
func TestSlotsAreKeptEvenIfTheHeadLogAndListAreLost(t *testing.T) {
	r := sealedRig(t, disktest.New())
	r.want(nil, r.shelf.file.Punch(0, SlotsAt))
	r = r.restart(r.fs, Options{})
	r.want(nil, r.store.Create(r.SignedLabel(2)))
	r.wantKept(0, 1, 2)
	r.wantPlaces(r.List(0, 1, 2)) // by their tags: a forged slot would not be listed
}

func TestALostLogIsMadeAgainFromThePackingList(t *testing.T) {
	r := sealedRig(t, disktest.New())
	r.want(nil, r.shelf.file.Punch(logAt, listsAt-logAt))
	r = r.restart(r.fs, Options{})
	r.wantKept(0, 1, 2)
	r.scrub()
	r.want(nil, r.shelf.file.Punch(0, headSize))
	r.restart(r.fs, Options{}).wantKept(0, 1, 2)
}

// Uploads overlap each other's syncs, and the power fails at every write.
func TestNoConfirmedPlaceIsTornOutOfTheLog(t *testing.T) {
	fsys, rng := disktest.New(), rand.New(rand.NewPCG(5, 6))
	r := newRig(t, fsys, Options{}, slices.Repeat([]int64{10}, 2*placesPerPage)...)
	var mu sync.Mutex
	var confirmed group.List
	fsys.SetHook(func(op disktest.Op) error {
		if op != disktest.Write && op != disktest.Sync {
			return nil
		}
		mu.Lock()
		defer mu.Unlock()
		l := must(readLog(must(fsys.Crash(rng).Open(fileName(r.ID)))))
		if lost := confirmed.Without(l.places()); len(lost) > 0 {
			t.Errorf("%d of %d places were lost", len(lost), len(confirmed))
		}
		return nil
	})
	var uploads sync.WaitGroup
	for slots := range slices.Chunk(r.Slots, 15) {
		uploads.Go(func() {
			for _, s := range slots {
				if err := r.put(s); err != nil {
					t.Error(err)
				}
				mu.Lock()
				confirmed = append(confirmed, s.Place)
				mu.Unlock()
			}
		})
	}
	uploads.Wait()
}

// Each host is killed before it syncs, and leaves its copy of the log in the page cache.
func TestKillsInARowTearNoConfirmedPlaceOutOfTheLog(t *testing.T) {
	fsys, rng := disktest.New(), rand.New(rand.NewPCG(9, 10))
	r := newRig(t, fsys, Options{}, slices.Repeat([]int64{10}, 1+logCopies)...)
	r.want(nil, r.put(r.Slots[0]))
	for _, s := range r.Slots[1:] {
		r.want(nil, r.restart(fsys, Options{}).restore(s))
	}
	for range 100 {
		if kept := must(r.restart(fsys.Crash(rng), Options{}).shelf.Kept()); !kept.Has(r.Slots[0].Place) {
			t.Fatal("the place was lost")
		}
	}
}

func TestAnUploadCostsOneSync(t *testing.T) {
	fsys, syncs := disktest.New(), 0
	r := newRig(t, fsys, Options{}, slices.Repeat([]int64{10}, placesPerPage+1)...)
	r.shelf.Close() // Nobody holds a shelf open between uploads.
	fsys.SetHook(func(op disktest.Op) error {
		if op == disktest.Sync || op == disktest.SyncDir {
			syncs++
		}
		return nil
	})
	for _, s := range r.Slots {
		sh := must(r.store.Get(r.ID))
		r.want(nil, sh.Put(group.List{s.Place}, s.Upload(s.Reader())))
		must(sh.Keep(s.Offset))
		sh.Close()
	}
	if syncs != len(r.Slots) {
		t.Errorf("%d syncs for %d uploads", syncs, len(r.Slots))
	}
}

// The bad cell shares a page with the slot's header, so to tear that page would
// put every good cell out of reach.
func TestAPowerCutLeavesARepairUndoneOrDone(t *testing.T) {
	t.Parallel()
	fsys, rng := disktest.New(), rand.New(rand.NewPCG(7, 8))
	r := newRig(t, fsys, Options{}, 100_000).putAll()
	whole := r.slotBytes()
	r.rot(r.bodyAt(0))
	r.want(nil, r.shelf.Sync())
	damaged := r.slotBytes()
	check := func(crashed *disktest.FS) {
		got := r.restart(crashed, Options{}).slotBytes()
		if !bytes.Equal(got, whole) && !bytes.Equal(got, damaged) {
			t.Fatal("the slot is neither as it was nor repaired")
		}
		if files := must(crashed.List()); len(files) != 1 {
			t.Fatalf("left behind: %v", files)
		}
	}
	repair := func(store *Store) error {
		sh := must(store.Get(r.ID))
		defer sh.Close()
		return sh.Restore(r.Slots[0].Place, r.Slots[0].Head, r.Slots[0].Write)
	}
	r.want(nil, crashes(fsys, rng, 24, repair, func(crashed *disktest.FS) {
		// The power fails again while the next start finishes the work.
		r.want(nil, crashes(crashed, rng, 1, func(*Store) error { return nil }, check))
		check(crashed)
	}))
	r.restart(fsys.Crash(nil), Options{}).wantSlots(0)
}

func TestAShelfIsSealedOnADiskThatSomethingElseHasFilled(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, slices.Repeat([]int64{10}, 3*placesPerPage)...).putAll()
	var all []int
	for i := range r.Slots {
		all = append(all, i)
	}
	fsys.SetCapacity(fsys.Used())
	r = r.restart(fsys, Options{})
	r.want(nil, errors.Join(r.store.Create(r.SignedLabel(2)), r.shelf.Seal(r.Seal(2, all...))))
	r.wantPlaces(r.List(all...))
	r.scrub()
	r.wantDamaged(false)
}

func TestInspectShowsSlotsThatTheListOmits(t *testing.T) {
	dir := t.TempDir()
	r := newRig(t, disk.Dir(dir), Options{}, 5000, 6000, 7000).putAll().prove(1)
	r.want(nil, r.shelf.Seal(r.Seal(2, 0)))
	var unlisted []bool
	for report, err := range Inspect(dir) {
		if err != nil || !report.OK {
			t.Errorf("%+v: %v", report, err)
		}
		unlisted = append(unlisted, report.Unlisted)
	}
	if !slices.Equal(unlisted, []bool{false, true}) {
		t.Errorf("unlisted: %v", unlisted)
	}
}

// afterRead is a shelf's file that calls a function once, when a read has ended.
type afterRead struct {
	disk.File
	then func()
}

func (f *afterRead) ReadAt(p []byte, at int64) (int, error) {
	n, err := f.File.ReadAt(p, at)
	if then := f.then; then != nil {
		f.then = nil
		then()
	}
	return n, err
}

// A small slot is proved from the read that opened it, so the proof would pass.
func TestASlotThatIsFreedAsItIsOpenedIsNotProved(t *testing.T) {
	r := newRig(t, disktest.New(), Options{}, 5000, 6000).putAll()
	challenged := must(r.store.Get(r.ID))
	defer challenged.Close()
	challenged.file = &afterRead{challenged.file, func() { r.want(nil, r.shelf.Seal(r.Seal(2, 1))) }}
	_, err := challenged.Keep(0)
	r.wantSlots(1)
	r.want(slot.ErrAbsent, err)
}
