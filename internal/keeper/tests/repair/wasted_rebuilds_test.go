package repair_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// lostShelf is a swarm on slow links, with many hosts to spare, that has just lost one shelf of its one file.
type lostShelf struct {
	*rig.Swarm
	f      rig.File
	dead   *rig.Node
	spares []*rig.Node
	lostAt time.Time
}

// loseShelf chooses the links so that a rebuild takes at least some share of the deadline.
func loseShelf(t *testing.T, share float64) lostShelf {
	const deadline = 2 * time.Minute
	const size = 12 << 20 // which is also what a rebuild reads
	s := lostShelf{Swarm: rig.StartSwarmOf(t, 6, 14, settings.Deadline(deadline), false)}
	s.f = s.Put(size)
	holders := s.AwaitWhole(s.f)
	s.dead, s.spares = holders[0], s.SpareHosts(holders)
	rig.Stop(s.Hosts...)
	for _, h := range s.Hosts {
		h.Link = int64(size / (share * deadline.Seconds()))
		s.Start(h)
	}
	time.Sleep(s.Deadline.Grace())
	s.dead.Stop()
	s.lostAt = time.Now()
	return s
}

// awaitInTime fails the test unless something happens within a deadline of the loss.
func (s lostShelf) awaitInTime(what string, happened func() bool) {
	for ; !happened(); time.Sleep(s.Deadline.Beat() / 2) {
		if time.Since(s.lostAt) > time.Duration(s.Deadline) {
			s.Fatalf("still waiting for %s after a deadline", what)
		}
	}
}

// rebuilders returns the hosts that have begun on the shelf.
func (s lostShelf) rebuilders() []*rig.Node {
	return slices.DeleteFunc(slices.Clone(s.spares), func(h *rig.Node) bool { return len(s.ShelvesOn(h))+len(s.FilesOn(h, ".trash")) == 0 })
}

// awaitRebuilder returns the first of them.
func (s lostShelf) awaitRebuilder() *rig.Node {
	s.awaitInTime("a rebuild", func() bool { return len(s.rebuilders()) > 0 })
	return s.rebuilders()[0]
}

// wantHealedByOne fails the test unless the shelf is healed in time, and no second host ever begins on it.
func (s lostShelf) wantHealedByOne() {
	most := 0
	s.awaitInTime("the repair", func() bool {
		most = max(most, len(s.rebuilders()))
		return s.IsWholeWithout(s.f, s.dead)
	})
	if most != 1 {
		s.Errorf("%d hosts began on the shelf", most)
	}
}

// B813: the shelf was thrown away, and rebuilt on another host.
func TestAShelfThatIsFinishedWhileTheCatalogTakesNoWritesGetsItsSeat(t *testing.T) {
	t.Parallel()
	for name, setBroken := range map[string]func(lostShelf, bool){
		"no quorum": func(s lostShelf, broken bool) { s.Keeper.Etcd.SetRunning(!broken) },
		"no room":   func(s lostShelf, broken bool) { s.StandIn.SetFull(broken) },
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := loseShelf(t, 0.02)
			s.awaitRebuilder()
			setBroken(s, true)
			time.Sleep(s.Deadline.Grace())
			setBroken(s, false)
			s.wantHealedByOne()
		})
	}
}

// B814: every step of the seat's clock started more hosts.
func TestALargeShelfThatIsOnCourseIsRebuiltByOneHost(t *testing.T) {
	t.Parallel()
	for _, share := range []float64{0.25, 0.5} {
		simtest.RunNamed(t, fmt.Sprint(share), func(t *testing.T) { loseShelf(t, share).wantHealedByOne() })
	}
}

// At first only the liars are free. They show a few more blocks at each check, and never finish.
func TestNMinusKRebuildersThatSeemOnCourseDoNotMakeASeatLate(t *testing.T) {
	t.Parallel()
	for name, works := range map[string]bool{"true sums": true, "false sums": false} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := loseShelf(t, 0.1)
			liars, honest := s.spares[:s.Code.N-s.Code.K], s.spares[len(s.spares)-1]
			rig.Stop(s.spares[len(liars):]...)
			var checks atomic.Int32
			for _, h := range liars {
				f := s.PutFrontOn(h)
				api.AwaitRebuild.Handle(f.Server, func(context.Context, rpc.Caller, api.RebuildWait) (api.Progress, error) {
					return api.Progress{Bytes: 1 << 40}, nil
				})
				var shown atomic.Int32
				api.ShowProgress.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, id group.ShelfID) (group.BlockSums, error) {
					checks.Add(1)
					sums, err := api.ShowProgress.Do(ctx, f.Client, f.Real, id)
					sums = sums[:min(int(shown.Add(6)), len(sums))] // of 48
					for i := 0; i < len(sums) && !works; i++ {
						sums[i] = sums[i]%255 + 1
					}
					return sums, err
				})
			}
			s.awaitInTime("a check", func() bool { return checks.Load() > 0 })
			s.Start(honest)
			s.awaitInTime("an honest rebuild", func() bool { return len(s.ShelvesOn(honest)) > 0 })
			if asked := time.Since(s.lostAt); works != (asked > time.Duration(s.Deadline)/2) {
				t.Errorf("the honest host was asked after %v", asked)
			}
			s.awaitInTime("the repair", func() bool { return s.IsWholeWithout(s.f, s.dead) })
		})
	}
}
