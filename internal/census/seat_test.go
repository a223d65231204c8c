package census

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/placement"
	"github.com/ferrowood/holdfast/internal/wire"
)

func TestALeaversShelfCountsUntilItsSuccessorIsWhole(t *testing.T) {
	const leaver, whole, holed, silent, gone = 1, 2, 3, 4, 5
	var v View
	for num, s := range map[group.HostNum][2]wire.Standing{
		leaver: {wire.Leaving, wire.Good}, whole: {wire.Good, wire.Good}, holed: {wire.Good, wire.Good},
		silent: {wire.Good, wire.Silent}, gone: {wire.Banned, wire.Good},
	} {
		v.Add(Host{Host: placement.Host{Num: num}, Record: catalog.Host{Standing: s[0]}, Pulse: Pulse{Standing: s[1]}})
	}
	rec := &group.Record{
		Seats:    []group.Seat{{Host: leaver}, {Host: whole}, {Host: holed}, {Host: silent}, {Host: gone}},
		Troubles: []group.Trouble{{Index: 2, Kind: group.Holed, Holes: []int64{0}}},
	}
	for index, seat := range rec.Seats {
		if got := v.CountsOn(leaver, rec, index); got != (seat.Host != whole) {
			t.Errorf("seat %d: got %v", index, got)
		}
	}
}

func TestABannedHostIsALastResortHoweverWellItAnswers(t *testing.T) {
	h := Host{Pulse: Pulse{Standing: wire.Good}}
	if s := h.Source(catalog.Host{Standing: wire.Banned}); !s.Silent {
		t.Errorf("got %+v", s)
	}
}
