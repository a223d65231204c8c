package report

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/node/nodetest"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// The loss is written by another keeper, or by this one before its clock is put right.
func TestALossAgesThoughTheClockThatDatedItWasAhead(t *testing.T) {
	checkAge := func(t *testing.T, ahead time.Duration) error {
		s := keepertest.OneGroup(t)
		k := serviceOn(s)
		_, err := k.Catalog.UpdateGroup(t.Context(), s.Rec.ID, func(rec *group.Record) error {
			rec.Faults = []group.Fault{{Index: 0, Kind: group.Lost, UnixMS: time.Now().Add(ahead).UnixMilli()}}
			return nil
		})
		nodetest.Check(t, err)
		var r api.SwarmReport
		for end := time.Now().Add(time.Duration(k.Deadline)); time.Now().Before(end); time.Sleep(k.Deadline.Beat()) {
			v := *k.View()
			v.Phase, r = view.Complete, api.SwarmReport{}
			k.countLosses(&v, &r)
		}
		if r.OldestLoss <= k.Deadline.LossLimit().Seconds() {
			return fmt.Errorf("after a deadline the oldest loss is %v s old, so nothing warns of it", r.OldestLoss)
		}
		return nil
	}
	t.Run("right", func(t *testing.T) {
		simtest.Run(t, func(t *testing.T) { nodetest.Check(t, checkAge(t, 0)) })
	})
	t.Run("ahead", func(t *testing.T) {
		simtest.Run(t, func(t *testing.T) { knownbug.Shows(t, "B175", checkAge(t, time.Hour)) })
	})
}
