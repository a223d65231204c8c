package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// order sends the new host all that it needs for the rebuild. An open group is sealed first, so that the
// packing list is complete.
func (s *Service) order(ctx context.Context, mv *move) error {
	if awaitsInventory(s.View(), mv.To) {
		return rpc.Errorf(rpc.Busy, "the host has yet to show its shelves")
	} else if !s.groups.FetchList(ctx, mv.Shelf.Group) {
		return node.ErrNoList
	}
	rec, _, err := s.currentNeed(mv)
	if err == nil && rec.Stage == group.Open {
		if err = s.Catalog.Seal(ctx, rec.ID); err == nil {
			rec, _, err = s.currentNeed(mv)
		}
	}
	if err != nil {
		return err
	}
	if err = s.sendOrder(ctx, mv, rec); err == nil && mv.Beside {
		s.scheduler.noteBeside(mv)
	}
	return err
}

// sendOrder orders the rebuild of a sealed group's shelf.
func (s *Service) sendOrder(ctx context.Context, mv *move, rec *group.Record) error {
	sealed, err := s.groups.SealOrder(rec)
	if err != nil {
		return err
	}
	mv.contents, mv.ordered = rec.Contents, rec
	if mv.list, err = group.DecodeList(sealed.List); err != nil {
		return err
	}
	mv.labelOrder, mv.Bytes = rec.Version, rec.Contents.Span
	order := api.RebuildOrder{
		Label: s.groups.Label(rec, mv.Shelf.Index, mv.to), Seal: sealed.Seal, List: sealed.List, WriteOffs: rec.WriteOffs,
		Extra: mv.Yields, Beside: mv.Beside, Standby: mv.Standby,
	}
	if !mv.levels {
		s.addSources(&order, mv, rec)
	}
	if mv.MayBeDone {
		mv.earlyProof = s.proveEarly(ctx, mv, rec)
	}
	if _, err = node.Ask(ctx, s.Node, s.Deadline.Grace(), api.Rebuild, mv.to.Peer, order); err != nil {
		return s.orderFailed(ctx, mv, err)
	}
	return nil
}

// addSources tells a move's host where to get the slots that it lacks.
func (s *Service) addSources(order *api.RebuildOrder, mv *move, rec *group.Record) {
	// The host may have another of the group's shelves in its trash, and reads that as any other source.
	ownShelf := func(s api.Source) bool { return s.Peer.ID == mv.to.Peer.ID && s.Index == mv.Shelf.Index }
	v := s.View()
	order.Sources = slices.DeleteFunc(s.groups.RepairSources(v, rec), ownShelf)
	elsewhere := mv.list // The old shelves of a rescue are sources even once k of its seats are held, in case one of those lies.
	if !rec.Rescue {
		elsewhere = seats.LostFiles(rec, mv.list, seats.Needs(rec, v.Holder))
	}
	order.Copies, order.Permit = s.otherCopies(v, rec, elsewhere), s.SharePermit(mv.to.Peer.ID, rec.ID, rec.Code)
}

// orderFailed returns the error that ends a move whose order was not accepted. It decides whether the host
// is to blame.
func (s *Service) orderFailed(ctx context.Context, mv *move, err error) error {
	_, occupied := api.OtherShelf(err)
	_, refused := errors.AsType[*rpc.Error](err)
	switch {
	case (rpc.CodeOf(err) == rpc.Busy || occupied) && !mv.Resumed:
		return err
	case rpc.CodeOf(err) == rpc.Conflict && s.wasOvertaken(ctx, mv):
		return errCancelled // The host works under the later order, which the planner will resume.
	case mv.inPlace() && !refused && !s.hostStalled(ctx, mv.to, err):
		return errUnreached // This keeper's network may be at fault, and blame would cost the holder its seat.
	}
	return fmt.Errorf("%w: %v", errAbandoned, err)
}

// awaitRebuild polls the new host until the rebuild ends, passes its time limit or is no longer needed.
func (s *Service) awaitRebuild(ctx context.Context, mv *move) (api.Progress, error) {
	wait := api.RebuildWait{Shelf: mv.Shelf, Wait: s.Deadline.Prompt()}
	answerTime := s.Deadline.ShortCallTimeout()
	if mv.inPlace() || s.View().Host(mv.to.Num).Standing() == api.Slow {
		answerTime = s.Deadline.Grace() // Giving up on a slow holder would cost it the seat. Another slow host is a last resort.
	}
	began := time.Now()
	for {
		asked := time.Now()
		p, quiet, err := s.pollRebuild(ctx, mv, wait, answerTime)
		_, refused := errors.AsType[*rpc.Error](err)
		switch {
		case err == nil && p.Done:
			return p, nil
		case rpc.CodeOf(err) == rpc.Conflict && mv.inPlace():
			return p, fmt.Errorf("%w: %v", errPlaceTaken, err)
		case refused || err != nil && !s.View().Host(mv.to.Num).Reachable():
			mv.Dropped = true
			return p, fmt.Errorf("%w: %v", errAbandoned, err)
		case time.Since(began) > mv.Limit:
			return p, fmt.Errorf("%w: after %v it claimed %d of %d bytes", errAbandoned, time.Since(began).Round(time.Second), p.Bytes, mv.Bytes)
		case err == nil && !mv.inRing:
			if check := s.scheduler.noteProgress(mv, p.Bytes); check && !mv.showedWrongSum.Load() {
				s.startProgressCheck(mv)
			}
		}
		// A beat must pass in any case, since the host may answer at once instead of waiting.
		if err := s.awaitNextPoll(ctx, mv, asked.Add(s.Deadline.Beat()), asked.Add(quiet), began.Add(mv.Limit)); err != nil {
			return p, err
		}
	}
}

// awaitGrace waits while the seat's holder may still come back: it is silent but within its grace, or
// the recovery scan may yet find it.
func (s *Service) awaitGrace(ctx context.Context, mv *move) error {
	for {
		_, need, err := s.currentNeed(mv)
		if err != nil || need.Reason != seats.AtRisk {
			return err
		}
		if v := s.View(); v.Phase == view.Scanning {
			// This wait can last for graces, and the group must outlive further losses in it.
			if v.Holder(mv.To).Presence == seats.Gone {
				return fmt.Errorf("%w: it was lost while its shelf waited for the recovery scan", errAbandoned)
			} else if need.Endangered {
				s.groups.NoteSpare(ctx, mv.To, mv.Shelf) // so that other rebuilds read from it
			}
		}
		select {
		case <-time.After(s.Deadline.BusyTick()):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
