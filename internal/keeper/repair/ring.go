package repair

import (
	"context"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/repair/planner"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A host with several shelves of a group is a successor only for the oldest. So hosts that have taken each other's
// seats form a ring, in which every stray waits for another. A keeper undoes that by giving each host the seat of
// its oldest shelf, all in one write. The same hosts then have the seats, and their later shelves are the strays.

var ringTask = &task.Kind{Name: "undo a ring of strays", Limit: 8}

// CheckForRing looks for a ring behind a seat whose holder has failed as a successor, and undoes it.
func (s *Service) CheckForRing(shelf group.ShelfID) {
	if time.Since(s.ringChecks.Get(shelf)) < s.Deadline.Grace() {
		return
	}
	s.Tasks.Start(ringTask, shelf.Group, func(ctx context.Context) error {
		rec, ok := s.Catalog.Group(shelf.Group)
		if !ok {
			return nil
		}
		defer s.ringChecks.Set(shelf)
		if ring := s.findRing(ctx, rec, shelf.Index); len(ring) > 0 {
			return s.undoRing(ctx, rec, ring)
		}
		return nil
	})
}

// findRing follows the waits from one seat. It returns seats of which each one's holder
// is a successor only for the next, and the last one's for the first.
func (s *Service) findRing(ctx context.Context, rec *group.Record, index int) []int {
	var path []int
	for !slices.Contains(path, index) {
		if index < 0 || index >= len(rec.Seats) || !mayRotate(s.View(), rec, index) {
			return nil
		}
		path = append(path, index)
		index = s.awaitedStray(ctx, rec, index)
	}
	return path[slices.Index(path, index):]
}

// awaitedStray returns the index of the stray that keeps a seat's holder from being its successor, or -1.
// That is the holder's own word, by which it can gain only another seat of the same group.
func (s *Service) awaitedStray(ctx context.Context, rec *group.Record, seat int) int {
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.Grace())
	defer cancel()
	holder, _ := s.Catalog.Host(rec.Seats[seat].Host)
	ask := func(index int) error {
		// The label names no host, so this drop can hit no shelf.
		drop := api.Drop{Label: group.Label{Shelf: group.ShelfID{Group: rec.ID, Index: index}, Code: rec.Code}, Successor: &holder.Peer}
		_, err := api.AskSuccessor.Do(ctx, s.Client, holder.Peer, api.SuccessorRequest{Drop: identity.Sign(s.Self, drop)})
		return err
	}
	if rpc.CodeOf(ask(seat)) != rpc.Conflict {
		return -1
	}
	for index := range rec.Seats {
		if index != seat && ask(index) == nil {
			return index
		}
	}
	return -1
}

// mayRotate reports whether a seat is settled enough to change hands within a ring. One that must move anyway ends the ring by that.
func mayRotate(v *view.View, rec *group.Record, index int) bool {
	return v.Phase != view.Scanning && seats.Whole(rec, v.ApparentHolder) && seats.OwesAny(rec, index) &&
		v.Holder(rec.Seats[index].Host).Keeps(rec.ID) && !rec.Redraw.Due.Has(index)
}

// undoRing has each host of a ring complete and prove its stray, as for any move, and then seats them all.
func (s *Service) undoRing(ctx context.Context, rec *group.Record, ring []int) error {
	var moves []*move
	for i, from := range ring {
		index := ring[(i+1)%len(ring)]
		to, _ := s.Catalog.Host(rec.Seats[from].Host)
		if !s.View().Host(to.Num).MaySit(rec.Code, index) {
			return s.breakRing(ctx, rec, ring)
		}
		need := seats.Need{Shelf: group.ShelfID{Group: rec.ID, Index: index}, Holder: rec.Seats[index].Host, Reason: seats.Departing}
		moves = append(moves, &move{Move: &planner.Move{Need: need, To: to.Num, Limit: time.Duration(s.Deadline)}, to: to, inRing: true})
	}
	var built []seats.Rebuilt
	for _, mv := range moves {
		if err := s.order(ctx, mv); err != nil {
			return err
		}
		defer s.endRebuild(ctx, mv)
		report, err := s.awaitRebuild(ctx, mv)
		if err != nil {
			return err
		}
		shelf, err := s.prove(ctx, mv, rec, report.Holes)
		if err != nil {
			return err
		}
		built = append(built, shelf)
	}
	return s.rotate(ctx, rec, moves, built)
}

// breakRing has one more of a ring's seats drawn again, where the sides forbid its hosts to change places.
// Such a seat goes only to a host with no stray, which is a successor at once.
func (s *Service) breakRing(ctx context.Context, rec *group.Record, ring []int) error {
	at := slices.IndexFunc(ring, func(index int) bool { return !rec.SecondDraws.Due.Has(index) })
	if at < 0 {
		return nil
	}
	held, _ := groups.HoldingOf(rec, rec.Seats[ring[at]].Host)
	return s.groups.Amend(ctx, held, func(rec *group.Record) { rec.SecondDraws.Due.Add(ring[at]) })
}

// rotate is [Service.swap] for all the moves of a ring. Placement is not checked, since the group keeps its hosts.
func (s *Service) rotate(ctx context.Context, before *group.Record, moves []*move, built []seats.Rebuilt) error {
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.CallTimeout())
	defer cancel()
	var hosts []catalog.Host
	for _, mv := range moves {
		if mv.to.Standing != api.Good {
			return errAbandoned
		}
		hosts = append(hosts, mv.to)
		s.movedProofs.Set(node.HostInGroup{Group: before.ID, Host: mv.To})
	}
	v := s.View()
	rec, err := s.Catalog.UpdateGroup(ctx, before.ID, func(rec *group.Record) error {
		changed := func(mv *move) bool {
			return rec.Contents != mv.contents || !mv.ringStands(v, rec)
		}
		if s.RepairsWait(v) || v.Generation.Number != s.Catalog.Generation().Number || slices.ContainsFunc(moves, changed) {
			return errCancelled
		}
		return seats.Rotate(rec, built)
	}, hosts...)
	if err != nil {
		return err
	}
	for _, mv := range moves {
		mv.seated = rec
		s.Log.Info("shelf moved", "group", rec.ID, "index", mv.Shelf.Index, "from", v.Host(mv.Holder).Record.Peer.ID.Short(), "host", mv.to.Peer.ID.Short(), "ring", len(moves))
	}
	return nil
}

// ringStands reports whether a move within a ring is still wanted.
func (mv *move) ringStands(v *view.View, rec *group.Record) bool {
	return rec.IndexOf(mv.Holder) == mv.Shelf.Index && mayRotate(v, rec, mv.Shelf.Index)
}
