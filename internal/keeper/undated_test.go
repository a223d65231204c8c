package keeper

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/wire"
)

// One slow host can make a survey last two thirds of the deadline.
func TestTheAgeOfAVacantSeatIncludesTheSurvey(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		k.ledger.note(k.rec)
		oldestLoss := func(surveyed bool) time.Duration {
			v, r := *k.view.Load(), wire.SwarmReport{}
			v.Surveyed = surveyed
			k.countLosses(&v, &r)
			return inSeconds(r.OldestLoss)
		}
		oldestLoss(false)
		time.Sleep(3 * time.Second)
		if age := oldestLoss(false); age != 0 {
			t.Errorf("while its holder may yet be heard, the seat has been lost for %v", age)
		}
		if age := oldestLoss(true); age != 3*time.Second {
			t.Errorf("after a survey of 3s, the seat has been lost for %v", age)
		}
	})
}
