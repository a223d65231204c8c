package view

import (
	"cmp"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/forecast"
)

// holding is the bytes that a host has on its seats, and those that it has free.
type holding struct{ held, free int64 }

// measureReserve returns [Room.Reserve] for groups of n seats. An outage takes a host's seats, and must not hand the
// reserve to stores, so for a while it counts with what it held. Until it shows those shelves, that only keeps the
// reserve from falling: otherwise n hosts would get one, and stop their stores, when one of them was replaced.
func (v *View) measureReserve(r Room, n int) float64 {
	var now, lately []holding
	sinceMS := time.Now().Add(-r.Outage).UnixMilli()
	for h := range v.All() {
		own, former := holding{held: int64(h.Shelves) * r.Shelf, free: maxFree}, int64(0) // A host that cannot say may have any room.
		if h.Record.SinceMS > sinceMS {
			own.held += int64(h.Spares) * r.Shelf // Its return can erase the share.
			former = int64(h.Record.Share.Fraction() * float64(v.Holdings.Bytes))
		}
		if h.Record.Standing == api.Good {
			if !h.StatusAt.IsZero() {
				own.free = r.freeOn(h)
			}
			now = append(now, own)
		} else if former == 0 {
			continue
		}
		own.held = max(own.held, former)
		lately = append(lately, own)
	}
	kept := v.usableReserve(lately, n)
	if measuredBefore := v.Room.Shelf > 0; measuredBefore {
		kept = min(kept, v.Room.Reserve)
	}
	return max(kept, v.usableReserve(now, n))
}

// usableReserve lowers [forecast.Reserve] where the n fullest hosts have nearly all seats, since a host can take no shelf
// of a group in which it has one. The whole of it is kept once the other hosts together hold as much as one of those.
// Half of what they could still be given counts too, so a young swarm has it from the first store, and a host that
// joins n fuller ones leaves them room for stores.
func (v *View) usableReserve(hosts []holding, n int) float64 {
	if len(hosts) <= n {
		return 0
	}
	slices.SortFunc(hosts, func(a, b holding) int { return cmp.Or(cmp.Compare(b.held, a.held), cmp.Compare(b.free, a.free)) })
	var others holding
	leastFree := int64(maxFree)
	for i, h := range hosts {
		if i >= n {
			others.held, others.free = others.held+h.held, others.free+h.free
		} else {
			leastFree = min(leastFree, h.free)
		}
	}
	reserve := forecast.Reserve(float64(hosts[0].held) / float64(max(1, v.Holdings.Bytes)))
	if spread, one := others.held+min(others.free, leastFree)/2, hosts[n-1].held; spread < one {
		return max(forecast.LeastReserve, reserve*float64(spread)/float64(one))
	}
	return reserve
}
