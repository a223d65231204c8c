package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/audit/challenge"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/handover"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/task"
)

var proveTask = &task.Kind{Name: "have a stray prove its slots", Limit: 256}

func (s *Service) actOnAll(ctx context.Context, findings []finding) error {
	return task.EachOf(findings, ShelvesAtOnce, func(f finding) error { return s.act(ctx, f) })
}

// act carries out a finding's [Action]. It returns nil if the shelf needs no second look.
func (s *Service) act(ctx context.Context, f finding) error {
	switch rec, known := s.Catalog.Group(f.Held.Shelf.Group); {
	case f.action == Nothing:
		return nil
	case f.action == Wait && f.isMoving(f.seen) && !f.Scanning && s.load.InStorm():
		return nil // Every host has such a shelf all through a storm, and would have eight inventories in a period.
	case known && f.action == Assign:
		return s.assign(ctx, f.Host, rec, f.Held.Void)
	case known && f.action == AssignHolder:
		holder, _ := s.Catalog.Host(seatOf(f.seen, f.Held.Shelf.Index).Host)
		return cmp.Or(s.assign(ctx, holder, rec, false), node.ErrTooSoon)
	case known && f.action == HandOver:
		return s.handOver(ctx, f, rec)
	}
	return node.ErrTooSoon
}

// startProof runs [Service.prove] apart from the inventory, or a host that stalls would hold up the
// scan. But it never puts the proof off, as an assignment displaces a holder only during the scan.
func (s *Service) startProof(ctx context.Context, f finding) {
	prove := func(ctx context.Context) error { return s.prove(ctx, f) }
	if s.Tasks.TryStart(proveTask, node.HostInGroup{Group: f.seen.ID, Host: f.Host.Num}, prove) == task.NoRoom {
		_ = prove(ctx) // The next inventory tries again.
	}
}

// prove challenges a stray for every file of its group, and gives it its seat if it passes. Against a
// holder that only came first, it need not have them all.
func (s *Service) prove(ctx context.Context, f finding) error {
	shelf := f.Held.Shelf
	list, ok := s.Catalog.Places(shelf.Group)
	if !ok {
		return node.ErrNoList
	} else if len(f.Shelf.Lacking(list)) > 0 {
		return errors.New("the list has files that the shelf does not name")
	}
	proving, cancel := context.WithTimeout(ctx, s.Deadline.Grace())
	defer cancel()
	a, err := s.Challenger.Ask(proving, s.Client, challenge.NewQuestion(f.Host.Peer, shelf, list))
	passed := err == nil && a.Slots == judge.Passed
	if err == nil && !passed && a.Slots != judge.Lied && f.holderCameFirst(f.seen) {
		// Heard first, it would have had the seat with no proof. Its holes may be of slots that nobody can make.
		some, unanswered := s.Challenger.Passed(proving, s.Client, challenge.NewQuestion(f.Host.Peer, shelf, list))
		passed, f.Unproved = len(some) > 0 && len(unanswered) == 0, list.Without(some)
	}
	if !passed {
		if a.Slots == judge.Lied {
			err = s.audit.RecordOffence(ctx, f.Host, judge.Lie, shelf.Group)
		}
		return fmt.Errorf("the stray's proof was %v (%v)", a.Slots, err)
	}
	f.Proved = true
	if _, err := s.record(ctx, f); err != nil {
		return err
	}
	s.Log.Info("move recovered from its shelf", "group", shelf.Group, "index", shelf.Index, "host", f.Host.Peer.ID.Short())
	return nil
}

// assign signs the assignment of a shelf that has its seat, and its seal too if asked. The shelf
// must pass a proof first, as a removed key may have given it the seat without one.
func (s *Service) assign(ctx context.Context, h catalog.Host, rec *group.Record, seal bool) error {
	held, ok := groups.HoldingOf(rec, h.Num)
	if !ok {
		return catalog.ErrConflict
	}
	index := held.Shelf.Index
	if q, ok := s.audit.QuestionFor(rec, index, h.Peer); !ok {
		return node.ErrNoList
	} else if a := s.audit.Attempt(ctx, held, q); a.Slots.Loss() {
		return errors.Join(errors.New("the shelf failed its proof"), s.audit.RecordLoss(ctx, held, a.Slots))
	} else if a.Slots != judge.Passed {
		return errors.New("the shelf did not answer")
	}
	if err := s.groups.Assign(ctx, rec, index, h); err != nil || !seal {
		return err
	}
	return s.groups.SealShelf(ctx, rec, index, h.Peer)
}

// handOver asks a stray's host to hand it over. A stray that has to stay is sealed, which
// frees the uploads on it that were never proved.
func (s *Service) handOver(ctx context.Context, f finding, rec *group.Record) error {
	if f.Shelf == nil {
		return s.handover.DropUnlabelled(ctx, f.Host.Num, rec, f.Held.Shelf)
	}
	err := s.handover.DropStray(ctx, handover.Stray{Host: f.Host, Label: f.Shelf.Label, Ordered: !f.Shelf.SignerRemoved}, rec)
	if err != nil && !f.Held.Sealed && rec.Contents.Files > 0 {
		s.groups.SealShelf(ctx, rec, f.Held.Shelf.Index, f.Host.Peer)
	}
	return err
}
