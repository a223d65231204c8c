package view

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/forecast"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
)

// B5320. A hundred of the target's hosts have their part of 1.3 PB. With the uneven seats, a storm at 1.4 PB took 1.18 deadlines.
func TestFullHostsProofsComeOffTheirOwnDisks(t *testing.T) {
	const hosts, shelves = 100, 232
	code, _ := erasure.UsualCode(erasure.Lanes, 8, 24)
	network := settings.Network{Code: code, Deadline: settings.DefaultDeadline}
	for seats, admits := range map[[5]int]bool{{8, 8, 8, 8, 8}: true, {20, 5, 5, 5, 5}: false} {
		var v View
		for num := range hosts {
			h := Host{Host: placement.Host{Num: group.HostNum(num + 1)}, Record: catalog.Host{Standing: api.Good}, Shelves: shelves / 8 * seats[num%5], StatusAt: time.Now()}
			h.Status.Standing, h.Status.Free = api.Good, 1e12
			v.Add(h)
		}
		v.Weigh()
		v.Capacity = v.Measure(code)
		v.Holdings = v.HoldingsOf(forecast.Stored{}.Plus(code, hosts*shelves*101, hosts*shelves*541e6), hosts*shelves)
		v.Room = v.MeasureRoom(code)
		more, limit := v.Headroom(network).Admissible()
		if forecast.Admits(network, v.Holdings) != admits || more > 0 != admits || limit != api.LimitDisks {
			t.Errorf("with seats as %v the forecast is %v, and %d more bytes are admissible, for %s", seats, forecast.HealTime(network, v.Holdings), more, limit)
		}
	}
}
