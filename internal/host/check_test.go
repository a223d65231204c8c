package host

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// rot spoils one byte of a slot, in a cell that the tests' seeds do not draw.
func (r *rig) rot(s *shelftest.Shelf, i int) {
	r.t.Helper()
	at := r.locate(s, i)
	if err := overwrite(at.File, at.Offset+at.Length/3, 1); err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) confirmDuplicate(s *shelftest.Shelf, slots ...int) error {
	return errOf(r.confirm(api.Confirmation{Shelf: s.ID, Places: s.List(slots...)}))
}

func TestOneRottenByteFailsADuplicateAndThenEveryProof(t *testing.T) {
	r := newRig(t, time.Hour)
	for _, sealed := range []bool{false, true} {
		s := r.open(5000, 3<<20)
		r.want("", r.put(s, s.Slots[0]))
		r.want("", r.put(s, s.Slots[1]))
		r.want("", r.confirmDuplicate(s, 0, 1))
		if sealed {
			r.want("", r.seal(s, 2, 0, 1))
		}
		r.rot(s, 1)
		if got := r.challenge(s)[:2]; got != "++" {
			t.Fatalf("a challenge found the byte by itself: %q", got)
		}
		r.want(rpc.NotFound, r.confirmDuplicate(s, 0, 1))
		r.want("", r.confirmDuplicate(s, 0))
		if got := r.challenge(s)[:2]; got != "+-" {
			t.Errorf("sealed is %v, and a challenge gives %q", sealed, got)
		}
		r.want("", r.seal(s, 2, 0, 1))
		r.wantProofs(s, "+-+")
		r.awaitDamage(s)
	}
}

// slowDisk has the host hold a shelf on a disk whose reads take a millisecond, and counts them.
func (r *rig) slowDisk(sizes ...int64) (_ *shelftest.Shelf, reads *atomic.Int64) {
	fsys, reads := disktest.New(), new(atomic.Int64)
	r.restartOn(fsys)
	s := r.stock(sizes...)
	fsys.SetHook(func(op disktest.Op) error {
		if op == disktest.Read {
			reads.Add(1)
			time.Sleep(time.Millisecond)
		}
		return nil
	})
	return s, reads
}

func (r *rig) check(operator int, s *shelftest.Shelf, i int) error {
	return errOf(r.host.checkWhole(r.t.Context(), identity.ID{byte(operator)}, s.ID, []int64{s.Slots[i].Offset}))
}

func TestOperatorsWhoWaitTogetherShareACheckThatBeganAfterThem(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, time.Hour)
		s, reads := r.slowDisk(4 << 20)
		r.want("", r.check(0, s, 0))
		one := reads.Swap(0)

		var calls sync.WaitGroup
		for operator := range 200 {
			calls.Go(func() {
				if err := r.check(operator, s, 0); err != nil {
					t.Error(err)
				}
			})
			synctest.Wait() // The first is then under way when the others arrive.
		}
		calls.Wait()
		if got := reads.Load(); got != 2*one {
			t.Errorf("%d reads, where one check takes %d", got, one)
		}
	})
}

func TestChecksGiveWayToOtherWork(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, time.Hour)
		s, _ := r.slowDisk(16 << 20)
		took := func() time.Duration {
			began := time.Now()
			r.want("", r.check(0, s, 0))
			return time.Since(began)
		}
		atFloor := time.Duration(len(s.Slots[0].Body)-checkBurst) * time.Second / checkFloor
		if got := took(); got >= atFloor {
			t.Errorf("an idle host took %v", got)
		}
		for work, count := range map[string]*atomic.Int32{"a proof": &r.host.proofs, "a read": &r.host.reads, "a rebuilder's read": &r.host.helps} {
			count.Add(1)
			if got := took(); got < atFloor || got > 2*atFloor {
				t.Errorf("beside %s it took %v, want about %v", work, got, atFloor)
			}
			count.Add(-1)
		}
	})
}

func TestAnOperatorWithTooManyChecksIsBusyAndHoldsUpNoOther(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const share = maxChecks / 4
		sizes := []int64{1000, 1000}
		for range share {
			sizes = append(sizes, 2<<20)
		}
		r := newRig(t, time.Hour)
		s, _ := r.slowDisk(sizes...)
		var calls sync.WaitGroup
		defer calls.Wait()
		var done atomic.Int32
		for i := range share {
			calls.Go(func() {
				if err := r.check(1, s, 2+i); err != nil {
					t.Error(err)
				}
				done.Add(1)
			})
		}
		synctest.Wait()
		r.want(rpc.Busy, r.check(1, s, 0))
		r.want("", r.check(2, s, 1))
		if n := done.Load(); n > 0 {
			t.Errorf("the other operator waited for %d large slots", n)
		}
	})
}
