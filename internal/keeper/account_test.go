package keeper

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/placement"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/wire"
)

func TestALeaversShelfCountsUntilItsSuccessorIsWhole(t *testing.T) {
	const leaver, whole, holed, silent, gone = 1, 2, 3, 4, 5
	var v view
	for num, s := range map[group.HostNum][2]wire.Standing{
		leaver: {wire.Leaving, wire.Good}, whole: {wire.Good, wire.Good}, holed: {wire.Good, wire.Good},
		silent: {wire.Good, wire.Silent}, gone: {wire.Banned, wire.Good},
	} {
		v.add(hostState{Host: placement.Host{Num: num}, record: catalog.Host{Standing: s[0]}, pulse: pulse{Standing: s[1]}})
	}
	rec := &group.Record{
		Seats:    []group.Seat{{Host: leaver}, {Host: whole}, {Host: holed}, {Host: silent}, {Host: gone}},
		Troubles: []group.Trouble{{Index: 2, Kind: group.Holed, Holes: []int64{0}}},
	}
	for index, seat := range rec.Seats {
		if got := v.countsOn(leaver, rec, index); got != (seat.Host != whole) {
			t.Errorf("seat %d: got %v", index, got)
		}
	}
}

func TestAHostIsWarnedOnlyOfWhatStillCounts(t *testing.T) {
	k := &Keeper{deadline: settings.DefaultDeadline}
	for ago, want := range map[time.Duration][2]int{time.Minute: {2, 1}, 2 * time.Hour: {2, 0}, 25 * time.Hour: {0, 0}} {
		then := time.Now().Add(-ago).UnixMilli()
		c := k.conductOf(catalog.Host{Standing: wire.Good, Strikes: 2, StruckMS: then, Convictions: 1, ConvictedMS: then})
		if [2]int{c.Strikes, c.Convictions} != want {
			t.Errorf("after %v: %+v", ago, c)
		}
	}
}
