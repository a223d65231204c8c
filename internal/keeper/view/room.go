package view

import (
	"math"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/forecast"
)

// roomMargin is how many times a loss the room that is kept for it must be. The lost hosts' own room
// goes with them, and a host can take no shelf of a group in which it has a seat.
const roomMargin = 2

// Room is the disk space that stores must leave for repairs.
type Room struct {
	// Short is by how many bytes the swarm's free space is below what repairs may need. It is
	// negative if some is left for stores.
	Short int64
	// ShortSide is the side whose own room decides that, if one does.
	ShortSide identity.Side
	// Reserve is the bytes that must stay free in the swarm for each byte that it holds. It is
	// zero with n hosts or fewer, as a shelf then has nowhere to go.
	Reserve float64
	// Trash is the bytes that hosts have moved to the trash within a day, as far as that is believed. Most come
	// from outages, which are likely to recur, so Short counts as many again.
	Trash int64
	// Shelf is the bytes of a mean shelf, and Largest those of the largest.
	Shelf, Largest int64
}

// MeasureRoom works out the room that it takes to rebuild the shelves that have to move already, and
// then those of a storm, or of the fullest host if that is more, and those of another day's outages.
// Hosts that have yet to answer are left out.
// The guests' room counts only towards their own shelves, since the other seats are for invited hosts.
func (v *View) MeasureRoom(forNewFiles erasure.Code) (r Room) {
	codes := v.codesOr(forNewFiles)
	seats, guestSeats, standIns := v.countSeats(codes)
	r.Shelf = v.Holdings.Bytes / max(1, seats)
	var invited, guests struct{ held, owed, free, trash int64 }
	members, most := 0, int64(0)
	for h := range v.All() {
		sum := &invited
		if h.Guest {
			sum = &guests
		}
		switch shelves := int64(h.Shelves); {
		case h.Record.Standing != api.Good:
			sum.owed += shelves * r.Shelf
		case !h.StatusAt.IsZero():
			members, sum.held, most = members+1, sum.held+shelves*r.Shelf, max(most, shelves)
			sum.free += r.freeOn(h)
			sum.trash += int64(h.Status.Trashed) * r.Shelf
		}
	}
	if members > forNewFiles.N || slices.ContainsFunc(codes, func(count catalog.CodeCount) bool { return members > count.Code.N }) {
		r.Reserve = roomMargin * max(forecast.StormShare, float64(most)/float64(max(1, seats)))
		short := func(held, owed, free int64) int64 { return owed + int64(r.Reserve*float64(held+owed)) - free }
		r.Trash = min(invited.trash, int64(forecast.MaxOutageShare*float64(invited.held)))
		r.Short = short(invited.held, invited.owed+standIns*r.Shelf, invited.free-r.Trash) +
			max(0, short(min(guests.held, guestSeats*r.Shelf), guests.owed, guests.free))
		v.keepRoomOnSides(&r, codes)
	}
	return r
}

// freeOn returns a host's room. Only whole shelves count.
func (r Room) freeOn(h *Host) int64 { return h.OwnFree() - h.OwnFree()%max(1, r.Shelf) }

// maxFree keeps the sum of what hosts claim from overflowing.
const maxFree = 1 << 44

// Admits reports whether repairs would still have their room if the swarm held so many more bytes.
func (r Room) Admits(bytes int64) bool {
	return r.Reserve == 0 || float64(r.Short)+(1+r.Reserve)*float64(bytes) <= 0
}

// KeptOn returns the bytes of a host's own room that stores must leave. Otherwise all the room that is left
// could be on a few large hosts, which have seats in the very groups that need it. A shelf is never
// split, so one of those that the host has room for must be the largest.
func (r Room) KeptOn(h *Host) int64 {
	if r.Reserve == 0 {
		return 0
	}
	shelves := int64(math.Ceil(r.Reserve * float64(h.Shelves-h.Unfilled)))
	return max(r.Shelf, r.Largest) + max(0, shelves-1)*r.Shelf
}

// KeptBeside returns the bytes of a host's disk that stores must leave for the other hosts on it.
func (r Room) KeptBeside(h *Host) int64 {
	return int64(r.Reserve * float64(h.ShelvesBeside) * float64(r.Shelf))
}

// forLosses returns the part of [Room.KeptOn] that is not for rebuilds within a grace either. If the silent host
// comes back, those lie in the trash for a day. The rest is more than a storm rebuilds in its first grace.
func (r Room) forLosses(h *Host) int64 {
	kept := r.KeptOn(h)
	return max(min(kept, r.Largest), kept-kept/4)
}
