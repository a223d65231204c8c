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
	if second.To == first.To || second.Beside || w.AwaitingHandover() != 0 {
		t.Fatalf("with a host free, the move is %+v, and %d wait", second, w.AwaitingHandover())
	}
	w.refuse(second, 7)

	tried := map[group.HostNum]bool{}
	for range 2 {
		mv := w.next(time.Second)
		if !mv.Beside || tried[mv.To] {
			t.Fatalf("with no host free, the move is %+v", mv)
		}
		tried[mv.To] = true
		w.refuse(mv, 7) // The handover fails.
	}
	if mv := w.next(time.Second); mv != nil || w.AwaitingHandover() != 1 {
		t.Fatalf("just after both handovers failed, the move is %+v, and %d wait", mv, w.AwaitingHandover())
	}

	mv := w.next(w.deadline.Grace())
	if mv == nil || !mv.Beside {
		t.Fatalf("a grace later, the move is %+v", mv)
	}
	if w.NoteBeside(mv); w.AwaitingHandover() != 0 {
		t.Errorf("after the handover, %d wait", w.AwaitingHandover())
	}
}

// Host 25 has the first seat's old shelf, and takes the second seat. Every other free host but 40 has the second's.
func TestTwoHostsTakeEachOthersSeatsOnlyIfNoOtherIsFree(t *testing.T) {
	for _, otherFree := range []bool{true, false} {
		w := newWorld(40, 1)
		id := group.ID{0}
		note := func(host group.HostNum, index int) {
			mv := &Move{To: host}
			mv.Shelf.Group = id
			w.NoteStray(w.now, mv, index)
		}
		note(25, 0)
		for i := 26; i <= 40; i++ {
			note(group.HostNum(i), 1)
			w.hosts[i].Reachable = false
		}
		note(40, 7)
		w.hosts[1].Member, w.hosts[1].Reachable, w.hosts[2].Member, w.hosts[2].Reachable = true, true, false, false
		w.NoteBeside(w.wantOneMoveTo(t, 25))

		w.hosts[1].Member, w.hosts[1].Reachable = false, false
		for i := 26; i <= 40; i++ {
			w.hosts[i].Reachable = i < 40 || otherFree
		}
		if mv := w.next(time.Second); mv == nil || mv.Shelf.Index != 0 || (mv.To == 40) != otherFree {
			t.Errorf("with another host free (%v), the move is %+v", otherFree, mv)
		}
	}
}
