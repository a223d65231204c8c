package view

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
)

func TestALeaversShelfCountsUntilItsSuccessorIsWhole(t *testing.T) {
	const leaver, whole, holed, silent, gone = 1, 2, 3, 4, 5
	var v View
	for num, s := range map[group.HostNum][2]api.Standing{
		leaver: {api.Leaving, api.Good}, whole: {api.Good, api.Good}, holed: {api.Good, api.Good},
		silent: {api.Good, api.Silent}, gone: {api.Banned, api.Good},
	} {
		v.Add(Host{Host: placement.Host{Num: num}, Record: catalog.Host{Standing: s[0]}, Status: Status{Standing: s[1]}})
	}
	rec := &group.Record{
		Seats:  []group.Seat{{Host: leaver}, {Host: whole}, {Host: holed}, {Host: silent}, {Host: gone}},
		Faults: []group.Fault{{Index: 2, Kind: group.Holed, Holes: []int64{0}}},
	}
	for index, seat := range rec.Seats {
		if got := v.CountsOn(leaver, rec, index); got != (seat.Host != whole) {
			t.Errorf("seat %d: got %v", index, got)
		}
	}
}

func TestABannedHostIsALastResortHoweverWellItAnswers(t *testing.T) {
	h := Host{Status: Status{Standing: api.Good}}
	if s := h.Source(catalog.Host{Standing: api.Banned}); !s.Silent {
		t.Errorf("got %+v", s)
	}
}

// A leaver's standing in the catalog hides what its keeper has seen, or has yet to see.
func TestALeaversSlotIsHeldOnlyWhileItAnswers(t *testing.T) {
	rec := &group.Record{Seats: []group.Seat{{Host: 1}}}
	for seen, want := range map[api.Standing]string{api.Good: Held, api.Slow: Held, api.Silent: Suspect, "": Suspect} {
		var v View
		v.Add(Host{Host: placement.Host{Num: 1}, Record: catalog.Host{Standing: api.Leaving}, Status: Status{Standing: seen}})
		if got := v.SlotState(rec, 0, 0); got != want {
			t.Errorf("with the status %q, the slot is %s", seen, got)
		}
	}
}
