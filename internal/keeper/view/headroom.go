package view

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/forecast"
)

const (
	// usualSlot stands in for the mean slot of an empty swarm. It is the target's.
	usualSlot = 5 << 20
	// mostAdded keeps the forecast's sums from overflowing.
	mostAdded = 1 << 56
)

// Headroom says whether a swarm could hold more, and what would stop it.
type Headroom struct {
	Free int64 // bytes on the hosts in good standing, by their own word

	network   settings.Network
	holdings  forecast.Holdings
	room      Room
	placeable int64 // the bytes of Free that new groups could fill, with each seat on another host that may have it
}

// Headroom leaves out the hosts that have yet to answer.
func (v *View) Headroom(network settings.Network) Headroom {
	hr, code := Headroom{network: network, holdings: v.Holdings, room: v.Room}, network.Code
	var all, invited []int64
	var onSide [1 + identity.MaxSides][]int64
	for h := range v.All() {
		if h.Record.Standing != api.Good || h.StatusAt.IsZero() {
			continue
		}
		room := v.Room.wholeShelves(v.Room.ForStores(h, h.OwnFree()))
		if hr.Free, all = hr.Free+h.OwnFree(), append(all, room); !h.Guest {
			invited, onSide[h.Side.Number] = append(invited, room), append(onSide[h.Side.Number], room)
		}
	}
	each := perSeat(all, code.N)
	if v.Closed {
		each = min(each, perSeat(invited, v.InvitedSeats(code)))
	}
	for _, side := range identity.EachSide(v.Sides) {
		each = min(each, perSeat(onSide[side.Number], side.Seats(code)))
	}
	hr.placeable = min(each, mostAdded/int64(code.N)) * int64(code.N)
	return hr
}

// perSeat returns the bytes that each of some seats could get in all new groups together, from the hosts that may have those seats.
// With too few hosts it sets no limit: that is no lack of room, and the others may have yet to answer.
func perSeat(rooms []int64, seats int) int64 {
	each, rest := int64(math.MaxInt64), int64(0)
	if len(rooms) < seats {
		return each
	}
	slices.Sort(rooms)
	for _, room := range rooms {
		rest += room
	}
	for largest := range seats { // A group can have each of the largest hosts only once, so the rest must hold its other seats.
		each = min(each, rest/int64(seats-largest))
		rest -= rooms[len(rooms)-1-largest]
	}
	return each
}

// Spare returns how many more bytes could go to the trash before stores stopped for want of room.
func (hr Headroom) Spare() int64 {
	return min(-hr.room.Short, int64((1+hr.room.Reserve)*float64(hr.placeable)))
}

// Limit returns what would keep the swarm from holding so much, or "" if nothing would.
func (hr Headroom) Limit(stored forecast.Stored) api.Limit {
	then, added := hr.holdings, stored.Bytes-hr.holdings.Bytes
	then.Stored = stored
	switch {
	case !hr.room.Admits(added) || added >= hr.placeable:
		return api.LimitRoom
	case !stored.FitsIndex():
		return api.LimitIndex
	case forecast.Admits(hr.network, then):
		return ""
	case forecast.WaitsForDisks(hr.network, then):
		return api.LimitDisks
	}
	return api.LimitLinks
}

// Admissible returns how many more bytes of files like those stored would be admitted, and what would stop the next.
func (hr Headroom) Admissible() (bytes int64, _ api.Limit) {
	code, span := hr.network.Code, int64(usualSlot)
	if hr.holdings.Slots > 0 {
		span = max(1, hr.holdings.Bytes/hr.holdings.Slots)
	}
	limit := func(added int64) api.Limit { return hr.Limit(hr.holdings.Plus(code, added/span, added)) }
	// Counted in units, as an int may have only 32 bits.
	most := min(hr.Free, hr.placeable, mostAdded)
	unit := 1 + most>>30
	refused := sort.Search(int(most/unit), func(units int) bool { return limit(int64(units)*unit) != "" })
	return int64(float64(int64(refused)*unit) / code.DiskCost()), cmp.Or(limit(int64(refused)*unit), api.LimitRoom)
}
