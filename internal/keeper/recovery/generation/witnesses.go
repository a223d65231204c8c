package generation

import (
	"context"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

var witnessTask = &task.Kind{Name: "record the witnesses", Limit: 1}

// renewWitnesses has the list of witnesses follow the seats. It changes only while enough of both the old
// list and the new one answer, so keepers that are cut off cannot regain their share by repairing onto their own side.
// One keeper does this for all.
func (s *Service) renewWitnesses(v *view.View) {
	if !v.Ours(group.ID{}) || !s.CanWrite(v) || s.SteadyTime()-s.witnessesDrawn < s.drawInterval(v) {
		return
	}
	s.witnessesDrawn = s.SteadyTime()
	lately, old := time.Now().Add(-s.Deadline.HeardLately()), v.Generation.Witnesses
	var since time.Time
	if len(old) == 0 { // A new catalog begins with the hosts that it reaches.
		since = lately
	} else if !v.Witnessed.After(lately) {
		return
	}
	if next := v.Witnesses(s.Catalog.SeatsByHost(), since); next.Moved(old) >= smallChange && v.WitnessedSince(next).After(lately) {
		number := v.Generation.Number
		s.Tasks.Start(witnessTask, nil, func(ctx context.Context) error { return s.Catalog.SetWitnesses(ctx, number, old, next) })
	}
}
