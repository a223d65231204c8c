package report

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestStatusWaitsBrieflyForEtcdOnlyIfReportsAreSlowAndItAnsweredLately(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		swarm := keepertest.OneGroup(t)
		swarm.EditView(func(v *view.View) { v.Session = 1 })
		s := serviceOn(swarm)
		want := func(when string, quorum bool) {
			began := time.Now()
			if got, complete := s.catchUpForStatus(t.Context()); got != quorum || complete || got && time.Since(began) > reportWait {
				t.Errorf("%s: quorum %v and complete %v, after %v", when, got, complete, time.Since(began))
			}
		}
		swarm.EtcdMember.SetRunning(false)
		want("while reports are quick", false)
		s.report.offer(api.SwarmReport{}, time.Now().Add(-2*reportWait))
		want("once one has been slow", true)
		time.Sleep(s.Deadline.Prompt())
		want("two beats after etcd's last answer", false)
	})
}
