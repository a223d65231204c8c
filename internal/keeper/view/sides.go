package view

import (
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
)

// sideShare returns the part of all seats that belongs to a side.
func sideShare(codes catalog.Codes, side identity.Side) float64 {
	return float64(codes.Sum(side.Seats)) / float64(codes.Seats())
}

// withinSides lowers a capacity to what each side can take in of its own seats' repairs.
// A side with no host lowers nothing, since others stand in for it at once.
func (v *View) withinSides(codes catalog.Codes, c Capacity) Capacity {
	if v.Sides == 0 {
		return c
	}
	var intake [1 + identity.MaxSides]Capacity
	for h := range v.All() {
		if h.Record.Standing == api.Good {
			v.addIntake(&intake[h.Side.Number], h)
		}
	}
	for _, side := range identity.EachSide(v.Sides) {
		if share := sideShare(codes, side); share > 0 && intake[side.Number].Links > 0 {
			c = c.atMost(intake[side.Number], 1/share)
		}
	}
	return c
}

// keepRoomOnSides makes a room short if one side could not take over all its own seats, and keep its part of the reserve.
// A side gets only its share of each store, so what it has left counts for that many times more.
// Hosts that have yet to answer are left out, with their shelves.
func (v *View) keepRoomOnSides(r *Room, codes catalog.Codes) {
	if v.Sides == 0 {
		return
	}
	var sums [1 + identity.MaxSides]struct{ held, free, unheard int64 }
	for h := range v.All() {
		if sum := &sums[h.Side.Number]; h.Record.Standing == api.Good && h.StatusAt.IsZero() {
			sum.unheard += int64(h.Shelves) * r.Shelf
		} else if h.Record.Standing == api.Good {
			sum.held, sum.free = sum.held+int64(h.Shelves)*r.Shelf, sum.free+r.freeOn(h)
		}
	}
	for _, side := range identity.EachSide(v.Sides) {
		share, sum := sideShare(codes, side), sums[side.Number]
		own := max(0, share*float64(v.Holdings.Bytes)-float64(sum.unheard))
		needed := max(0, own-float64(sum.held)) + r.Reserve*own
		r.needed[side.Number] = needed / float64(max(1, sum.free))
		if short := (needed - float64(sum.free)) / share; share > 0 && short > float64(r.Short) {
			r.Short, r.ShortSide = int64(short), side
		}
	}
}

// Where ends a sentence on the lack of room with the side that lacks it, if one does.
func (r Room) Where() string {
	if r.ShortSide.Number == 0 {
		return ""
	}
	return " on side " + r.ShortSide.String()
}
