package planner

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

// In a scan the keeper sends no order to a host that has yet to show its shelves, and the move ends as refused.
func TestAHolderThatGotNoOrderInAScanIsNotPassedOver(t *testing.T) {
	w := newWorld(30, 1)
	w.hosts[1].Member, w.hosts[1].Reachable = true, true
	seats.AddHoles(w.groups[group.ID{}], 0, []int64{0}, w.now.UnixMilli())
	w.End(w.now, w.wantOneMoveTo(t, 1), Refused)
	w.wait(12 * time.Minute) // The group is out of danger, so the scan holds its need back.
	moves := w.dispatch()
	if len(moves) == 0 {
		t.Fatal("nobody is asked to fill the hole")
	}
	var broken error
	if moves[0].To != 1 {
		broken = fmt.Errorf("host %d is asked first", moves[0].To)
	}
	knownbug.Shows(t, "B3300", broken)
}

// Each group is down to k slots. Every free host is slow, and only the last is not also mostly down.
func TestASteadyHostIsPreferredToOneThatIsMostlyDown(t *testing.T) {
	const steady = 32
	var broken error
	for seed := range uint64(20) {
		w := newWorld(steady, 1)
		w.Planner = New(w.deadline, rand.New(rand.NewPCG(seed, 0)))
		for num := 25; num <= steady; num++ {
			w.hosts[num].Slow, w.hosts[num].MostlyDown = true, num != steady
		}
		need := seats.Need{Holder: 1, Reason: seats.Lost, SinceMS: w.now.UnixMilli(), Margin: 0}
		moves, _ := w.Dispatch(w.now, w.swarm(), []seats.Need{need})
		if len(moves) == 0 {
			t.Fatal("nobody is asked to rebuild the shelf")
		} else if moves[0].To != steady {
			broken = fmt.Errorf("the shelf goes to host %d, which is mostly down", moves[0].To)
		}
	}
	knownbug.Shows(t, "B3973", broken)
}
