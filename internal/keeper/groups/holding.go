package groups

import (
	"context"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// Holding is a shelf in its seat, at one time. A verdict on it says nothing of
// a shelf that has taken the seat, or been repaired, since.
type Holding struct {
	Shelf group.ShelfID
	Seat  group.Seat
}

// HoldingOf returns the shelf that a host holds in a group, unless it holds
// none or that one is already given up for lost.
func HoldingOf(rec *group.Record, host group.HostNum) (Holding, bool) {
	index := rec.IndexOf(host)
	if index < 0 || seats.FaultOf(rec, index).Kind == group.Lost {
		return Holding{}, false
	}
	return Holding{group.ShelfID{Group: rec.ID, Index: index}, rec.Seats[index]}, true
}

// StandsIn reports whether a record has the holding as it was.
func (h Holding) StandsIn(rec *group.Record) bool {
	now, ok := HoldingOf(rec, h.Seat.Host)
	return ok && now == h
}

// Amend changes the record of a holding, if it still stands.
func (s *Service) Amend(ctx context.Context, h Holding, change func(*group.Record), unchanged ...catalog.Host) error {
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.CallTimeout())
	defer cancel()
	_, err := s.Catalog.UpdateGroup(ctx, h.Shelf.Group, func(rec *group.Record) error {
		if !h.StandsIn(rec) {
			return catalog.ErrConflict
		}
		change(rec)
		return nil
	}, unchanged...)
	return err
}

// Doubt has a shelf repaired by its holder.
func (s *Service) Doubt(ctx context.Context, held Holding) error {
	if rec, ok := s.Catalog.Group(held.Shelf.Group); ok && seats.FaultOf(rec, held.Shelf.Index).Kind == group.Holed {
		return nil
	}
	return s.Amend(ctx, held, func(rec *group.Record) { seats.AddHoles(rec, held.Shelf.Index, nil, time.Now().UnixMilli()) })
}

// HasWholeCopy reports whether some group lists a file, and all its seats hold it, none with a stand-in.
func (s *Service) HasWholeCopy(e slot.Entry) bool {
	v := s.View()
	return slices.ContainsFunc(s.Catalog.Find(e.CID), func(f catalog.Found) bool {
		rec, ok := s.Catalog.Group(f.Group)
		if !ok || f.Place.Entry != e || v.HasStandIn(rec) {
			return false
		}
		for index := range rec.Seats {
			if v.SlotState(rec, index, f.Place.Offset) != view.Held {
				return false
			}
		}
		return true
	})
}
