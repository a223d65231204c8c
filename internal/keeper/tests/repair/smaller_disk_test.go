package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B5202: the host refused the large shelves at the head of the queue, and each refusal cost it its turn.
func TestAHostWithASmallerDiskGetsBackTheShelvesThatFit(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartSwarmOf(t, 4, 4, settings.DefaultDeadline, false)
		s.Keeper.Stop()
		s.Keeper.Configure = func(cfg *keeper.Config) { cfg.Settings.ShelfSize = 4 << 10 }
		s.Start(s.Keeper)
		s.AwaitGoodHosts()
		var small []rig.File
		for range 16 {
			s.Put(6 << 20)
			small = append(small, s.Put(3000))
		}
		time.Sleep(s.Deadline.Grace())
		h := s.Hosts[0]
		h.Stop()
		s.Erase(h)
		h.Space = 3 << 20 // All of the small shelves fit, and no large one.
		s.Start(h)
		time.Sleep(time.Duration(s.Deadline))
		if lacking := slices.DeleteFunc(small, func(f rig.File) bool { return s.IsWholeWithout(f) }); len(lacking) > 0 {
			t.Errorf("after a deadline, %d of the small files still lack a slot", len(lacking))
		}
	})
}
