package shelf

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// promise is what a shelf must hold, given all that has been confirmed.
type promise struct {
	order  uint32 // of its label; zero if there is no shelf
	sealed int64  // revision of its seal; zero if it is open
	slots  []int
}

type step struct {
	name string
	do   func(*Store) error
	then promise
}

// life is all that can be done to a shelf. Each step follows a restart, so every
// slot is kept.
func life(s *shelftest.Shelf) []step {
	on := func(do func(*Shelf) error) func(*Store) error {
		return func(store *Store) error {
			sh, err := store.Get(s.ID)
			if err != nil {
				return err
			}
			defer sh.Close()
			return do(sh)
		}
	}
	label := func(order uint32) func(*Store) error {
		signed := s.SignedLabel(order)
		return func(store *Store) error { return store.Create(signed) }
	}
	put := func(i int) func(*Store) error {
		return on(func(sh *Shelf) error {
			return sh.Put(group.List{s.Slots[i].Place}, s.Slots[i].Upload(s.Slots[i].Reader()))
		})
	}
	seal := func(revision int64, slots ...int) func(*Store) error {
		signed, list := s.Seal(revision, slots...)
		return on(func(sh *Shelf) error { return sh.Seal(signed, list) })
	}
	restore := on(func(sh *Shelf) error {
		_, err := sh.Expect(s.List(1))
		return errors.Join(err, sh.Restore(s.Slots[1].Place, s.Slots[1].Head, s.Slots[1].Write), sh.Sync())
	})
	drop := func(store *Store) error {
		_, err := store.Drop(s.Label(4), succeeded)
		return err
	}
	return []step{
		{"create", label(1), promise{1, 0, nil}},
		{"put 2", put(2), promise{1, 0, []int{2}}},
		{"put 0", put(0), promise{1, 0, []int{0, 2}}},
		{"put 3", put(3), promise{1, 0, []int{0, 2, 3}}},
		{"seal", seal(2, 0, 1, 2), promise{1, 2, []int{0, 2, 3}}},
		{"relabel", label(4), promise{4, 2, []int{0, 2, 3}}},
		{"fill a hole", restore, promise{4, 2, []int{0, 1, 2, 3}}},
		{"seal again", seal(5, 0, 1, 2), promise{4, 5, []int{0, 1, 2, 3}}},
		{"seal with a list that ends in the same place", seal(6, 1, 2), promise{4, 6, []int{0, 1, 2, 3}}},
		{"seal with a shorter list", seal(7, 1), promise{4, 7, []int{0, 1, 2, 3}}},
		{"seal with an empty list", seal(8), promise{4, 8, []int{0, 1, 2, 3}}},
		{"seal with a longer list", seal(9, 0, 1, 2, 3), promise{4, 9, []int{0, 1, 2, 3}}},
		{"drop", drop, promise{}},
	}
}

// keeps returns an error unless the disk holds what was promised either before
// a step or after it, part by part.
func keeps(fsys *disktest.FS, s *shelftest.Shelf, before, after promise) error {
	sh, err := must(Open(fsys, Options{})).Get(s.ID)
	if errors.Is(err, ErrMissing) && (before.order == 0 || after.order == 0) {
		return nil
	} else if err != nil {
		return err
	}
	defer sh.Close()
	head, _, err := sh.Describe()
	if err != nil {
		return err
	}
	if got := head.Label.Order; got != before.order && got != after.order {
		return fmt.Errorf("the label has order %d", got)
	}
	if got := head.Seal.Mark.Revision; got != before.sealed && got != after.sealed {
		return fmt.Errorf("the seal has revision %d", got)
	}
	kept, err := sh.Kept()
	if err != nil {
		return err
	}
	for _, i := range before.slots {
		if err := verifySlot(sh.file, s.ID, s.Slots[i].Place); err != nil {
			return fmt.Errorf("slot %d: %w", i, err)
		} else if !slices.Contains(kept, s.Slots[i].Place) {
			return fmt.Errorf("slot %d is not kept", i)
		}
	}
	return nil
}

// crashes runs a step, and calls check with what a power loss could leave
// before each of its writes and syncs.
func crashes(fsys *disktest.FS, rng *rand.Rand, tries int, do func(*Store) error, check func(*disktest.FS)) error {
	fsys.SetHook(func(op disktest.Op) error {
		if op != disktest.Read && op != disktest.Open {
			check(fsys.Crash(nil))
			for range tries {
				check(fsys.Crash(rng))
			}
		}
		return nil
	})
	defer fsys.SetHook(nil)
	return do(must(Open(fsys, Options{})))
}

// The power fails at every write of every step. The step is then ordered again,
// and the power fails at every write of that too, since it is the second failure
// that finds a shelf with only one good head.
func TestPowerLossAtEveryWrite(t *testing.T) {
	t.Parallel()
	s := shelftest.New(keeper, identity.ID{1}, 9000, 300_000, 20_000, 9000)
	fsys, rng := disktest.New(), rand.New(rand.NewPCG(1, 2))
	var before promise
	losses := 0
	for _, step := range life(s) {
		check := func(crashed *disktest.FS, before promise) {
			losses++
			if err := keeps(crashed, s, before, step.then); err != nil {
				t.Fatalf("%s: %v", step.name, err)
			}
		}
		// Most of the time goes to the disks of second failures. Nothing else uses those, so they are checked side by side.
		var checks errgroup.Group
		checks.SetLimit(4)
		checkAside := func(again *disktest.FS) {
			losses++
			checks.Go(func() error { return keeps(again, s, before, step.then) })
		}
		err := crashes(fsys, rng, 12, step.do, func(crashed *disktest.FS) {
			check(crashed, before)
			err := crashes(crashed, rng, 2, step.do, checkAside)
			if err == nil {
				check(crashed.Crash(rng), step.then)
			} else if step.then.sealed > 0 || !errors.Is(err, ErrStale) { // A torn upload keeps its place.
				t.Fatalf("%s, again: %v", step.name, err)
			}
		})
		if err := errors.Join(err, checks.Wait()); err != nil {
			t.Fatalf("%s: %v", step.name, err)
		}
		check(fsys.Crash(nil), step.then)
		before = step.then
	}
	t.Logf("%d power losses", losses)
}

// No step of [life] frees anything, as each follows a restart.
func TestPowerLossWhileASealFreesUploads(t *testing.T) {
	fsys, rng := disktest.New(), rand.New(rand.NewPCG(11, 12))
	r := newRig(t, fsys, Options{}, 9000, 30_000, 20_000, 9000, 9000).putAll().prove(1, 3)
	before, after := promise{1, 0, []int{0, 1, 3}}, promise{1, 2, []int{0, 1, 3}}
	fsys.SetHook(func(disktest.Op) error {
		for range 12 {
			if err := keeps(fsys.Crash(rng), r.Shelf, before, after); err != nil {
				t.Fatal(err)
			}
		}
		return nil
	})
	r.want(nil, r.shelf.Seal(r.Seal(2, 0, 3)))
	fsys.SetHook(nil)
	r.wantSlots(0, 1, 3)
	r.want(nil, keeps(fsys.Crash(nil), r.Shelf, after, after))
}

// A killed host's writes stay in the page cache, where the next host finds them.
// It must not confirm them, or build on them, before they are synced.
func TestKilledAtEveryWriteAndThenPowerLoss(t *testing.T) {
	t.Parallel()
	s := shelftest.New(keeper, identity.ID{1}, 9000, 30_000, 20_000, 9000)
	steps, rng := life(s), rand.New(rand.NewPCG(3, 4))
	var before promise
	for i, step := range steps {
		for calls, killed := 0, true; killed; calls++ {
			fsys := disktest.New()
			for _, earlier := range steps[:i] {
				if err := earlier.do(must(Open(fsys, Options{}))); err != nil {
					t.Fatal(err)
				}
			}
			fsys.SetHook(killAfter(calls))
			killed = step.do(must(Open(fsys, Options{}))) != nil
			err := crashes(fsys, rng, 6, step.do, func(crashed *disktest.FS) {
				if err := keeps(crashed, s, before, step.then); err != nil {
					t.Fatalf("%s, killed after %d calls, then cut off: %v", step.name, calls, err)
				}
			})
			if err := errors.Join(err, keeps(fsys.Crash(nil), s, step.then, step.then)); err != nil {
				t.Fatalf("%s, killed after %d calls: %v", step.name, calls, err)
			}
		}
		before = step.then
	}
}

func killAfter(calls int) disktest.Hook {
	return func(op disktest.Op) error {
		if op != disktest.Read && op != disktest.Open {
			if calls--; calls < 0 {
				return errors.New("killed")
			}
		}
		return nil
	}
}

// Each story leaves the shelf under a name that the folder has not synced.
func TestAProvedSlotOutlastsAPowerCutHoweverItsShelfGotItsName(t *testing.T) {
	for name, story := range map[string]func(*rig, *disktest.FS) *rig{
		"an old label brings it back from the trash": func(r *rig, _ *disktest.FS) *rig {
			r.want(nil, r.store.Create(r.SignedLabel(2)))
			r.putAll().drop(2)
			r.want(ErrStale, r.store.Create(r.SignedLabel(1)))
			return r.open()
		},
		"an untrash fails": func(r *rig, fsys *disktest.FS) *rig {
			r.putAll().drop(1)
			fsys.SetHook(failing(disktest.SyncDir, syscall.EIO))
			defer fsys.SetHook(nil)
			_, err := r.store.Untrash()
			r.want(syscall.EIO, err)
			return r.open()
		},
		"the host is killed as it makes it": func(r *rig, fsys *disktest.FS) *rig {
			var killed *disktest.FS
			fsys.SetHook(func(op disktest.Op) error {
				if op == disktest.SyncDir && killed == nil {
					killed = fsys.Clone()
				}
				return nil
			})
			return r.another(5000).restart(killed, Options{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			fsys := disktest.New()
			r := story(newRig(t, fsys, Options{}, 5000), fsys).putAll()
			must(r.shelf.Keep(0))
			store := must(Open(r.fs.(*disktest.FS).Crash(nil), Options{}))
			if !store.Has(r.ID) {
				t.Fatal("the shelf is gone")
			}
			r.store = store
			r.open().wantSlots(0)
		})
	}
}

// The bad cell shares a page with the header, so to tear that page loses every good cell.
func TestARepairThatFailsLeavesNoPageToTear(t *testing.T) {
	for name, c := range map[string]struct {
		op    disktest.Op
		skips int // calls of that kind that succeed once the replacement is synced
	}{
		"its second write fails": {disktest.Write, 1},
		"its sync fails":         {disktest.Sync, 0},
	} {
		t.Run(name, func(t *testing.T) {
			fsys, rng := disktest.New(), rand.New(rand.NewPCG(15, 16))
			r := newRig(t, fsys, Options{}, 100_000).putAll().prove(0)
			r.rot(r.bodyAt(0))
			r.rot(r.bodyAt(0) + 2*page)
			r.want(nil, r.shelf.Sync())

			copying := false
			fsys.SetHook(func(op disktest.Op) error {
				if copying = copying || op == disktest.SyncDir; copying && op == c.op {
					if c.skips--; c.skips == -1 {
						return syscall.EIO
					}
				}
				return nil
			})
			r.want(syscall.EIO, r.restore(r.Slots[0]))
			r.want(nil, fsys.Sync())
			for range 50 {
				crashed := r.restart(fsys.Crash(rng), Options{})
				r.want(nil, crashed.store.Create(r.SignedLabel(2))) // A shelf takes no write until it is copied.
				if _, err := crashed.restart(crashed.fs, Options{}).shelf.Slot(0); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}
