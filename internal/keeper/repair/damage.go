package repair

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/members"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/task"
)

// onlyKnownDamage reports whether every damaged slot on a shelf is already recorded as a hole or written
// off. The host does not know what the catalog records, so it reports such slots for ever.
func (s *Service) onlyKnownDamage(ctx context.Context, rec *group.Record, held groups.Holding) (bool, error) {
	index, seat := held.Shelf.Index, node.HostInGroup{Group: rec.ID, Host: held.Seat.Host}
	if rec.WriteOffs.OnShelf(index) == 0 && len(seats.FaultOf(rec, index).Holes) == 0 {
		return false, nil
	} else if time.Since(s.askedDamage.Get(seat)) < s.Deadline.Grace() {
		return true, nil
	}
	s.askedDamage.Set(seat)
	holder, _ := s.Catalog.Host(held.Seat.Host)
	offsets, err := node.Ask(ctx, s.Node, s.Deadline.CallTimeout(), api.ListDamage, holder.Peer, held.Shelf)
	return !slices.ContainsFunc(offsets, func(offset int64) bool { return !seats.Lacks(rec, index, offset) }), err
}

var damageTask = &task.Kind{Name: "record damage", Limit: 256}

// noteDamage starts a task to record the damaged shelves that a heartbeat reports.
func (s *Service) noteDamage(beat members.Heartbeat) {
	if len(beat.Damaged) == 0 {
		return
	}
	num := beat.Host.Record.Num
	s.Tasks.Start(damageTask, num, func(ctx context.Context) error {
		errs := make([]error, len(beat.Damaged))
		task.Each(len(errs), func(i int) { errs[i] = s.recordDamage(ctx, num, beat.Damaged[i], beat.Sent) })
		return errors.Join(errs...)
	})
}

// recordDamage marks a shelf lost because its own host reports damage. The report is no older than asked,
// and is ignored if the shelf has been repaired and proved since then.
func (s *Service) recordDamage(ctx context.Context, num group.HostNum, shelf group.ShelfID, asked time.Time) error {
	rec, ok := s.Catalog.Group(shelf.Group)
	if !ok || s.movedProofs.Get(node.HostInGroup{Group: shelf.Group, Host: num}).After(asked) {
		return nil
	}
	held, ok := groups.HoldingOf(rec, num)
	switch {
	case slices.Contains(s.View().Host(num).Status.Building, shelf):
		return nil
	case rec.IndexOf(num) != shelf.Index:
		return s.handover.DropUnlabelled(ctx, num, rec, shelf)
	case !ok || s.awaitsRepairInPlace(rec, shelf.Index):
		return nil // The shelf is being replaced or repaired already.
	}
	if harmless, err := s.onlyKnownDamage(ctx, rec, held); harmless || err != nil {
		return err
	}
	if err := s.audit.RecordLoss(ctx, held, judge.Admitted); err != nil {
		return err
	}
	s.members.MonitorOf(num).NoteLoss()
	return nil
}
