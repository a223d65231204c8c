package view

import (
	"math"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
)

func TestEmptyHostsAddLittleToWhatCanBeHealed(t *testing.T) {
	code, _ := erasure.NewCode(erasure.Regenerating, 8, 24)
	var v View
	join := func(hosts, shelves int) Capacity {
		for range hosts {
			h := Host{Host: placement.Host{Num: group.HostNum(max(1, len(v.Hosts)))}, Record: catalog.Host{Standing: api.Good}, Shelves: shelves}
			h.Status.Standing, h.Status.Free, h.Status.Up, h.Status.Down = api.Good, 1e12, 1e6, 1e6
			v.Add(h)
		}
		v.Weigh()
		return v.Measure(code)
	}
	before, after := join(100, 600).Links, join(100, 0).Links
	// With no gain at all, a full swarm would have nothing to give them.
	if before != 100e6 || after <= before || after > before*102/100 {
		t.Errorf("the links went from %d to %d", before, after)
	}
}

// The disks were once summed, so a tenth that were solid-state doubled what a swarm of hard disks would take.
func TestAFewQuickDisksDoNotHideTheSlowOnes(t *testing.T) {
	code, _ := erasure.UsualCode(erasure.Lanes, 8, 24)
	var v View
	for num := range 100 {
		h := Host{Host: placement.Host{Num: group.HostNum(num + 1)}, Record: catalog.Host{Standing: api.Good}, Shelves: 600}
		if h.Status.Standing, h.Status.Free, h.Status.Disk = api.Good, 1e12, assumedDisk; num < 10 {
			h.Status.Disk = 2e9
		}
		v.Add(h)
	}
	v.Weigh()
	if times := float64(v.Measure(code).Disks) / (100 * assumedDisk); times < 1 || times > 1.1 {
		t.Errorf("they count for %.2f times as many hard disks", times)
	}
}

// roomOf measures a swarm of 2 of 4 whose shelves have 100 bytes, after edit has changed each host.
func roomOf(hosts int, edit func(*Host)) (*View, Room) {
	code, _ := erasure.NewCode(erasure.ReedSolomon, 2, 4)
	v := new(View)
	for num := range hosts {
		h := Host{Host: placement.Host{Num: group.HostNum(num + 1)}, Record: catalog.Host{Standing: api.Good}, Shelves: 100, StatusAt: time.Now()}
		edit(&h)
		v.Add(h)
		v.Holdings.Bytes += 100 * int64(h.Shelves)
	}
	return v, v.MeasureRoom(code)
}

func TestStoresLeaveRoomForRepairs(t *testing.T) {
	free := func(bytes int64) func(*Host) { return func(h *Host) { h.Status.Free = bytes } }
	for name, c := range map[string]struct {
		hosts  int
		edit   func(*Host)
		admits bool
	}{
		"over the reserve is free":        {100, free(7100), true},
		"under the reserve is":            {100, free(6900), false},
		"what is over fits no shelf":      {100, free(7099), false},
		"one host has more than a storm":  {10, free(7900), false},
		"no shelf has anywhere to go":     {4, free(0), true},
		"hosts claim all that there is":   {100, free(math.MaxInt64), true},
		"hosts have yet to be heard from": {100, func(h *Host) { h.StatusAt = time.Time{} }, true},
		"a day's outages would take it":   {100, free(1100), false},
		"hosts claim endless trash":       {100, func(h *Host) { h.Status.Free, h.Status.Trashed = 7100, 2048 }, true},
		"lost shelves are waiting for it": {100, func(h *Host) {
			if h.Status.Free = 7100; h.Num <= 2 {
				h.Record.Standing = api.Gone
			}
		}, false},
	} {
		if _, room := roomOf(c.hosts, c.edit); room.Admits(400) != c.admits {
			t.Errorf("%s: %+v admits a file: %v", name, room, !c.admits)
		}
	}
	if v, room := roomOf(100, func(h *Host) { h.Shelves = 15 }); room.KeptOn(v.Host(1)) != 1050 {
		t.Errorf("a host with 15 shelves keeps %d bytes, and not seven tenths of them", room.KeptOn(v.Host(1)))
	}
}
