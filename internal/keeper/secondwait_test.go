package keeper_test

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// [returnWithBadTrash] ends any second wait, so it cannot tell if one had no cause.
func TestAHostThatReturnsWithNoLaterMarkBeginsNoSecondWait(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		empty := newSwarm(t)
		restore := empty.backup(empty.keeper)
		s := storeIn(empty)
		stop(s.holders...)
		time.Sleep(s.deadline.Grace()) // for the others to hear of all that these had
		stop(s.keeper)
		restore()
		s.start(s.keeper)
		if time.Sleep(time.Duration(s.deadline)); !s.anyStatus().AwaitsHosts {
			t.Fatal("there is no first wait")
		}
		s.endWait()
		s.start(s.holders[0])
		if time.Sleep(time.Duration(s.deadline)); s.anyStatus().AwaitsHosts {
			t.Error("the keeper waits for hosts again")
		}
	})
}
