package shelf

import (
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// cutsAtEachSync runs f, and returns some disks that a power cut before each sync could leave.
func cutsAtEachSync(fsys *disktest.FS, f func()) (cuts []*disktest.FS) {
	rng := rand.New(rand.NewPCG(1, 2))
	fsys.SetHook(func(op disktest.Op) error {
		for i := 0; op == disktest.Sync && i < 30; i++ {
			cuts = append(cuts, fsys.Crash(rng))
		}
		return nil
	})
	defer fsys.SetHook(nil)
	f()
	return cuts
}

func TestASlotThatAPowerCutToreIsNeverProved(t *testing.T) {
	for name, story := range map[string]struct{ before, torn func(*rig) }{
		"an upload": {
			func(r *rig) {},
			func(r *rig) { r.want(nil, r.put(r.Slots[0])) },
		},
		"a rebuild on a sealed shelf": {
			func(r *rig) { r.want(nil, r.shelf.Seal(r.Seal(1, 0))) },
			func(r *rig) { r.want(nil, errors.Join(r.restore(r.Slots[0]), r.shelf.Sync())) },
		},
		"a purge": {
			func(r *rig) { r.want(nil, r.putAll().prove(0).shelf.Seal(r.Seal(1, 1))) },
			func(r *rig) { r.want(nil, r.shelf.Purge(r.List(0), r.shelf.PurgeNonce(r.List(0)))) },
		},
	} {
		t.Run(name, func(t *testing.T) {
			fsys, torn := disktest.New(), 0
			r := newRig(t, fsys, Options{}, 40_000, 10)
			story.before(r)
			for _, cut := range cutsAtEachSync(fsys, func() { story.torn(r) }) {
				r := r.restart(cut, Options{})
				if stored, err := r.shelf.Slot(0); err != nil || stored.Verify() == nil {
					continue
				}
				torn++
				for range 2 { // Neither a seal nor a scrub may vouch for it to the next process.
					if _, err := r.shelf.Keep(0); !IsLoss(err) {
						t.Fatalf("a challenge of a torn slot gave: %v", err)
					}
					r.want(nil, r.shelf.Seal(r.Seal(2, 0)))
					r.scrub()
					r = r.restart(cut.Clone(), Options{})
				}
			}
			if torn == 0 {
				t.Fatal("no cut tore the slot")
			}
		})
	}
}

func TestOnlyShelvesThatWereBeingWrittenAreReadInFullAfterARestart(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 2_000_000, 10).putAll()
	restart := func() {
		fsys = fsys.Crash(nil)
		r = r.restart(fsys, Options{})
	}
	// A rotten cell shows whether the slot is read, at no cost to a challenge that misses it.
	wantRead := func(when string, want bool) {
		t.Helper()
		r.rot(r.bodyAt(0) + 100_000)
		defer r.rot(r.bodyAt(0) + 100_000)
		if _, err := r.shelf.Keep(0); (err != nil) != want {
			t.Fatalf("%s, a challenge of a rotten slot gave: %v", when, err)
		}
	}
	wantRead("after its upload", false)
	restart()
	wantRead("on a shelf that was open", true)
	r.prove(0)
	wantRead("once it has been read", false)

	r.want(nil, r.shelf.Seal(r.Seal(1, 0, 1)))
	r.scrub()
	restart()
	wantRead("after a scrub", false)

	r.rot(r.bodyAt(1))
	r.want(nil, r.restore(r.Slots[1]))
	wantRead("after another slot's repair", false)
	r.want(nil, r.shelf.Seal(r.Seal(1, 0, 1)))
	restart()
	wantRead("after the seal that ends a repair", false)
}

// tearInARepair returns a shelf whose slot a repair has torn, when its sync failed.
func tearInARepair(t *testing.T) (*rig, *disktest.FS) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 40_000).putAll()
	r.rot(r.bodyAt(0))
	var syncs atomic.Int32
	fsys.SetHook(func(op disktest.Op) error {
		if op == disktest.Sync && syncs.Add(1) == 2 { // The first is the replacement's.
			return syscall.EIO
		}
		return nil
	})
	r.want(syscall.EIO, r.restore(r.Slots[0]))
	r.want(nil, r.shelf.file.Punch(SlotsAt, page))
	return r, fsys
}

func TestARepairWhoseSyncFailedIsFinishedAtTheNextStart(t *testing.T) {
	r, fsys := tearInARepair(t)
	r.restart(fsys.Clone(), Options{}).wantSlots(0)
}

func TestARepairWhoseSyncFailedIsFinishedWhenTheShelfIsCopied(t *testing.T) {
	r, _ := tearInARepair(t)
	r.create().wantSlots(0)
}

// A power cut can leave the file too short for a slot that ends in zeros. Any later write beyond it makes it whole.
func TestASlotIsNotProvedBeforeTheLengthOfItsFileIsDurable(t *testing.T) {
	fsys := disktest.New()
	r := newRig(t, fsys, Options{}, 10, 5000)
	r.want(nil, r.put(r.Slots[0]))
	r.want(nil, r.shelf.file.Truncate(r.bodyAt(0)+int64(len(r.Slots[0].Body))-1))
	fsys = fsys.Clone()
	r = r.restart(fsys, Options{})
	r.want(nil, r.shelf.Sync())
	r.want(nil, r.restore(r.Slots[1]))
	must(r.shelf.Keep(0))
	r = r.restart(fsys.Crash(nil), Options{})
	r.want(nil, verifySlot(r.shelf.file, r.ID, r.Slots[0].Place))
}
