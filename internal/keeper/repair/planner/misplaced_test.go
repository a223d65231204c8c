package planner

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/seats/seatstest"
)

func TestAMisplacedShelfMovesOnlyToABetterPlace(t *testing.T) {
	w, rec := newWorld(25, 0), seatstest.Sealed(1)
	w.groups[rec.ID] = rec
	w.hosts[1].Member, w.hosts[1].Reachable = true, true
	if need, ok := w.swarm().Misplaced(rec); ok {
		t.Fatalf("a group on 24 machines needs %+v", need)
	}

	w.hosts[3].Machine, w.hosts[9].Machine, w.hosts[25].Machine = "shared", "shared", "shared"
	rec.Seats[2].Since = 4
	need, ok := w.swarm().Misplaced(rec)
	if !ok || need.Holder != 3 {
		t.Fatalf("of two on one machine, the last to come is host 3, but got %+v", need)
	}
	if moves, _ := w.Dispatch(w.now, w.swarm(), []seats.Need{need}); len(moves) > 0 {
		t.Fatalf("with no other machine to go to, got %+v", moves[0])
	}
	w.hosts[25].Machine = "another"
	moves, _ := w.Dispatch(w.now, w.swarm(), []seats.Need{need})
	if len(moves) != 1 || moves[0].To != 25 {
		t.Fatalf("got %+v", moves)
	}

	// A rebuild begun for a silent host ends when that is back, wherever it sits.
	if early := (Move{Need: seats.Need{Holder: 3, Reason: seats.AtRisk}, To: 25}); early.Meets(need) {
		t.Error("an early rebuild went on")
	}
	seats.Lose(rec, 20, 0)
	if _, ok := w.swarm().Misplaced(rec); ok {
		t.Error("a shelf is to move while another is lost")
	}
}

func TestLabelledNewcomersDrawNoShelvesFromUnlabelledHosts(t *testing.T) {
	w, rec := newWorld(80, 0), seatstest.Sealed(1)
	w.groups[rec.ID] = rec
	w.hosts[1].Member, w.hosts[1].Reachable = true, true
	var shape []placement.Host
	for num := 1; num <= 80; num++ {
		if w.hosts[num].Region = ""; num > 60 {
			w.hosts[num].Region = fmt.Sprint("label ", num)
		}
		shape = append(shape, w.hosts[num].Host)
	}
	s := w.swarm()
	s.Limits = placement.Tightest(seatstest.Code, shape)
	if need, ok := s.Misplaced(rec); ok {
		t.Errorf("spreading would move %+v", need)
	}
	if !s.Limits.Admits(s.Seated(rec, 0), w.hosts[60].Host) {
		t.Error("a repair could only go to a labelled host")
	}

	// Other hosts can make any region seem small. It is then given no fifth seat, but keeps those that it has.
	for i := range 5 {
		w.hosts[1+i].Region, shape[i].Region = "small", "small"
	}
	s = w.swarm()
	s.Limits = placement.Tightest(seatstest.Code, shape)
	if need, ok := s.Misplaced(rec); ok {
		t.Errorf("with five seats in a small region, spreading would move %+v", need)
	}
	if s.Limits.Admits(s.Seated(rec, 0), w.hosts[1].Host) {
		t.Error("a repair could give a small region its fifth seat")
	}
}

func TestALossDoesNotWaitOutThePauseAfterAFailureToSpread(t *testing.T) {
	w := newWorld(25, 1)
	rec := w.groups[group.ID{}]
	spreading := seats.Need{Shelf: group.ShelfID{Group: rec.ID}, Holder: 1, Reason: seats.Misplaced, Margin: seatstest.Code.N - seatstest.Code.K}
	moves, _ := w.Dispatch(w.now, w.swarm(), []seats.Need{spreading})
	if len(moves) != 1 {
		t.Fatalf("got %+v", moves)
	}
	w.End(w.now, moves[0], LeftHoles)
	w.wait(time.Second)
	w.wantOneMoveTo(t, 25)
}

// B2132.
func TestTheOnlyHostToSpreadToIsAskedAgainAfterAFailure(t *testing.T) {
	w := newWorld(25, 1)
	spreading := seats.Need{Holder: 1, Reason: seats.Misplaced, Margin: seatstest.Code.N - seatstest.Code.K}
	tries := 0
	for end := w.now.Add(2 * w.deadline.Day()); w.now.Before(end); w.wait(time.Minute) {
		moves, _ := w.Dispatch(w.now, w.swarm(), []seats.Need{spreading})
		for _, mv := range moves {
			w.End(w.now, mv, Abandoned)
			tries++
		}
	}
	if tries != 3 {
		t.Errorf("it was asked %d times in two days", tries)
	}
	w.wantOneMoveTo(t, 25) // A loss does not wait as long.
}
