package shelf

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

var (
	orderSeeds = flag.Uint64("order-seeds", 25, "how many runs each test of random orders makes")
	firstSeed  = flag.Uint64("first-seed", 0, "the seed of the first of those runs")
)

// attacker does to one shelf, at random, whatever keepers and operators can have done.
type attacker struct {
	*shelftest.Shelf
	store  *Store
	racing bool // orders overlap, so one cannot know what a purge or a handover takes

	mu     sync.Mutex
	serial uint32
	sent   []shelftest.Slot
	proved map[group.Place]bool // and not purged or handed over since
	proofs int
	trace  []string
	broken error
}

func newAttacker() *attacker {
	return &attacker{Shelf: shelftest.New(keeper, identity.ID{1}, 10, 5000, 20_000, 20_001, 40_000), proved: map[group.Place]bool{}}
}

func (a *attacker) locked(f func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	f()
}

func (a *attacker) log(format string, args ...any) {
	a.locked(func() { a.trace = append(a.trace, fmt.Sprintf(format, args...)) })
}

func (a *attacker) fail(format string, args ...any) {
	a.locked(func() { a.broken = errors.Join(a.broken, fmt.Errorf(format, args...)) })
}

// anySlot returns a slot that was sent before, or a file at one of so few offsets that most overlap.
func (a *attacker) anySlot(rng *rand.Rand) shelftest.Slot {
	s := a.Slots[rng.IntN(len(a.Slots))]
	s.Offset = rng.Int64N(20) * page
	a.locked(func() {
		if len(a.sent) > 0 && rng.IntN(2) == 0 {
			s = a.sent[rng.IntN(len(a.sent))]
		}
	})
	return s
}

var orders = strings.Fields(`label unseal old-label untrash put put put put-two put-half rebuild bad-rebuild expect
	seal seal-empty drop purge scrub prove prove prove prove prove`)

// act gives one order, and returns the slot that the host proved by it, if any.
func (a *attacker) act(rng *rand.Rand) (proved group.List) {
	order, s := orders[rng.IntN(len(orders))], a.anySlot(rng)
	var serial uint32
	a.locked(func() { a.serial++; serial = 1 + a.serial })
	var err error
	switch order {
	case "label":
		err = a.store.Create(a.SignedLabel(serial))
	case "unseal":
		err = a.store.CreateUnsealed(a.SignedLabel(serial))
	case "old-label":
		err = a.store.Create(a.SignedLabel(1))
	case "untrash":
		_, err = a.store.Untrash()
	default:
		var sh *Shelf
		if sh, err = a.store.Get(a.ID); err != nil {
			break
		}
		defer sh.Close()
		if order == "prove" {
			proved, err = a.prove(sh, s.Offset)
		} else {
			err = a.change(sh, order, s, serial, rng)
		}
	}
	a.log("%s, pages %d to %d: %v", order, s.Offset/page, s.End()/page, err)
	return proved
}

func (a *attacker) change(sh *Shelf, order string, s shelftest.Slot, serial uint32, rng *rand.Rand) error {
	list := group.List{s.Place}
	send := func(slots ...shelftest.Slot) { a.locked(func() { a.sent = append(a.sent, slots...) }) }
	switch order {
	case "put":
		send(s)
		return sh.Put(list, s.Upload(s.Reader()))
	case "put-two": // of which the second may lack its last byte
		next := a.anySlot(rng)
		next.Offset = s.End()
		send(s, next)
		body := bytes.NewReader(next.Body[:len(next.Body)-rng.IntN(2)])
		return sh.Put(append(list, next.Place), io.MultiReader(s.Upload(s.Reader()), next.Upload(body)))
	case "put-half":
		return sh.Put(list, s.Upload(io.LimitReader(s.Reader(), int64(len(s.Body)/2))))
	case "rebuild":
		send(s)
		return sh.Restore(s.Place, s.Head, s.Write)
	case "bad-rebuild":
		return sh.Restore(s.Place, s.Head, s.Spoiled().Write)
	case "expect":
		_, err := sh.Expect(list)
		return err
	case "seal", "seal-empty":
		if order == "seal-empty" {
			list = nil
		}
		seal := group.Seal{Mark: a.Label(serial).Mark, Group: a.ID.Group, Contents: list.Contents()}
		return sh.Seal(identity.Sign(keeper, seal), list.Encode())
	case "drop":
		return a.drop(sh, !a.racing && rng.IntN(2) == 0)
	case "purge":
		if a.racing {
			return nil
		}
		delete(a.proved, s.Place)
		return sh.Purge(list, sh.PurgeNonce(list))
	}
	return sh.Scrub(func(int) error { return nil })
}

// prove counts a slot as proved as soon as the host would answer for it, since a
// challenge draws only a few cells.
func (a *attacker) prove(sh *Shelf, offset int64) (group.List, error) {
	stored, err := sh.Keep(offset)
	if err != nil {
		return nil, err
	}
	return group.List{{Offset: offset, Entry: stored.Entry}}, nil
}

func (a *attacker) count(proved group.List) {
	a.locked(func() {
		for _, p := range proved {
			a.proved[p] = true
			a.proofs++
		}
	})
}

func (a *attacker) drop(sh *Shelf, hasSuccessor bool) error {
	head, _ := sh.Head()
	_, err := a.store.Drop(head.Label, func(kept group.List) error {
		for _, p := range a.provedPlaces() {
			if !kept.Has(p) {
				a.fail("the successor was not asked for the slot at page %d", p.Offset/page)
			}
		}
		if !hasSuccessor && len(kept) > 0 {
			return errors.New("there is no successor")
		}
		if hasSuccessor {
			clear(a.proved)
		}
		return nil
	})
	return err
}

func (a *attacker) provedPlaces() (places []group.Place) {
	a.locked(func() { places = slices.Collect(maps.Keys(a.proved)) })
	return places
}

// checkProved starts a host on a disk, destroys some copies of its log's first pages, and then
// fails unless every proved slot is whole, and would be asked of a successor.
func (a *attacker) checkProved(fsys *disktest.FS, after string, rng *rand.Rand) {
	if len(a.proved) == 0 {
		return
	}
	sh, err := must(Open(fsys, Options{Host: keeper})).Get(a.ID)
	if err != nil {
		a.fail("after %s: %v", after, err)
		return
	}
	defer sh.Close()
	for range rng.IntN(4) {
		if err := sh.file.Punch(logCopyAt(rng.IntN(2), rng.IntN(logCopies)), page); err != nil {
			a.fail("%v", err)
		}
	}
	kept, keptErr := sh.Kept()
	for p := range a.proved {
		if err := errors.Join(keptErr, sh.slotsIn(sh.file).verify(p)); err != nil || !kept.Has(p) {
			a.fail("after %s the slot at page %d is damaged or not kept: %v", after, p.Offset/page, err)
		}
	}
	if err := sh.file.Sync(); err != nil {
		a.fail("%v", err)
	}
}

// attack makes one run for each seed.
func attack(t *testing.T, run func(a *attacker, rng *rand.Rand)) {
	proofs := 0
	for seed := *firstSeed; seed < *firstSeed+*orderSeeds; seed++ {
		a := newAttacker()
		if run(a, rand.New(rand.NewPCG(seed, 0))); a.broken != nil {
			t.Fatalf("seed %d: %v\n%s", seed, a.broken, strings.Join(a.trace[max(0, len(a.trace)-60):], "\n"))
		}
		proofs += a.proofs
	}
	if t.Logf("%d proofs", proofs); proofs < int(*orderSeeds) {
		t.Error("too few slots were proved")
	}
}

// Orders come one at a time, so a seed replays. Calls fail, and the host is killed or
// loses power inside an order. After each, both are tried on a copy of the disk.
func TestNoCrashInsideAnOrderHarmsAProvedSlot(t *testing.T) {
	attack(t, func(a *attacker, rng *rand.Rand) {
		fsys, failOneIn := disktest.New(), []int{1 << 20, 60, 15}[rng.IntN(3)]
		a.store = must(Open(fsys, Options{Host: keeper}))
		for i := 0; i < 120 && a.broken == nil; i++ {
			if crashed := a.actUntilCrash(fsys, failOneIn, rng); crashed != nil {
				fsys, a.store = crashed, must(Open(crashed, Options{Host: keeper}))
			}
			a.checkProved(fsys.Crash(rng), "a power cut", rng)
			a.checkProved(fsys.Clone(), "a kill", rng)
		}
	})
}

// actUntilCrash gives one order. If the host crashes in it, it returns the disk that is left.
func (a *attacker) actUntilCrash(fsys *disktest.FS, failOneIn int, rng *rand.Rand) (crashed *disktest.FS) {
	callsLeft := -1
	if rng.IntN(4) == 0 {
		callsLeft = 1 + rng.IntN(1+rng.IntN(30))
	}
	fsys.SetHook(func(op disktest.Op) error {
		odds := 8 * failOneIn
		if op != disktest.Read {
			odds, callsLeft = failOneIn, callsLeft-1
		}
		if crashed == nil && callsLeft == 0 {
			crashed = fsys.Clone()
			cut := rng.IntN(3) > 0
			if a.log("crash before a %s; power cut: %v", op, cut); cut {
				crashed = crashed.Crash(rng)
			}
		} else if crashed == nil && rng.IntN(odds) == 0 {
			a.log("a %s fails", op)
			return syscall.EIO
		}
		return nil
	})
	defer fsys.SetHook(nil)
	if proved := a.act(rng); crashed == nil {
		a.count(proved)
	}
	return crashed
}

// Orders race each other, writes and syncs fail, and the power is cut between rounds.
func TestNoMixOfOrdersHarmsAProvedSlot(t *testing.T) {
	raceOrders(t, func(op disktest.Op) bool { return op != disktest.Read && rand.N(100) == 0 })
}

// Reads fail too, and so many syncs that the shelf is often being copied.
func TestNoMixOfOrdersHarmsAProvedSlotOnAFailingDisk(t *testing.T) {
	raceOrders(t, func(op disktest.Op) bool {
		return rand.N(200) == 0 || (op == disktest.Sync || op == disktest.SyncDir) && rand.N(12) == 0
	})
}

func raceOrders(t *testing.T, fails func(disktest.Op) bool) {
	attack(t, func(a *attacker, rng *rand.Rand) {
		fsys := disktest.New()
		a.racing = true
		for round := 0; round < 3 && a.broken == nil; round++ {
			a.store = must(Open(fsys, Options{Host: keeper}))
			fsys.SetHook(func(op disktest.Op) error {
				if fails(op) {
					return syscall.EIO
				}
				return nil
			})
			var attackers sync.WaitGroup
			for range 4 {
				rng := rand.New(rand.NewPCG(rng.Uint64(), 0))
				attackers.Go(func() {
					for range 40 {
						a.count(a.act(rng))
					}
				})
			}
			attackers.Wait()
			fsys = fsys.Crash(rng)
			a.checkProved(fsys, "a power cut", rng)
		}
	})
}
