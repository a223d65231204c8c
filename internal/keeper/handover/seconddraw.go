package handover

import (
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

// drawAgain has a seat moved, whose holder a leaving host cannot call: see [seats.MayDrawAgain]. The stray stays until it has been handed over.
func (s *Service) drawAgain(ctx context.Context, stray Stray, rec *group.Record) {
	index := stray.Label.Shelf.Index
	isFree := func(h placement.Host) bool { return h.Num != stray.Host.Num && rec.IndexOf(h.Num) < 0 }
	if !isLeaving(stray) || !seats.MayDrawAgain(rec, index) || !slices.ContainsFunc(s.View().Shape(), isFree) {
		return
	}
	s.amendSeat(ctx, rec, index, "a leaving host cannot call its successor, so the seat is drawn again", func(rec *group.Record) {
		if seats.MayDrawAgain(rec, index) {
			rec.SecondDraws.Due.Add(index)
		}
	})
}

// callOffSecondDraw leaves a seat where it is, now that a stray's host has got through to its holder.
func (s *Service) callOffSecondDraw(ctx context.Context, stray Stray, rec *group.Record) {
	if index := stray.Label.Shelf.Index; rec.SecondDraws.Due.Has(index) {
		s.amendSeat(ctx, rec, index, "a host has reached its successor, so the seat stays", func(rec *group.Record) { rec.SecondDraws.Due.Remove(index) })
	}
}

// isLeaving reports whether a stray's host is leaving, and was once given the seat by a keeper.
func isLeaving(stray Stray) bool {
	return stray.Ordered && stray.Label.Assigned && stray.Host.Standing == api.Leaving
}

// amendSeat changes a record unless the seat has changed hands. If that fails, the next handover tries again.
func (s *Service) amendSeat(ctx context.Context, rec *group.Record, index int, news string, change func(*group.Record)) {
	if index < 0 || index >= len(rec.Seats) {
		return
	}
	if held, ok := groups.HoldingOf(rec, rec.Seats[index].Host); ok && s.groups.Amend(ctx, held, change) == nil {
		s.Log.Info(news, "group", rec.ID, "index", index)
	}
}
