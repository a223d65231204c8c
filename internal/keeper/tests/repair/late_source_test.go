package repair_test

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// The late host answers well inside the grace, and its slot is one of the last k. The others go before any host can copy it.
func TestAFileAtKSlotsIsRebuiltInTimeThoughOneSourceAnswersLate(t *testing.T) {
	for _, delay := range []time.Duration{10 * time.Second, 2 * time.Minute, 4 * time.Minute} {
		simtest.RunNamed(t, "by "+delay.String(), func(t *testing.T) {
			if err := loseAllButALateSource(t, delay); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func loseAllButALateSource(t *testing.T, delay time.Duration) error {
	s := rig.StoreIn(rig.StartSwarmOf(t, 4, 6, settings.DefaultDeadline, false))
	s.PutFrontOn(s.Holders[0]).Proxy.Behave(liar.Conduct{Delay: delay})
	rig.Stop(s.Holders[2:]...)
	return s.RefilledInTime(s.F, time.Now(), s.Holders[2:]...)
}
