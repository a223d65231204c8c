package view

import "testing"

// B5011. Half of the hosts have been filled by rebuilds, and the others are back from outages with no seat.
func TestTheSwarmsReserveIsEmptyThoughItsRoomIsOnHostsWithNoSeat(t *testing.T) {
	v, room := roomOf(100, func(h *Host) {
		if h.Num > 50 {
			h.Shelves, h.Status.Free = 0, 10_000
		}
	})
	var empty int64
	for h := range v.All() {
		empty += min(h.OwnFree(), room.KeptOn(h)+room.ExtraOn(h))
	}
	if want := room.Reserve * float64(v.Holdings.Bytes); float64(empty) < 0.99*want || float64(empty) > 1.01*want {
		t.Errorf("the hosts keep %d bytes empty, and the reserve is %.0f", empty, want)
	}
}

func TestStoresMayTakeJustWhatLeavesAHostItsReserve(t *testing.T) {
	room := Room{Reserve: 0.7, Shelf: 100, Largest: 250}
	for shelves := range 12 {
		for free := int64(0); free < 2000; free += 37 {
			fits := func(bytes int64) bool {
				return bytes+150+max(100, (100*int64(shelves)+bytes)*7/10) <= free
			}
			if got := room.ForStores(&Host{Shelves: shelves}, free); got > 1 && !fits(got-1) || fits(got+2) {
				t.Errorf("with %d shelves and %d bytes free, stores may take %d", shelves, free, got)
			}
		}
	}
}
