package view

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/ferrowood/holdfast/internal/api"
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
	placeable int64 // the bytes of Free that groups of n distinct hosts could fill
}

// Headroom leaves out the hosts that have yet to answer.
func (v *View) Headroom(network settings.Network) Headroom {
	hr := Headroom{network: network, holdings: v.Holdings, room: v.Room, placeable: math.MaxInt64}
	var frees []int64
	for h := range v.All() {
		if h.Record.Standing == api.Good && !h.StatusAt.IsZero() {
			free := h.OwnFree()
			frees, hr.Free = append(frees, free), hr.Free+free
		}
	}
	if n := network.Code.N; len(frees) >= n {
		// A group can have each of the largest hosts only once, so the rest must hold its other seats.
		slices.Sort(frees)
		for largest, rest := 0, hr.Free; largest < n; largest++ {
			hr.placeable = min(hr.placeable, min(rest/int64(n-largest), mostAdded/int64(n))*int64(n))
			rest -= frees[len(frees)-1-largest]
		}
	}
	return hr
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
