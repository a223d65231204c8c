package view

import (
	"cmp"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/forecast"
)

// What stands in for a figure that a host has not given, in bytes a second.
const (
	AssumedLink = 100e6 / 8
	assumedDisk = 150e6 // a hard disk
)

// Capacity is what the swarm's members could put into repairs, in bytes a second.
type Capacity struct {
	Links, Disks int64
	Helpers      forecast.Helpers
}

// Measure returns the swarm's capacity. It counts silent hosts too: they will be back or gone
// within the grace, and a brief outage should not stop stores.
//
// Guests cannot rebuild the invited hosts' shelves, so they add no more than their part of all shelves.
func (v *View) Measure(forNewFiles erasure.Code) Capacity {
	codes := v.codesOr(forNewFiles)
	all := v.capacityOf(codes, true)
	if !v.Closed {
		return all
	}
	seats, ofGuests, _ := v.countSeats(codes)
	invited, times := v.capacityOf(codes, false), float64(max(1, seats))/float64(max(1, seats-ofGuests))
	return v.withinSides(codes, all.atMost(invited, times))
}

// HoldingsOf returns what a forecast needs, for a swarm that holds so much in so many seats.
func (v *View) HoldingsOf(stored forecast.Stored, seats int64) forecast.Holdings {
	c := v.Capacity
	all := forecast.Holdings{Stored: stored, Shelves: seats, Links: c.Links, Disks: c.Disks, Helpers: c.Helpers, Outages: v.Room.Trash}
	for h := range v.All() {
		all.Hosts += int64(min(1, h.Shelves))
	}
	return all
}

// atMost returns the lesser of a capacity and some times another.
func (c Capacity) atMost(other Capacity, times float64) Capacity {
	c.Links, c.Disks = min(c.Links, int64(times*float64(other.Links))), min(c.Disks, int64(times*float64(other.Disks)))
	return c
}

// countSeats returns how many seats have hosts, how many of them guests hold and may keep, and how many
// more guests hold than groups have seats for them.
func (v *View) countSeats(codes catalog.Codes) (all, ofGuests, surplus int64) {
	for h := range v.All() {
		if all += int64(h.Shelves); h.Guest && h.Record.Standing == api.Good {
			ofGuests += int64(h.Shelves)
		}
	}
	surplus = max(0, ofGuests-all*(codes.Seats()-codes.Sum(v.InvitedSeats))/codes.Seats())
	return all, ofGuests - surplus, surplus
}

// mostUp is what a host's own figure for its link counts for at most: a few typical hosts.
// A false one would let in files that the swarm could not heal.
func (v *View) mostUp() int64 { return 4 * cmp.Or(v.Link, AssumedLink) }

// addIntake adds a host's download and its disk to a sum.
func (v *View) addIntake(sum *Capacity, h *Host) {
	sum.Links += min(4*v.mostUp(), cmp.Or(h.Status.Down, v.Link, AssumedLink))
	sum.Disks += h.disk()
}

func (h *Host) disk() int64 { return min(16*assumedDisk, cmp.Or(h.Status.Disk, assumedDisk)) }

// capacityOf returns the capacity of the members, with or without the guests.
func (v *View) capacityOf(codes catalog.Codes, guests bool) Capacity {
	var holders, others Capacity // their downloads and disks
	helpers := make([]forecast.Helper, 0, len(v.Hosts))
	// A disk, like an upload, helps only with its own groups. Else a few quick disks would hide all the slow ones.
	disks := make([]forecast.Helper, 0, len(v.Hosts))
	for h := range v.All() {
		if h.Record.Standing == api.Good && (guests || !h.Guest) {
			up := min(v.mostUp(), cmp.Or(h.Status.Up, v.Link, AssumedLink))
			helpers = append(helpers, forecast.Helper{Up: up, Disk: h.disk(), Shelves: h.Shelves, Weight: h.Weight})
			disks = append(disks, forecast.Helper{Up: h.disk(), Shelves: h.Shelves, Weight: h.Weight})
			sum := &holders
			if h.Shelves == 0 {
				sum = &others
			}
			v.addIntake(sum, h)
		}
	}
	// Hosts with no shelf may be keys and nothing more. They add what they do to uploads: a hundredth.
	if holders.Links > 0 {
		others = others.atMost(holders, 0.01)
	}
	commonest := slices.MaxFunc(codes, func(a, b catalog.CodeCount) int { return cmp.Compare(a.Groups, b.Groups) }).Code
	return Capacity{min(usable(codes, helpers), holders.Links+others.Links), min(usable(codes, disks), holders.Disks+others.Disks), forecast.Sum(commonest, helpers)}
}

// usable is [forecast.Uploads], with each code counting for its part of the seats.
func usable(codes catalog.Codes, helpers []forecast.Helper) int64 {
	var rate float64
	for _, count := range codes {
		rate += float64(forecast.Uploads(count.Code, helpers)) * (float64(count.Groups*int64(count.Code.N)) / float64(codes.Seats()))
	}
	return int64(rate)
}
