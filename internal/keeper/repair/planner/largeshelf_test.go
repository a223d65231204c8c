package planner

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/seats/seatstest"
)

// largeRebuild fits into the deadline once, and not twice.
const largeRebuild = 14 * time.Minute

// healLargeShelf returns how long a repair takes if the honest host is asked after some liars that do the work.
func healLargeShelf(liars int) (*world, time.Duration) {
	const honest = 25
	w := newWorld(honest+liars, 1).withFloor(largeRebuild * 8 / 9)
	w.hosts[honest].Slow = true
	took, _ := w.repair(takes(largeRebuild), func(num group.HostNum) bool { return num != honest })
	return w, took
}

func TestALiarThatDoesTheWorkCannotMakeALargeShelfLate(t *testing.T) {
	var late error
	if w, took := healLargeShelf(1); took > time.Duration(w.deadline) {
		late = fmt.Errorf("a shelf that takes %v healed after %v", largeRebuild, took)
	}
	knownbug.Shows(t, "B860", late)
}

// B860: one liar held the shelf up for two hours, and n−k for seven.
func TestLiarsHoldALargeShelfUpForOnlyAFewRebuilds(t *testing.T) {
	for liars, rebuilds := range map[int]time.Duration{1: 3, seatstest.Code.N - seatstest.Code.K: 7} {
		if w, took := healLargeShelf(liars); took > w.deadline.Grace()+rebuilds*largeRebuild {
			t.Errorf("with %d liars it healed after %v", liars, took)
		}
	}
}

func TestASlowRebuildOfALargeShelfGetsFewRivals(t *testing.T) {
	for slower, hosts := range map[time.Duration]int{2: 1, 4: 2} {
		if _, started := newWorld(60, 1).withFloor(largeRebuild).repair(takes(slower*largeRebuild), nobody); started > hosts {
			t.Errorf("%d hosts began on a shelf that takes %d times as long as its link allows", started, slower)
		}
	}
}
