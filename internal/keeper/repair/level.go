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
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/shelves"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// A levelling move gives a sound seat back to its standby: see [planner.Swarm.Levelling]. Its order names no source, so nothing
// is sent, and a standby that lacks a slot fails its proof. It holds none of the polls or orders that repairs wait for.

var (
	levelTask    = &task.Kind{Name: "look for seats to level", Limit: 1}
	takeBackTask = &task.Kind{Name: "give a host's standbys their seats", Limit: 2048}
)

// mayLevel reports whether the swarm is calm, and this keeper knows it well and has time to spare.
func (s *Service) mayLevel(v *view.View) bool {
	return v.Session != 0 && v.Phase != view.Scanning && !s.RepairsWait(v) && !s.load.InStorm() && !s.load.Behind(v.ProofLag) &&
		!s.load.OverloadedWithin(s.Deadline.Move())
}

// level starts one turn's moves.
func (s *Service) level(context.Context) error {
	v := s.View()
	swarm := v.Swarm
	swarm.Planner, swarm.Planners = slices.Index(v.Working, v.Self), len(v.Working)
	swarm.Group = func(id group.ID) (*group.Record, bool) {
		rec, ok := s.Catalog.Group(id)
		return rec, ok && v.Ours(id) && !v.Rebuilding(id)
	}
	turn := int(v.Clock.Sub(0) / s.Deadline.Move())
	for _, moves := range swarm.Levelling(node.Rand, turn, func(num group.HostNum) []group.ShelfID { return s.standbysToSeat(v.Host(num)) }) {
		to := v.Host(moves[0].To).Record
		s.Tasks.Start(takeBackTask, to.Num, func(ctx context.Context) error {
			pause.For(ctx, time.Duration(node.Rand.Int64N(int64(s.Deadline.Move()/2)))) // or a turn's writes would all come at once
			for _, planned := range moves {
				if err := s.takeBack(ctx, &move{Move: planned, to: to, levels: true}); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return nil
}

// standbysToSeat returns none for a host that has only just come back, is complained of, or has lately failed such a move.
// So a host that comes and goes, or lies, costs few.
func (s *Service) standbysToSeat(h *view.Host) (standbys []group.ShelfID) {
	wait := s.Deadline.LevelAfter()
	if s.Age(h.Record.SinceMS) < wait || time.Since(s.failedTakers.Get(h.Num)) < wait || len(h.Record.Complaints) > 0 {
		return nil
	}
	for shelf, state := range s.Catalog.SparesOn(h.Num) {
		if state == shelves.Standby && time.Since(s.failedStandbys.Get(node.HostInGroup{Group: shelf.Group, Host: h.Num})) > s.Deadline.Day() {
			standbys = append(standbys, shelf)
		}
	}
	return standbys
}

// takeBack carries out one levelling move. A shelf that fails stays a standby, since a repair could still mend it.
func (s *Service) takeBack(ctx context.Context, mv *move) error {
	err := s.order(ctx, mv)
	if err == nil {
		if err = s.awaitCheck(ctx, mv); err == nil {
			err = s.proveAndSwap(ctx, mv, nil)
		}
		if errors.Is(err, errAbandoned) {
			s.failedStandbys.Set(node.HostInGroup{Group: mv.Shelf.Group, Host: mv.To})
		}
		// If the seat now needs a repair, the planner may have taken this order over.
		if rec, ok := s.Catalog.Group(mv.Shelf.Group); mv.seated != nil || !ok || !slices.ContainsFunc(seats.Needs(rec, s.View().Holder), mv.isFor) {
			s.endRebuild(ctx, mv)
		}
	}
	if errors.Is(err, errCancelled) {
		return nil
	} else if err != nil {
		s.failedTakers.Set(mv.To)
	}
	return err
}

func (mv *move) isFor(need seats.Need) bool { return need.Shelf == mv.Shelf }

// awaitCheck waits while a standby's host reads its shelf, and fails unless it finds every slot.
func (s *Service) awaitCheck(ctx context.Context, mv *move) error {
	for began := time.Now(); pause.For(ctx, s.Deadline.Beat()); {
		if _, _, err := s.currentNeed(mv); err != nil {
			return err
		}
		p, err := node.Ask(ctx, s.Node, s.Deadline.ShortCallTimeout(), api.AwaitRebuild, mv.to.Peer, api.RebuildWait{Shelf: mv.Shelf})
		if len(p.Holes) >= len(mv.list) { // It has left the trash, and the order has made an empty shelf.
			s.demote(ctx, mv)
		}
		if _, refused := errors.AsType[*rpc.Error](err); refused || len(p.Holes) > 0 || !p.Done && time.Since(began) > s.Deadline.Grace() {
			return fmt.Errorf("%w: it has %d of %d bytes, and %d holes (%v)", errAbandoned, p.Bytes, mv.Bytes, len(p.Holes), err)
		} else if p.Done {
			return nil
		}
	}
	return ctx.Err()
}

// levellingNeed returns a levelling move's need, if the move may still be made.
func (s *Service) levellingNeed(v *view.View, rec *group.Record, mv *move) (seats.Need, bool) {
	standsBy := s.Catalog.SparesIn(rec.ID).StateOf(mv.Shelf.Index, mv.To) == shelves.Standby
	// Many standbys may be after one holder's seats, and the view's counts are too old to stop them in time.
	fuller := s.Catalog.ShelfCount(mv.Holder) > s.Catalog.ShelfCount(mv.To)+placement.MostTakenBack
	if !standsBy || !fuller || !s.mayLevel(v) || s.Catalog.HasEnded(rec) || mv.Shelf.Index >= len(rec.Seats) {
		return seats.Need{}, false
	} else if now := v.Swarm.LevellingMove(rec, mv.Shelf.Index, mv.To); now != nil {
		return now.Need, true
	}
	return seats.Need{}, false
}

// needOf returns what a move's seat needs now.
func (s *Service) needOf(v *view.View, rec *group.Record, mv *move, holder func(group.HostNum) seats.Holder) (seats.Need, bool) {
	if mv.levels {
		return s.levellingNeed(v, rec, mv)
	}
	return v.NeedOf(rec, mv.Shelf.Index, holder)
}
