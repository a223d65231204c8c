package recovery

import (
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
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
		wasHeard := slices.ContainsFunc(heard, func(shelf extras) bool { return shelf.Host == seat.Host })
		if !wasHeard && seats.FaultOf(rec, i).Kind < group.Holed {
			s.askForHoles(rec, seat.Host, added)
		}
	}
}

// resumeUnheard challenges each host that is new to this keeper, and slow to answer it, for its holes. The last keeper's challenges ended with it.
func (s *Service) resumeUnheard() {
	for h := range s.members.Own() {
		due := false
		if !h.Ready && h.Status.Standing == api.Silent {
			s.askedForHoles.With(h.Monitor, func(asked *bool) { due, *asked = !*asked && h.CheckedIn == 0, true })
		}
		if !due {
			continue
		}
		for _, id := range s.Catalog.GroupsOf(h.Record.Num) {
			if rec, ok := s.Catalog.Group(id); ok && seats.FaultOf(rec, rec.IndexOf(h.Record.Num)).Kind == group.Holed {
				list, _ := s.Catalog.Places(id)
				s.askForHoles(rec, h.Record.Num, list.Without(seats.Owed(rec, rec.IndexOf(h.Record.Num), list)))
			}
		}
	}
}

// askForHoles gives a holder a grace to prove some slots that it is taken to lack.
func (s *Service) askForHoles(rec *group.Record, num group.HostNum, holes group.List) {
	h := s.View().Host(num)
	if h.Num == group.Vacant || h.Retired() {
		return
	}
	held, _ := groups.HoldingOf(rec, num)
	q := challenge.NewQuestion(h.Record.Peer, held.Shelf, holes)
	s.Tasks.Start(unheardTask, held, func(ctx context.Context) error {
		asking, cancel := context.WithTimeout(ctx, s.Deadline.AnswerLimit())
		defer cancel()
		proved, _ := s.Challenger.Passed(asking, s.Client, q)
		if len(proved) == 0 {
			return nil
		}
		return s.groups.Amend(ctx, held, func(rec *group.Record) { seats.RemoveHoles(rec, held.Shelf.Index, proved.Offsets()) })
	})
}
