package rebuild

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

var sizes = []int64{0, 1000, 600 << 10, 64 << 10}

func TestARebuildIsKeptUntilAKeeperEndsIt(t *testing.T) {
	r := newRig(t, sizes...)
	r.wantWhole(r.rebuild())
	r.wantWhole(r.await(0))
	if got := r.Building(); !slices.Equal(got, []group.ShelfID{shelfOf(0)}) || r.Spare() != usualAtOnce {
		t.Errorf("building %v with %d to spare", got, r.Spare())
	}
	r.End(shelfOf(0))
	r.want(rpc.NotFound, errOf(r.await(0)))
	if got := must(r.store.Shelves()); len(got) != 1 || len(r.Building()) != 0 {
		t.Errorf("after the end: shelves %v, building %v", got, r.Building())
	}
}

func TestGoodSlotsAreKept(t *testing.T) {
	r := newRig(t, sizes...)
	r.wantWhole(r.rebuild())
	r.startOn(r.disk)
	r.sources = nil
	r.wantWhole(r.rebuild())
}

func TestHolesAreReportedAndFilledLater(t *testing.T) {
	r := newRig(t, sizes...)
	all := r.sources
	r.sources = all[:r.code.K-1]
	// An empty file is all head, which one source can give.
	want := []int64{r.places[1].Offset, r.places[2].Offset, r.places[3].Offset}
	if p := must(r.rebuild()); !p.Done || !slices.Equal(p.Holes, want) || p.Miscoded != nil {
		t.Fatalf("got %+v, want holes at %v", p, want)
	}
	r.sources = all
	r.wantWhole(r.rebuild())
}

func TestARebuildUnderWayTakesANewOrder(t *testing.T) {
	r := newRig(t, sizes...)
	few := r.order(0, 1)
	few.Sources = few.Sources[:1]
	r.want("", r.Start(few))
	r.want("", r.Start(r.order(0, 2)))
	if err := r.Start(few); !errors.Is(err, shelf.ErrStale) {
		t.Errorf("an older order gave %v", err)
	}
	r.open()
	r.wantWhole(r.await(0))
	sh := must(r.store.Get(shelfOf(0)))
	defer sh.Close()
	if order := must(sh.Head()).Label.Order; order != 2 {
		t.Errorf("the shelf has the label of order %d", order)
	}
}

func TestTheHostSetsItsOwnPace(t *testing.T) {
	r := newRig(t, sizes...)
	for n := range usualAtOnce {
		r.want("", r.Start(r.order(n, 1)))
	}
	r.want(rpc.Busy, r.Start(r.order(99, 1)))
	r.want("", r.Start(r.order(0, 1))) // A repeated order is no new work.
	if p := must(r.Await(t.Context(), api.RebuildWait{Shelf: shelfOf(0)})); p.Done || p.Spare != 0 {
		t.Errorf("got %+v while the helpers hold back", p)
	}
	r.End(shelfOf(1))
	r.want("", r.Start(r.order(99, 1)))
}

func TestAHostWithNoLinkToSpareTakesAnOrderOnlyForAStandbyThatItHas(t *testing.T) {
	r := newRig(t, sizes...)
	r.wantWhole(r.rebuild())
	r.End(shelfOf(0))
	r.gate = make(chan struct{})
	r.down.Store(10)
	r.want("", r.Start(r.order(1, 1)))
	held, lacked := r.order(0, 2), r.order(9999, 1)
	r.want(rpc.Busy, r.Start(held))
	held.Standby, lacked.Standby = true, true
	r.want(rpc.Busy, r.Start(lacked))
	r.want("", r.Start(held))
	r.wantWhole(r.await(0)) // while the helpers hold back
}

func TestASlowHostRefusesTheSecondKeeperThatTakesUpItsOffer(t *testing.T) {
	r := newRig(t, sizes...)
	r.down.Store(10)
	r.want("", r.Start(r.order(0, 1)))
	r.want(rpc.Busy, r.Start(r.order(1, 1)))
}

func TestAnExtraRebuildKeepsNoFirstOneAway(t *testing.T) {
	r := newRig(t, sizes...)
	r.down.Store(10)
	extra := r.order(0, 1)
	extra.Extra = true
	r.extras.Store(shelfOf(0).Group, true)
	r.want("", r.Start(extra))
	r.want("", r.Start(r.order(1, 1)))
}

func TestRoomIsCountedOverAllRebuilds(t *testing.T) {
	r := newRig(t, sizes...)
	r.disk.SetCapacity(1 << 30)
	r.disk.SetCapacity(1<<30 - r.store.Free() + spanOf(r.places)*3/2)
	r.want("", r.Start(r.order(0, 1)))
	r.want(rpc.Busy, r.Start(r.order(1, 1)))
	r.open()
	r.wantWhole(r.await(0))
	r.wantWhole(r.rebuild()) // It needs no room for what it has.
}

// B200: a host with room for a shelf once must be able to finish it.
func TestWhatThereIsOfAShelfCountsAsRoomForIt(t *testing.T) {
	for name, leave := range map[string]func(*rig){
		"an unfinished slot": func(r *rig) {
			var killed *disktest.FS
			r.disk.SetHook(func(disktest.Op) error {
				if killed == nil && r.disk.Used() > spanOf(r.places)*3/4 {
					killed = r.disk.Clone()
				}
				return nil
			})
			r.wantWhole(r.rebuild())
			r.startOn(killed)
		},
		"a shelf in the trash": func(r *rig) {
			r.wantWhole(r.rebuild())
			r.End(shelfOf(0))
			must(r.store.Drop(must(r.order(0, 1).Label.Peek()), func(group.List) error { return nil }))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 8<<20)
			leave(r)
			r.disk.SetCapacity(1 << 30)
			r.disk.SetCapacity(1<<30 - r.store.Free() + spanOf(r.places)/2)
			r.wantWhole(r.rebuild())
		})
	}
}

func TestOrdersWhosePartsDisagreeAreRefused(t *testing.T) {
	r := newRig(t, sizes...)
	otherSeal, shortList := r.order(0, 1), r.order(0, 1)
	otherSeal.Seal, shortList.List = r.order(1, 1).Seal, r.places[1:].Encode()
	r.code.N++
	for _, o := range []api.RebuildOrder{{}, otherSeal, shortList, r.order(0, 1)} {
		r.want(rpc.Usage, r.Start(o))
	}
}

func TestWorkThatNoKeeperAsksAboutIsForgotten(t *testing.T) {
	r := newRig(t, sizes...)
	r.deadline = 50 * time.Millisecond
	r.startOn(r.disk)
	r.want("", r.Start(r.order(0, 1)))
	for end := time.Now().Add(time.Minute); len(r.Building()) > 0; time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("the rebuild is still there")
		}
	}
}

// At each call on the disk in turn, the disk fails for good and the power goes.
// The rebuild must fail rather than report holes, and the next must finish it.
func TestADiskThatFailsAtAnyPoint(t *testing.T) {
	r := newRig(t, sizes...)
	errBroken := errors.New("the disk is unplugged")
	for failAt := int64(1); ; failAt++ {
		r.startOn(disktest.New())
		var calls atomic.Int64
		r.disk.SetHook(func(op disktest.Op) error {
			if op != disktest.Read && calls.Add(1) >= failAt {
				return errBroken
			}
			return nil
		})
		p, err := r.rebuild()
		if calls.Load() < failAt {
			r.wantWhole(p, err)
			return
		} else if !errors.Is(err, errBroken) || p.Done {
			t.Fatalf("failure at call %d: got %+v, %v", failAt, p, err)
		}
		r.startOn(r.disk.Crash(rand.New(rand.NewPCG(1, uint64(failAt)))))
		r.wantWhole(r.rebuild())
	}
}

func TestPace(t *testing.T) {
	const down = 1000
	var p pace
	var now time.Time
	var received int64
	// run keeps the host as full as it allows, while it receives at some rate.
	run := func(rate, memoryEach int64) (l load) {
		for range 20 {
			for l = (load{down: down}); p.room(l) > 0; l.running++ {
				l.memory += memoryEach
			}
			now, received = now.Add(time.Second), received+rate
			p.observe(now, l, received)
		}
		return l
	}
	for _, c := range []struct {
		name         string
		rate, memory int64
		want         int
	}{
		{"a full link", down, 1, usualAtOnce},
		{"an idle link", down / 4, 1, maxAtOnce},
		{"an idle link, but large shelves", down / 4, gather.RebuildMemory, usualAtOnce},
		{"a full link again", down, 1, usualAtOnce},
	} {
		if got := run(c.rate, c.memory).running; got != c.want {
			t.Errorf("%s: %d at once, want %d", c.name, got, c.want)
		}
	}
}

func TestASlowHostAsksForLess(t *testing.T) {
	const shelf, usual = 480 << 20, 100e6 / 8 // 40 s of the link, and it looks 30 ahead
	for _, c := range []struct {
		name string
		last int64
		load load
		want int
	}{
		{"unknown link", 0, load{}, 1},
		{"first rebuild", 0, load{down: usual}, 1},
		{"small shelves", shelf / 10, load{down: usual}, usualAtOnce},
		{"full shelves", shelf, load{down: usual}, 1},
		{"one of them just begun", shelf, load{down: usual, running: 1, backlog: shelf}, 1},
		{"that, on a fifth of the link", shelf, load{down: usual / 5, running: 1, backlog: shelf}, 0},
		{"two of them half done", shelf, load{down: usual, running: 2, backlog: shelf}, 0},
		{"two nearly done", shelf, load{down: usual, running: 2, backlog: shelf / 2}, 1},
		{"that, on a fifth of the link", shelf, load{down: usual / 5, running: 2, backlog: shelf / 2}, 0},
		{"two that wait for their last helpers there", shelf, load{down: usual / 5, running: 2, backlog: shelf / 3}, 1},
		{"no keeper collects", 0, load{uncollected: maxUncollected}, 0},
	} {
		if got := (&pace{lastBytes: c.last}).spare(c.load, settings.DefaultDeadline); got != c.want {
			t.Errorf("%s: %d to spare, want %d", c.name, got, c.want)
		}
	}
}

func TestAHostThatKnowsNoLimitGoesByWhatItHasReceived(t *testing.T) {
	p := pace{lastBytes: 1000, at: time.Now()}
	working := load{running: 1, backlog: 1000}
	if got := p.spare(working, settings.DefaultDeadline); got != 0 {
		t.Errorf("%d to spare before anything has arrived", got)
	}
	p.observe(p.at.Add(time.Second), working, 1000)
	if got := p.spare(working, settings.DefaultDeadline); got != usualAtOnce-1 {
		t.Errorf("%d to spare with a second's work in hand", got)
	}
}

func TestARebuildThatWaitsForASlowHelperHoldsUpNoOther(t *testing.T) {
	working := load{down: 1000, running: 1, backlog: 1e6}
	for rate, want := range map[int64]int{100: 1, 700: 0} {
		p := pace{lastBytes: 1e6, at: time.Now()}
		for range stuckAfter {
			p.observe(p.at.Add(time.Second), working, p.received+rate)
		}
		if got := p.spare(working, settings.DefaultDeadline); got != want {
			t.Errorf("%d to spare at %d of %d bytes a second, want %d", got, rate, working.down, want)
		}
	}
}

// B441: there was no room for the right pages to wait in until the slot had been checked.
func TestAFullHostMendsSlotsThatAreWrongThroughout(t *testing.T) {
	for _, kind := range []erasure.Kind{erasure.ReedSolomon, erasure.Regenerating, erasure.Lanes} {
		r := newRigFor(t, must(erasure.NewCode(kind, 3, 9)), 5<<20+1, 1000, 400_000)
		r.open()
		r.wantWhole(r.rebuild())
		file := must(r.disk.Open(shelf.Name(shelfOf(0)) + ".shelf"))
		must(file.WriteAt(bytes.Repeat([]byte{1}, int(spanOf(r.places))), shelf.SlotsAt))
		file.Close()
		r.disk.SetCapacity(r.disk.Used() + 100_000)
		r.wantWhole(r.rebuild())
	}
}
