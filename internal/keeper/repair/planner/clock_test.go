package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/seats/seatstest"
)

func TestALateRebuildGetsAnotherBesideIt(t *testing.T) {
	w := newWorld(27, 1)
	moves := w.dispatch()
	if w.wait(w.deadline.Move()); len(w.dispatch()) != 0 {
		t.Fatal("a second host was asked while the first was in good time")
	}
	hosts := map[group.HostNum]bool{moves[0].To: true}
	for range 3 {
		w.wait(2 * w.deadline.Move())
		for _, mv := range w.dispatch() {
			moves, hosts[mv.To] = append(moves, mv), true
		}
	}
	if len(moves) != 3 || len(hosts) != 3 {
		t.Fatalf("%d moves to %v, want one to each of the three free hosts", len(moves), hosts)
	}
	if w.End(w.now, moves[0], Abandoned); len(w.dispatch()) != 0 {
		t.Error("the end of the first move made the planner forget the last")
	}
}

func TestASlowHostHasTimeForALargeShelf(t *testing.T) {
	const span = 1 << 30
	w := newWorld(27, 1)
	w.groups[group.ID{}].Contents.Span = span
	first := w.dispatch()
	if w.wait(2 * w.deadline.Grace()); len(first) != 1 {
		t.Fatal("the shelf did not go to exactly one host")
	}
	if next := w.dispatch(); len(next) != 1 || !next[0].Extra || w.rebuilders[first[0].To].failures > 0 {
		t.Fatalf("within its turn the host was blamed, or has more than an extra move beside it: %+v", next)
	}
	if needs := Floor(seatstest.Code, span, w.swarm().Link/100); first[0].Limit < needs {
		t.Errorf("it has %v, and a hundredth of the usual link would take %v", first[0].Limit, needs)
	}
}

// A source that is far slower than it seems makes every rebuild late.
func TestTheFirstRebuildsFromTheLastSourcesShareThemOnlyWithExtrasAndSoonWithFew(t *testing.T) {
	w := newWorld(100, 1)
	for num := 1; num <= seatstest.Code.N-seatstest.Code.K; num++ {
		w.hosts[num].Member, w.hosts[num].Reachable = false, false
	}
	first := w.dispatch()
	var extras []*Move
	for step := 1; step < maxTurns-2; step++ {
		w.wait(first[0].Limit/maxTurns + time.Second)
		for _, mv := range extras {
			w.End(w.now, mv, Abandoned)
		}
		w.wait(w.deadline.Beat())
		extras = w.dispatch()
		for _, mv := range extras {
			if !mv.Extra || mv.Limit*maxTurns != first[0].Limit || mv.Shelf != first[0].Shelf && mv.Shelf != first[1].Shelf {
				t.Fatalf("beside a move that has %v is %+v", first[0].Limit, mv)
			}
		}
		if (step == 1 || step > 3) && len(extras) != len(first) {
			t.Fatalf("step %d began %d moves", step, len(extras))
		}
	}
}

// largeShelves makes every turn longer than a step.
func (w *world) largeShelves() *world {
	for _, rec := range w.groups {
		rec.Contents.Span = 256 << 20
	}
	return w
}

// step lets a large shelf's step pass, and returns the moves that then begin.
func (w *world) step() []*Move {
	w.wait(2*w.deadline.Move() + time.Second)
	return w.dispatch()
}

func TestExtraMovesAreBoundedAndGetOnlyTheHostsThatFirstMovesLeave(t *testing.T) {
	const hosts, groups = 400, 60
	w := newWorld(hosts, groups).largeShelves()
	w.storm = true
	w.dispatch()
	given := map[group.HostNum]bool{}
	for _, mv := range append(w.step(), w.step()...) {
		if !mv.Extra || given[mv.To] {
			t.Fatalf("%+v is not extra, or is its host's second", mv)
		}
		given[mv.To] = true
	}
	if len(given) < groups || len(given) > hosts/4 {
		t.Errorf("%d extra moves for %d seats on %d hosts", len(given), groups, hosts)
	}

	w = newWorld(26, 1).largeShelves()
	w.hosts[25].Spare, w.hosts[26].Spare = 1, 0
	w.dispatch()
	w.hosts[25].Spare, w.hosts[26].Spare = 0, 1
	last := seatstest.Sealed(99)
	w.groups[last.ID] = last
	if moves := w.step(); len(moves) != 1 || moves[0].Shelf.Group != last.ID {
		t.Errorf("the one idle host did not go to the seat that had no move: %+v", moves)
	}
}

// Free keys are always idle, so a storm would otherwise give them every seat.
func TestAnExtraMoveTakesAnyRegionButWaitsForAnOlderHostThatIsAtWork(t *testing.T) {
	for name, c := range map[string]struct {
		place func(*world)
		taken bool
	}{
		"a full region": {func(w *world) {
			for _, num := range []int{2, 3, 4, 5, 26} {
				w.hosts[num].Region = "full"
			}
		}, true},
		"a seat's machine": {func(w *world) { w.hosts[26].Machine = w.hosts[2].Machine }, false},
		"one newcomer too many": {func(w *world) {
			for _, num := range []int{2, 3, 4, 5, 26} {
				w.hosts[num].Newcomer = true
			}
		}, false},
	} {
		w := newWorld(26, 2).largeShelves()
		c.place(w)
		w.storm, w.hosts[25].Spare = true, 1
		w.wantOneMoveTo(t, 25)
		w.hosts[25].Spare = 0
		waited := func(mv *Move) bool { return mv.Shelf.Group == group.ID{1} }
		delete(w.groups, group.ID{0})
		if moves := w.step(); slices.ContainsFunc(moves, waited) != c.taken {
			t.Errorf("with only %s idle, the moves are %+v", name, moves)
		}
	}
}

func TestAnOlderHostThatSitsOnAMoveHoldsNoOtherSeat(t *testing.T) {
	w := newWorld(26, 2)
	w.hosts[25].Spare, w.hosts[26].Spare, w.hosts[26].Machine = 1, 0, w.hosts[2].Machine
	w.wantOneMoveTo(t, 25)
	w.hosts[25].Spare = 0
	w.step()
	w.hosts[26].Spare, w.groups[group.ID{0}].Contents.Span = 1, 1<<40 // It has room only for the second shelf.
	if moves := w.step(); len(moves) != 1 || moves[0].To != 26 {
		t.Errorf("the moves are %+v", moves)
	}
}

func TestARebuildThatWillMissTheDeadlineGetsASecondHostEarly(t *testing.T) {
	for name, c := range map[string]struct {
		part int64 // of the shelf, made in one move's time
		lags bool
	}{"in time": {5, false}, "too slow": {25, true}} {
		w := newWorld(26, 1).largeShelves()
		need := seats.Need{Holder: 1, Reason: seats.Lost, SinceMS: w.now.UnixMilli(), Bytes: 256 << 20}
		moves, _ := w.Dispatch(w.now, w.swarm(), []seats.Need{need})
		w.wait(w.deadline.Move())
		w.NoteProgress(w.now, moves[0], need.Bytes/c.part)
		next, _ := w.Dispatch(w.now, w.swarm(), []seats.Need{need})
		passedOver := w.rebuilders[moves[0].To].lastResortUntil.Sub(w.now) >= time.Duration(w.deadline)
		if (len(next) == 1) != c.lags || passedOver != c.lags {
			t.Errorf("%s: %d more moves; passed over: %v", name, len(next), passedOver)
		}
	}
}

func TestAHostThatIsOvertakenWithinItsTurnIsBackedOff(t *testing.T) {
	w := newWorld(26, 1).largeShelves()
	first, second := w.dispatch()[0], w.step()[0]
	w.End(w.now, second, Healed)
	w.End(w.now, first, Cancelled)
	w.hosts[second.To].Spare = 0
	if w.wait(time.Second); len(w.dispatch()) != 0 {
		t.Error("it was given the next shelf")
	}
}

func TestANewKeeperGivesAnOldRebuildNoNewStep(t *testing.T) {
	w := newWorld(26, 1).largeShelves()
	w.hosts[25].Orders = []Order{{}}
	w.wantOneMoveTo(t, 25)
	if w.wait(time.Second); len(w.dispatch()) > 0 {
		t.Error("another host was asked before the keeper could see whether the shelf is finished")
	}
	w.wait(w.deadline.CallTimeout() - time.Second)
	w.wantOneMoveTo(t, 26)
}

func TestAHolderThatBlinksDoesNotKeepItsHoles(t *testing.T) {
	w := newWorld(25, 1)
	w.hosts[1].Member, w.hosts[1].Reachable, w.hosts[1].Spare = true, true, 0
	seats.AddHoles(w.groups[group.ID{}], 0, []int64{0}, 1)
	for range 3 {
		w.dispatch()
		w.wait(2 * time.Minute)
		w.Dispatch(w.now, w.swarm(), []seats.Need{{Holder: 1, Reason: seats.AtRisk, SinceMS: 1, Bytes: 1 << 40}})
		w.wait(2 * time.Minute)
	}
	w.wantOneMoveTo(t, 25)
}

func TestAHostThatHasFailedAShelfDoesNotHoldItByBeingBestPlaced(t *testing.T) {
	w := newWorld(26, 1)
	w.hosts[26].Machine = w.hosts[2].Machine
	w.End(w.now, w.wantOneMoveTo(t, 25), Abandoned)
	w.wait(time.Second)
	w.wantOneMoveTo(t, 26)
}

func TestAMisplacedShelfDoesNotGoBackToAHostThatHasFailedIt(t *testing.T) {
	w, tries := newWorld(25, 1), 0
	for range 100 {
		need := seats.Need{Shelf: group.ShelfID{Index: 1}, Holder: 2, Reason: seats.Misplaced, Extant: true}
		moves, _ := w.Dispatch(w.now, w.swarm(), w.Queue(w.now, []seats.Need{need}, false))
		for _, mv := range moves {
			tries = w.End(w.now, mv, Abandoned)
		}
		w.wait(w.deadline.Grace())
	}
	if tries != 1 {
		t.Errorf("it was tried %d times", tries)
	}
}

// A refusal uses up the host's turn until its next ping, and the same shelf is first in the queue each time.
func TestAShelfThatTheOnlyFreeHostKeepsRefusingHoldsUpNoOther(t *testing.T) {
	w := newWorld(25, 2)
	w.hosts[25].Spare = 1
	refused := w.wantOneMoveTo(t, 25)
	w.End(w.now, refused, Refused)
	for end := w.now.Add(w.deadline.Grace()); w.now.Before(end); {
		w.wait(w.deadline.Beat())
		w.hosts[25].Spare = 1
		for _, mv := range w.dispatch() {
			if mv.Shelf != refused.Shelf {
				return
			}
			w.End(w.now, mv, Refused)
		}
	}
	t.Error("the other shelf was not offered for a grace")
}

// B3393
func TestAHolderThatHasProvedItsShelfKeepsItsSeatWhileTheKeeperCannotWrite(t *testing.T) {
	for _, proved := range []bool{true, false} {
		w := newWorld(30, 1)
		w.hosts[1].Member, w.hosts[1].Reachable = true, true
		seats.AddHoles(w.groups[group.ID{}], 0, []int64{0}, w.now.UnixMilli())
		need := seats.Need{Holder: 1, Reason: seats.Holed, SinceMS: w.now.UnixMilli(), Margin: -1}
		var others int
		for second := range 25 * 60 {
			moves, _ := w.Dispatch(w.now, w.swarm(), []seats.Need{need})
			for _, mv := range moves {
				if w.Release(w.now, mv, 2); mv.To != 1 {
					others++
				} else if proved {
					w.NoteProved(w.now, mv)
				}
				if w.End(w.now, mv, Interrupted); second > 15*60 {
					need.Margin = 0 // The file has k slots again, which restarts the seat's clock during the pause.
				}
			}
			w.wait(time.Second)
		}
		if proved != (others == 0) {
			t.Errorf("%d moves went to other hosts, and the holder had proved its shelf: %v", others, proved)
		}
	}
}
