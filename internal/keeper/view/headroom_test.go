package view

import (
	"math"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/forecast"
)

func TestHeadroomIsWhatAdmissionWouldTakeAndNamesItsLimit(t *testing.T) {
	code, _ := erasure.NewCode(erasure.ReedSolomon, 2, 4)
	network := settings.Network{Code: code, Deadline: settings.DefaultDeadline}
	const ample = 1e15
	for name, c := range map[string]struct {
		free, links, disks int64
		want               api.Limit
	}{
		"small disks":      {1e6, ample, ample, api.LimitRoom},
		"slow links":       {1e12, 1e6, ample, api.LimitLinks},
		"slow disks":       {1e12, ample, 1e6, api.LimitDisks},
		"boasts of a disk": {math.MaxInt64, 1e9, ample, api.LimitLinks},
	} {
		v, room := roomOf(100, func(h *Host) { h.Status.Free = c.free })
		v.Room, v.Holdings = room, forecast.Holdings{Stored: forecast.Stored{}.Plus(code, 10, v.Holdings.Bytes), Links: c.links, Disks: c.disks}
		admits := func(files float64) bool {
			then, added := v.Holdings, int64(files*code.DiskCost())
			then.Stored = then.Plus(code, added/(then.Bytes/then.Slots), added)
			return v.Room.Admits(added) && forecast.Admits(network, then)
		}
		if bytes, limit := v.Headroom(network).Admissible(); limit != c.want || bytes == 0 || !admits(0.99*float64(bytes)) || admits(1.01*float64(bytes)) {
			t.Errorf("%s: it would take %d bytes, limited by %q", name, bytes, limit)
		}
	}
}

func TestRoomThatLiesOnFewerThanNHostsIsNotAdmissible(t *testing.T) {
	code, _ := erasure.NewCode(erasure.ReedSolomon, 2, 4)
	v, room := roomOf(10, func(h *Host) {
		if h.Status.Free = 8000 + 1850; h.Num <= 3 { // its reserve, and room for 1000 bytes and theirs
			h.Status.Free = 1e9
		}
	})
	v.Room, v.Holdings.Links, v.Holdings.Disks = room, 1e15, 1e15
	// The seven small hosts must hold a quarter of every file's slots, which are twice its size.
	if bytes, limit := v.Headroom(settings.Network{Code: code, Deadline: settings.DefaultDeadline}).Admissible(); bytes != 14_000 || limit != api.LimitRoom {
		t.Errorf("it would take %d bytes, limited by %q", bytes, limit)
	}
}

func TestSmallFilesFillTheIndexFirst(t *testing.T) {
	code, _ := erasure.NewCode(erasure.ReedSolomon, 2, 4)
	v, room := roomOf(100, func(h *Host) { h.Status.Free = 1e12 })
	const files, span = forecast.MaxFiles - 1000, 4096
	v.Room, v.Holdings = room, forecast.Holdings{Stored: forecast.Stored{}.Plus(code, 4*files, 4*files*span), Links: 1e15, Disks: 1e15}
	bytes, limit := v.Headroom(settings.Network{Code: code, Deadline: settings.DefaultDeadline}).Admissible()
	if more := bytes / (2 * span); limit != api.LimitIndex || more < 990 || more > 1010 {
		t.Errorf("it would take %d more files, limited by %q", more, limit)
	}
}
