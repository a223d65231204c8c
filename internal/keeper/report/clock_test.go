package report

import (
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// datedLoss returns a swarm with a loss that is dated some time from now. That was
// done by another keeper, or by this one before its clock was put right.
func datedLoss(t *testing.T, ahead time.Duration) *keepertest.Swarm {
	s := keepertest.OneGroup(t)
	s.FillSeats()
	s.Edit(func(rec *group.Record) {
		rec.Faults = []group.Fault{{Index: 0, Kind: group.Lost, UnixMS: time.Now().Add(ahead).UnixMilli()}}
	})
	return s
}

func (s *Service) losses() (r api.SwarmReport) {
	v := *s.View()
	v.Phase = view.Complete
	s.countLosses(&v, &r)
	return r
}

func TestALossAgesThoughTheClockThatDatedItWasAhead(t *testing.T) {
	for name, ahead := range map[string]time.Duration{"right": 0, "ahead": time.Hour} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			k := serviceOn(datedLoss(t, ahead))
			var r api.SwarmReport
			for end := time.Now().Add(time.Duration(k.Deadline)); time.Now().Before(end); time.Sleep(k.Deadline.Beat()) {
				r = k.losses()
			}
			if r.OldestLoss <= k.Deadline.LossLimit().Seconds() {
				t.Errorf("after a deadline the oldest loss is %v s old, so nothing warns of it", r.OldestLoss)
			}
		})
	}
}

// A keeper that has just started cannot tell its age.
func TestALossThatIsDatedInTheFutureIsWarnedOfAtOnce(t *testing.T) {
	for name, ahead := range map[string]time.Duration{"right": 0, "ahead": time.Hour} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			r := serviceOn(datedLoss(t, ahead)).losses()
			if strings.Contains(strings.Join(r.Warnings, ""), "wrong clock") != (ahead > 0) {
				t.Errorf("the warnings are %q", r.Warnings)
			}
		})
	}
}

// The keeper first sees the loss a deadline after it happened, as when every keeper has been down meanwhile. Its date has passed by then.
func TestALossIsWarnedOfByAKeeperThatSeesItLate(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := serviceOn(datedLoss(t, time.Duration(settings.DefaultDeadline)/2))
		time.Sleep(time.Duration(k.Deadline))
		if r := k.losses(); r.OldestLoss <= k.Deadline.LossLimit().Seconds() && len(r.Warnings) == 0 {
			t.Errorf("after a deadline the oldest loss is %v s old, so nothing warns of it", r.OldestLoss)
		}
	})
}
