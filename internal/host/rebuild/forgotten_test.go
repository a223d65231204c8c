package rebuild

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B5651: a keeper that restarts forgets the early rebuilds of seats whose holder is back.
func TestFinishedRebuildsThatNoKeeperEndsKeepNewOnesAwayForAGraceAtMost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, 1000)
		d := settings.Deadline(r.deadline)
		r.open()
		finish := func(n int) {
			r.want("", r.Start(r.order(n, 1)))
			if p := must(r.await(n)); !p.Done {
				t.Fatalf("rebuild %d: %+v", n, p)
			}
		}
		for n := range maxUncollected - 1 {
			finish(n)
		}
		if time.Sleep(2 * d.Grace()); len(r.Building()) != maxUncollected-1 {
			t.Fatalf("%d rebuilds are left for a keeper to resume, though none was in the way", len(r.Building()))
		}
		finish(maxUncollected - 1)
		if time.Sleep(d.Beat()); len(r.Building()) != 1 {
			t.Fatalf("%d rebuilds are left, and one may still wait for a grace to end", len(r.Building()))
		}
		for n := range maxUncollected - 1 {
			finish(maxUncollected + n)
		}
		time.Sleep(d.Grace() - d.Beat())
		r.want(rpc.Busy, r.Start(r.order(999, 1)))
		time.Sleep(3 * d.Beat())
		finish(999)
		if shelves := must(r.store.Shelves()); len(shelves) != 2*maxUncollected {
			t.Errorf("the host has %d shelves", len(shelves))
		}
	})
}
