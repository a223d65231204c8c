package recovery

import (
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/audit/challenge"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/task"
)

var unheardTask = &task.Kind{Name: "challenge a holder for files that were listed without it", Limit: 1024}

// askUnheard challenges, for the files that a list has just gained, the holders in rec that were not among the shelves heard.
// Those were given holes. One that is only slow would take so long to repair them that another host got its seat.
func (s *Service) askUnheard(rec *group.Record, heard []extras, added group.List) {
	for i, seat := range rec.Seats {
		h := s.View().Host(seat.Host)
		wasHeard := slices.ContainsFunc(heard, func(shelf extras) bool { return shelf.Host == seat.Host })
		if wasHeard || h.Num == group.Vacant || h.Retired() || seats.FaultOf(rec, i).Kind >= group.Holed {
			continue
		}
		held, _ := groups.HoldingOf(rec, seat.Host)
		q := challenge.NewQuestion(h.Record.Peer, held.Shelf, added)
		s.Tasks.Start(unheardTask, held, func(ctx context.Context) error {
			asking, cancel := context.WithTimeout(ctx, s.Deadline.AnswerLimit())
			defer cancel()
			proved, _ := s.Challenger.Passed(asking, s.Client, q)
			if len(proved) == 0 {
				return nil
			}
			return s.groups.Amend(ctx, held, func(rec *group.Record) { seats.RemoveHoles(rec, i, proved.Offsets()) })
		})
	}
}
