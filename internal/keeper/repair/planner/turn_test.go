package planner

import (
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
	if w.wait(2 * w.deadline.Grace()); len(first) != 1 || len(w.dispatch()) != 0 {
		t.Fatal("the shelf did not go to exactly one host")
	}
	if needs := Floor(seatstest.Code, span, w.swarm().Link/100); first[0].Limit < needs {
		t.Errorf("it has %v, and a hundredth of the usual link would take %v", first[0].Limit, needs)
	}
}

// A source that is far slower than it seems makes every rebuild late.
func TestTheFirstRebuildFromTheLastSourcesSharesThemWithOneOtherAtMost(t *testing.T) {
	w := newWorld(100, 1)
	for num := 1; num <= seatstest.Code.N-seatstest.Code.K; num++ {
		w.hosts[num].Member, w.hosts[num].Reachable = false, false
	}
	moves := w.dispatch()
	first, second := moves[0], moves[1]
	for range maxTurns - 2 {
		w.wait(second.Limit + time.Second)
		w.End(w.now, second, Abandoned)
		if moves = w.dispatch(); len(moves) != 1 || moves[0].Limit*maxTurns != first.Limit {
			t.Fatalf("beside a move that has %v, the moves are %+v", first.Limit, moves)
		}
		second = moves[0]
	}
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
