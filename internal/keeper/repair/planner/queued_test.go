package planner

import (
	"testing"
	"time"
)

// queuedSeat has two lost shelves in a storm. Host 25 is rebuilding one, and host 26 is idle but slow. The other shelf has waited for a step.
func queuedSeat(t *testing.T) (*world, *Move) {
	w := newWorld(26, 2)
	w.storm, w.hosts[25].Spare, w.hosts[26].Slow = true, 1, true
	first := w.wantOneMoveTo(t, 25)
	first.keepOnCourse(w.now.Add(w.deadline.Grace()))
	w.hosts[25].Spare = 0
	w.wait(w.deadline.Move() + time.Second)
	return w, first
}

func TestASeatInAStormsQueueIsNotGivenToASlowHostWhileABetterOneIsAtWork(t *testing.T) {
	w, first := queuedSeat(t)
	if moves := w.dispatch(); len(moves) != 0 {
		t.Fatalf("settled for %+v", moves[0])
	}
	w.Release(w.now, first, 1)
	w.End(w.now, first, Healed)
	delete(w.groups, first.Shelf.Group)
	if next := w.wantOneMoveTo(t, 25); next.Extra || !next.askedFirst {
		t.Errorf("the wait in the queue counts against the first host: %+v", next)
	}
}

func TestASeatInAStormsQueueDoesNotWaitForAHostThatOnlySaysThatItIsBusy(t *testing.T) {
	w, first := queuedSeat(t)
	w.Release(w.now, first, 0)
	w.End(w.now, first, Healed)
	delete(w.groups, first.Shelf.Group)
	w.wantOneMoveTo(t, 26)
}

func TestASeatInAStormsQueueDoesNotWaitForAHostThatIsLate(t *testing.T) {
	w, first := queuedSeat(t)
	w.wait(w.deadline.Grace())
	w.dispatch() // It finds the move late.
	w.rebuilders[26] = rebuilder{}
	w.wait(w.deadline.Beat())
	w.dispatch()
	for shelf, h := range w.histories {
		if shelf != first.Shelf && !h.asked {
			t.Error("no host has been asked for the second shelf")
		}
	}
}

func TestASeatInAStormsQueueGoesToASlowHostBeforeItsDeadline(t *testing.T) {
	w, first := queuedSeat(t)
	for end := w.now.Add(time.Duration(w.deadline) - 2*w.deadline.Move()); w.now.Before(end); w.wait(w.deadline.Beat()) {
		if first.keepOnCourse(w.now.Add(w.deadline.Grace())); len(w.dispatch()) > 0 {
			return
		}
	}
	t.Error("the seat has waited for nearly all of its deadline, and a slow host is still idle")
}

// B5454. The one quick host could rebuild about ninety of the shelves in time.
func TestSlowHostsTakeTheEndOfAQueueThatWouldOutlastTheDeadline(t *testing.T) {
	w := newWorld(35, 250)
	w.storm, w.hosts[25].Spare = true, 1
	for num := 26; num <= 35; num++ {
		w.hosts[num].Slow = true
	}
	w.wantOneMoveTo(t, 25).keepOnCourse(w.now.Add(w.deadline.Grace()))
	w.hosts[25].Spare = 0
	w.wait(w.deadline.Move() + time.Second)
	moves := w.dispatch()
	if len(moves) != 10 {
		t.Errorf("%d of ten slow hosts get a shelf", len(moves))
	}
	for _, mv := range moves {
		if place := mv.Shelf.Group[0]; place < 80 {
			t.Errorf("shelf %d of the queue does not wait for the quick host", place)
		}
	}
}
