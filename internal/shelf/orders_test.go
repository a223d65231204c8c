package shelf

import (
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/ferrowood/holdfast/internal/disk/disktest"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/shelf/shelftest"
)

// attacker does to one shelf, at random, whatever keepers and operators can have done.
type attacker struct {
	*shelftest.Shelf
	store *Store
	order atomic.Uint32

	mu     sync.Mutex
	proved map[group.Place]bool // and synced
}

// anySlot returns one of the files, at one of so few offsets that most overlap.
func (a *attacker) anySlot(rng *rand.Rand) shelftest.Slot {
	s := a.Slots[rng.IntN(len(a.Slots))]
	s.Offset = rng.Int64N(48) * page
	return s
}

func (a *attacker) act(rng *rand.Rand) {
	s, order := a.anySlot(rng), a.order.Add(1)
	switch rng.IntN(12) {
	case 0:
		_ = a.store.Create(a.SignedLabel(order))
	case 1, 2:
		_ = a.store.CreateUnsealed(a.SignedLabel(order))
	}
	sh, err := a.store.Get(a.ID)
	if err != nil {
		return
	}
	defer sh.Close()
	list := group.List{s.Place}
	switch rng.IntN(12) {
	case 0, 1, 2:
		_ = sh.Put(list, s.Upload(s.Reader()))
	case 3:
		_ = sh.Put(list, s.Upload(io.LimitReader(s.Reader(), rng.Int64N(int64(len(s.Body))))))
	case 4:
		_ = sh.Restore(s.Place, s.Head, s.Spoiled().Write)
	case 5:
		_, _ = sh.Expect(list)
	case 6:
		list = list[:rng.IntN(2)]
		seal := group.Seal{Mark: a.Label(order).Mark, Group: a.ID.Group, Contents: list.Contents()}
		_ = sh.Seal(identity.Sign(keeper, seal), list.Encode())
	case 7:
		head, _ := sh.Head()
		_, _ = a.store.Drop(head.Label, func(kept group.List) error {
			if len(kept) > 0 {
				return errors.New("there is no successor")
			}
			return nil
		})
	case 8:
		if rng.IntN(8) == 0 {
			_ = sh.Restore(s.Place, s.Head, s.Write)
		}
	default:
		a.prove(sh, rng)
	}
}

// prove challenges one of the logged places, as a host does.
func (a *attacker) prove(sh *Shelf, rng *rand.Rand) {
	l, err := sh.log()
	if err != nil {
		return
	}
	logged := l.places()
	if len(logged) == 0 {
		return
	}
	offset := logged[rng.IntN(len(logged))].Offset
	sh.Keep(offset)
	if stored, err := sh.SlotToProve(offset); err == nil && stored.Verify() == nil && sh.Sync() == nil {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.proved[group.Place{Offset: offset, Entry: stored.Entry}] = true
	}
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
	const seeds = 25
	proved := 0
	for seed := range uint64(seeds) {
		fsys, rng := disktest.New(), rand.New(rand.NewPCG(seed, 0))
		a := &attacker{Shelf: shelftest.New(keeper, identity.ID{1}, 10, 5000, 20_000, 20_001, 60_000), proved: map[group.Place]bool{}}
		for round := range uint64(3) {
			a.store = must(Open(fsys, Options{}))
			fsys.SetHook(func(op disktest.Op) error {
				if fails(op) {
					return syscall.EIO
				}
				return nil
			})
			var attackers sync.WaitGroup
			for i := range uint64(4) {
				attackers.Go(func() {
					rng := rand.New(rand.NewPCG(seed, 1+4*round+i))
					for range 40 {
						a.act(rng)
					}
				})
			}
			attackers.Wait()
			fsys = fsys.Crash(rng)
			for p := range a.proved {
				f, err := fsys.Open(fileName(a.ID))
				if err == nil {
					err = verifySlot(f, a.ID, p)
				}
				if err != nil {
					t.Fatalf("seed %d, round %d: the slot at %d: %v", seed, round, p.Offset, err)
				}
			}
		}
		proved += len(a.proved)
	}
	if proved < seeds {
		t.Errorf("only %d slots were proved", proved)
	}
}
