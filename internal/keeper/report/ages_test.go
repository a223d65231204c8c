package report

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/node/nodetest"
	"github.com/ferrowood/holdfast/internal/keeper/repair"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func serviceOn(s *keepertest.Swarm) *Service {
	return New(s.Base, Deps{Members: s.Members, Repair: repair.New(s.Base, repair.Deps{Groups: s.Groups})})
}

// One slow host can make a recovery scan last two thirds of the deadline.
func TestTheAgeOfAVacantSeatIncludesTheScan(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := keepertest.OneGroup(t)
		k := serviceOn(s)
		_, err := k.Catalog.UpdateGroup(t.Context(), s.Rec.ID, func(rec *group.Record) error { rec.RecoveredMS = time.Now().UnixMilli(); return nil })
		nodetest.Check(t, err)
		oldestLoss := func(phase view.Phase) time.Duration {
			v, r := *k.View(), api.SwarmReport{}
			v.Phase = phase
			k.countLosses(&v, &r)
			return node.InSeconds(r.OldestLoss)
		}
		time.Sleep(3 * time.Second)
		if age := oldestLoss(view.Scanning); age != 0 {
			t.Errorf("while its holder may yet be heard, the seat has been lost for %v", age)
		}
		if age := oldestLoss(view.Waiting); age != 3*time.Second {
			t.Errorf("after a recovery scan of 3s, the seat has been lost for %v", age)
		}
	})
}

func TestALossWithoutADateStillAges(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := serviceOn(keepertest.Empty(t))
		nodetest.Check(t, k.Catalog.CreateGroup(t.Context(), &group.Record{
			ID: group.NewID(), Code: nodetest.TwoOfFour, Stage: group.Indexed, Contents: group.Contents{Files: 1}, Seats: make([]group.Seat, nodetest.TwoOfFour.N),
			RecoveredMS: time.Now().UnixMilli(),
		}, nil))
		v := &view.View{Phase: view.Waiting}
		time.Sleep(20 * time.Millisecond)
		var r api.SwarmReport
		if k.countLosses(v, &r); r.SlotsLost != 4 || r.OldestLoss < 0.02 {
			t.Errorf("%d slots are lost, the oldest for %v s", r.SlotsLost, r.OldestLoss)
		}
	})
}
