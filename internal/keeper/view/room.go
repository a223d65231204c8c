package view

import (
	"math"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/forecast"
)

// Room is the disk space that stores must leave for repairs.
type Room struct {
	// Short is by how many bytes the swarm's free space is below what repairs may need. It is
	// negative if some is left for stores.
	Short int64
	// ShortSide is the side whose own room decides that, if one does.
	ShortSide identity.Side
	// Reserve is the bytes that must stay empty in the swarm for each byte that it holds: see [View.measureReserve]. It is
	// zero with n hosts or fewer, as a shelf then has nowhere to go.
	Reserve float64
	// Outage is for how long the reserve is kept for a host that has lost its seats. Each measurement passes it on.
	Outage time.Duration
	// Trash is the bytes that hosts have moved to the trash within a day, as far as that is believed.
	Trash int64
	// Withheld is the bytes of older trash that the keepers have not released, on invited hosts that are short of room.
	// Unanswered is the part of it about which too few keepers have answered.
	Withheld, Unanswered int64
	// Shelf is the bytes of a mean shelf, and Largest those of the largest.
	Shelf, Largest int64

	// needed is the share of the invited hosts' free bytes that repairs may need, and then the same for each side.
	needed *[1 + identity.MaxSides]float64
}

// MeasureRoom works out the room that it takes to rebuild the shelves that have to move already, and
// then those for which the reserve is kept.
// The room and the shelves of hosts that have yet to answer are left out.
// The guests' room counts only towards their own shelves, since the other seats are for invited hosts.
func (v *View) MeasureRoom(forNewFiles erasure.Code) (r Room) {
	codes := v.codesOr(forNewFiles)
	seats, guestSeats, standIns := v.countSeats(codes)
	r.Outage, r.Shelf = v.Room.Outage, v.Holdings.Bytes/max(1, seats)
	var invited, guests struct{ held, owed, free, trash int64 }
	heard, n := 0, forNewFiles.N
	for _, count := range codes {
		n = min(n, count.Code.N)
	}
	for h := range v.All() {
		sum := &invited
		if h.Guest {
			sum = &guests
		}
		switch shelves := int64(h.Shelves); {
		case h.Record.Standing != api.Good:
			sum.owed += shelves * r.Shelf
		case !h.StatusAt.IsZero():
			heard, sum.held = heard+1, sum.held+shelves*r.Shelf
			sum.free += r.freeOn(h)
			sum.trash += int64(h.Status.Trashed) * r.Shelf
			r.countWithheld(h)
		}
	}
	if r.Reserve = v.measureReserve(r, n); r.Reserve > 0 && heard < n {
		r.Short = math.MinInt64 / 2 // Stores wait for hosts, which is no lack of room.
	} else if r.Reserve > 0 {
		short := func(held, owed, free int64) int64 { return owed + int64(r.Reserve*float64(held+owed)) - free }
		r.Trash = min(invited.trash, int64(forecast.MaxOutageShare*float64(invited.held)))
		r.Short = short(invited.held, invited.owed+standIns*r.Shelf, invited.free)
		r.needed = &[1 + identity.MaxSides]float64{float64(r.Short+invited.free) / float64(max(1, invited.free))}
		r.Short += max(0, short(min(guests.held, guestSeats*r.Shelf), guests.owed, guests.free))
		v.keepRoomOnSides(&r, codes)
	}
	return r
}

func (r *Room) countWithheld(h *Host) {
	if bytes := min(h.Status.TrashWithheld, maxFree); bytes > 0 && !h.Guest {
		if r.Withheld += bytes; h.Status.TrashUnanswered {
			r.Unanswered += bytes
		}
	}
}

// freeOn returns a host's room. Only whole shelves count.
func (r Room) freeOn(h *Host) int64 { return r.wholeShelves(h.OwnFree()) }

func (r Room) wholeShelves(bytes int64) int64 { return bytes - bytes%max(1, r.Shelf) }

// maxFree keeps the sum of what hosts claim from overflowing.
const maxFree = 1 << 44

// Admits reports whether repairs would still have their room if the swarm held so many more bytes.
func (r Room) Admits(bytes int64) bool {
	return r.Reserve == 0 || float64(r.Short)+(1+r.Reserve)*float64(bytes) <= 0
}

// KeptOn returns the bytes of a host's own room that stores must leave empty. Otherwise all the room that is left
// could be on a few large hosts, which have seats in the very groups that need it. A shelf is never
// split, so one of those that the host has room for must be the largest.
func (r Room) KeptOn(h *Host) int64 { return r.shareOf(h, r.Reserve) }

// ForStores returns how many of some free bytes stores may take on a host, which must then have the reserve for those too.
func (r Room) ForStores(h *Host, free int64) int64 {
	if r.Reserve == 0 {
		return free
	}
	free = min(free, maxFree) - max(0, r.Largest-r.Shelf)
	return max(0, min(free-r.Shelf, int64((float64(free)-r.Reserve*r.heldBy(h))/(1+r.Reserve))))
}

// shareOf returns a share of what a host holds, and at least room for the largest shelf.
func (r Room) shareOf(h *Host, share float64) int64 {
	if r.Reserve == 0 {
		return 0
	}
	return max(0, r.Largest-r.Shelf) + max(r.Shelf, int64(share*r.heldBy(h)))
}

func (r Room) heldBy(h *Host) float64 { return float64(h.Shelves-h.Unfilled) * float64(r.Shelf) }

// ExtraOn returns how much more than [Room.KeptOn] a host's old trash must leave empty. Rebuilds fill some hosts, and others
// come back from an outage with no seat and all trash. The swarm's reserve must not rest on that trash.
func (r Room) ExtraOn(h *Host) int64 {
	if h.Guest || r.needed == nil {
		return 0
	}
	share := min(1, max(r.needed[0], r.needed[h.Side.Number]))
	return max(0, int64(share*float64(h.OwnFree()))-r.KeptOn(h))
}

// KeptBeside returns the bytes of a host's disk that stores must leave for the other hosts on it.
func (r Room) KeptBeside(h *Host) int64 {
	return int64(r.Reserve * float64(h.ShelvesBeside) * float64(r.Shelf))
}

// forLosses returns the part of [Room.KeptOn] that is not for rebuilds within a grace either. If the silent host
// comes back, those lie in the trash for a day. The rest is for outages, and for what a storm rebuilds in its first grace.
func (r Room) forLosses(h *Host) int64 {
	kept := r.shareOf(h, r.Reserve-forecast.OutageReserve)
	return max(min(kept, r.Largest), kept-kept/4)
}
