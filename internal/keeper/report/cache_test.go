package report

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestACallerWaitsForASlowReportOnlyIfTheLastIsOld(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const slow = 2 * time.Second
		n, made := keepertest.Empty(t).Base, int64(0)
		var c reportCache
		want := func(who string, after time.Duration, report int64, wait time.Duration) {
			time.Sleep(after)
			began := time.Now()
			r, err := c.get(n, new(view.View), func(*view.View) api.SwarmReport {
				time.Sleep(slow)
				made++
				return api.SwarmReport{Moving: made}
			})
			if err != nil || r.Moving != report || time.Since(began) != wait {
				t.Errorf("%s got report %d after %v: %v", who, r.Moving, time.Since(began), err)
			}
		}
		want("the first caller", 0, 1, slow)
		want("the next", slow, 1, 0)
		want("one for whom a new one is begun", n.ReuseTime(slow), 1, 0)
		want("one who comes once that is made", 2*slow, 2, 0)
		want("one who comes much later", n.Deadline.Move(), 3, slow)
		c.offer(api.SwarmReport{Moving: -1}, time.Now())
		want("one whose report is slow for the first time", 2*n.ReuseTime(slow), -1, reportWait)
	})
}

func TestAKeeperThatNobodyAsksKeepsAReportReady(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, made := serviceOn(keepertest.Empty(t)), int64(0)
		reportOn := func(*view.View) api.SwarmReport {
			time.Sleep(2 * time.Second)
			made++
			return api.SwarmReport{Moving: made}
		}
		s.report.offer(api.SwarmReport{}, time.Now())
		for end := time.Now().Add(4 * s.Deadline.Move()); time.Now().Before(end); s.report.keepRecent(s.Node, reportOn) {
			time.Sleep(s.sampleEvery())
			if r, age := s.report.latest(); age >= s.Deadline.Move() || r.Moving > 5 {
				t.Fatalf("report %d is %v old", r.Moving, age)
			}
		}
	})
}
