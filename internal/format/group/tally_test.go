package group

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/format/identity"
)

func TestASmallSwarmsHoldersAreAllListedWithTheirSeats(t *testing.T) {
	got := DrawHolders(map[identity.ID]int64{{2}: 7, {1}: 3, {3}: 0})
	if len(got) != 2 || got[0] != (Holder{Host: identity.ID{1}, Seats: 3}) || got[1] != (Holder{Host: identity.ID{2}, Seats: 7}) {
		t.Errorf("the holders are %v", got)
	}
}

// Half of the keys have a tenth of the seats. A quarter is 11 standard deviations more.
func TestHoldersAreDrawnBySeatsAndNotByKeys(t *testing.T) {
	seats := map[identity.ID]int64{}
	for i := range 10_000 {
		seats[identity.ID{byte(i >> 8), byte(i)}] = int64(60 + i%2*480)
	}
	var all, small int64
	drawn := DrawHolders(seats)
	for _, h := range drawn {
		if all += h.Seats; seats[h.Host] == 60 {
			small += h.Seats
		}
	}
	if len(drawn) > MaxHolders || all < 2_990_000 || all > 3_010_000 || small == 0 || small > all/4 {
		t.Errorf("%d hosts stand for %d seats, and the small ones for %d", len(drawn), all, small)
	}
}

func TestMovedIsTheShareOfSeatsThatChangedHands(t *testing.T) {
	a, b := DrawHolders(map[identity.ID]int64{{1}: 3, {2}: 1}), DrawHolders(map[identity.ID]int64{{1}: 3, {3}: 1})
	if a.Moved(a) != 0 || a.Moved(b) != 0.25 || a.Moved(nil) != 1 || Holders(nil).Moved(nil) != 0 {
		t.Errorf("the shares are %v, %v and %v", a.Moved(a), a.Moved(b), a.Moved(nil))
	}
}
