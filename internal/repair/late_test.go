package repair

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/group"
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

func TestALateRebuildIsLeftAloneWhileItsSourcesMayBeTheCause(t *testing.T) {
	for name, crowd := range map[string]func(*world){
		"a storm":       func(w *world) { w.storm = true },
		"a large shelf": func(w *world) { w.groups[group.ID{}].Contents.Span = 1 << 30 },
		"k quick sources": func(w *world) {
			for num := 2 + code.K; num <= code.N; num++ {
				w.hosts[num].Slow = true
			}
		},
	} {
		w := newWorld(27, 1)
		crowd(w)
		first := w.dispatch()
		if w.wait(2 * w.deadline.Grace()); len(first) != 1 || len(w.dispatch()) != 0 {
			t.Errorf("with %s, the shelf did not go to exactly one host", name)
		}
	}
}

func TestAHostThatKeepsFailingAShelfDoesNotHoldItByBeingBestPlaced(t *testing.T) {
	w := newWorld(26, 1)
	w.hosts[26].Machine = w.hosts[2].Machine
	for range promptTries {
		w.End(w.now, w.wantOneMoveTo(t, 25), Abandoned)
		w.wait(w.deadline.Grace())
	}
	w.wantOneMoveTo(t, 26)
}
