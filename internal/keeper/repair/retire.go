package repair

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/task"
)

var retireTask = &task.Kind{Name: "retire dead copies", Limit: 8}

// startRetiring starts a periodic check of each group that may have a lost file, or a partial file whose
// holes have outlasted their repair in place.
func (s *Service) startRetiring(needs []seats.Need) {
	for _, need := range needs {
		id := need.Shelf.Group
		if !s.mayBeForLostFiles(need) || time.Since(s.retiring.Get(id)) < s.Deadline.Recheck() {
			continue
		}
		if s.Tasks.TryStart(retireTask, id, func(ctx context.Context) error {
			defer s.retiring.Set(id)
			return errors.Join(s.retireDeadCopies(ctx, id), s.readLostFiles(ctx, id))
		}) == task.NoRoom {
			return
		}
	}
}

// mayBeForLostFiles reports whether a need may be impossible to meet, because a file has too few slots
// left.
func (s *Service) mayBeForLostFiles(need seats.Need) bool {
	return need.Margin < 0 || s.staysPartial(need)
}

// staysPartial reports whether a seat lacks only partial files, and its holder has had time to fill them
// in.
func (s *Service) staysPartial(need seats.Need) bool {
	if need.Reason != seats.Holed || time.Since(time.UnixMilli(need.SinceMS)) < s.Deadline.InPlaceLimit() {
		return false
	}
	rec, ok := s.Catalog.Group(need.Shelf.Group)
	return ok && seats.OnlyPartialHoles(rec, need.Shelf.Index)
}

// retireDeadCopies writes off a group's lost files that have since been stored again, which ends their
// repair.
//
// The new copy must have the same root and prove all its slots now, since anyone can store a false file
// under the same content ID. Its hosts must not have been chosen by an operator. The old copy is challenged
// too: damage to any one file marks a whole shelf lost, so this file may still have k good slots.
func (s *Service) retireDeadCopies(ctx context.Context, id group.ID) error {
	rec, known := s.Catalog.Group(id)
	list, listed := s.Catalog.Places(id)
	if !known || !listed {
		return node.ErrNoList
	}
	var offs []group.WriteOff
	for _, p := range seats.Retirable(rec, list, seats.Needs(rec, s.View().Holder)) {
		proving, cancel := context.WithTimeout(ctx, s.Deadline.CallTimeout())
		whole := func(c catalog.Found) bool { return s.intake.AllWhole(proving, c.Group, group.List{c.Place}) }
		if slices.ContainsFunc(s.copiesElsewhere(id, p), whole) && (seats.PartialWithHoles(rec, p.Offset) || !s.provesK(ctx, rec, p)) {
			offs = append(offs, group.WriteOff{Offset: p.Offset, Cause: group.Retired, Slots: group.AllIndexes(rec.Code.N)})
		}
		cancel()
	}
	if err := s.writeOff(ctx, rec, offs); err != nil || len(offs) == 0 {
		return err
	}
	s.Log.Info("dead copies retired", "group", id, "files", len(offs))
	return nil
}

// copiesElsewhere returns one copy of a file from each other group that has it. A false list can name
// one file thousands of times, and to check each row against every other would keep a processor busy for hours.
func (s *Service) copiesElsewhere(id group.ID, p group.Place) []catalog.Found {
	copies := slices.DeleteFunc(s.intake.CopiesOf(p.Entry, identity.ID{}), func(c catalog.Found) bool { return c.Group == id })
	return slices.CompactFunc(copies, func(a, b catalog.Found) bool { return a.Group == b.Group })
}

// provesK reports whether enough of a group's shelves prove a file to rebuild the rest.
func (s *Service) provesK(ctx context.Context, rec *group.Record, p group.Place) bool {
	return len(rec.Seats)-len(s.intake.ProveFiles(ctx, rec, group.List{p})) >= rec.Code.K
}
