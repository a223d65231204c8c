package planner

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

func TestAPartialFilesHoleMovesFromALiarWhoseBanWaits(t *testing.T) {
	w := newWorld(25, 1)
	w.hosts[1].Member, w.hosts[1].Reachable, w.hosts[1].BanWaits = true, true, true
	w.groups[group.ID{}].Partial = []int64{0}
	seats.AddHoles(w.groups[group.ID{}], 0, []int64{0}, 1)
	var broken error
	if took, _ := w.timeToHeal(25, lie{ending: Abandoned}); took > time.Duration(w.deadline) {
		broken = fmt.Errorf("the hole was open for %v", took)
	}
	knownbug.Shows(t, "B3976", broken)
}
