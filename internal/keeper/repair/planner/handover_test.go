package planner

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
)

// next returns the one move that the planner makes of its hosts' next word, if any.
func (w *world) next(after time.Duration) *Move {
	w.now = w.now.Add(after)
	for i := range w.hosts {
		w.hosts[i].AsOf = w.now
	}
	if moves := w.dispatch(); len(moves) > 0 {
		return moves[0]
	}
	return nil
}

func (w *world) refuse(mv *Move, index int) {
	w.NoteStray(w.now, mv, index)
	w.End(w.now, mv, Refused)
}

func TestHealingWaitsForAHandoverOnlyWhenNoOtherHostIsFree(t *testing.T) {
	w := newWorld(26, 1) // two hosts have no seat
	first := w.next(time.Second)
	w.refuse(first, 7)
	second := w.next(time.Second)
	if second.To == first.To || second.Stray != nil || w.AwaitingHandover() != 0 {
		t.Fatalf("with a host free, the move is %+v, and %d wait", second, w.AwaitingHandover())
	}
	w.refuse(second, 7)

	tried := map[group.HostNum]bool{}
	for range 2 {
		mv := w.next(time.Second)
		if mv.Stray == nil || mv.Stray.Index != 7 || tried[mv.To] {
			t.Fatalf("with no host free, the move is %+v", mv)
		}
		tried[mv.To] = true
		w.refuse(mv, 7) // The handover fails.
	}
	if mv := w.next(time.Second); mv != nil || w.AwaitingHandover() != 1 {
		t.Fatalf("just after both handovers failed, the move is %+v, and %d wait", mv, w.AwaitingHandover())
	}

	mv := w.next(w.deadline.Grace())
	if mv == nil || mv.Stray == nil {
		t.Fatalf("a grace later, the move is %+v", mv)
	}
	if w.NoteHandover(mv); w.AwaitingHandover() != 0 {
		t.Errorf("after the handover, %d wait", w.AwaitingHandover())
	}
}
