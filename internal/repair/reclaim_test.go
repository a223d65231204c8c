package repair

import (
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/group"
)

func TestWhichOfTwoShelvesHadTheSeat(t *testing.T) {
	shelf := func(order uint32, sealed bool, slots int) Shown {
		return Shown{Label: group.Label{Order: order}, Sealed: sealed, Places: make(group.List, slots)}
	}
	for name, c := range map[string]struct{ winner, loser Shown }{
		"a finished move, and the shelf that it replaced":     {shelf(9, true, 3), shelf(1, true, 3)},
		"a sealed shelf, and one rebuilt inside the grace":    {shelf(1, true, 3), shelf(9, false, 3)},
		"the same, though the silent host missed its seal":    {shelf(1, false, 3), shelf(9, false, 3)},
		"a shelf in use, and one that never took its uploads": {shelf(2, false, 3), shelf(1, false, 0)},
	} {
		if !c.winner.Supersedes(c.loser, false) || c.loser.Supersedes(c.winner, false) {
			t.Errorf("%s: the wrong one has it", name)
		}
	}
	if shelf(9, true, 3).Supersedes(shelf(1, true, 3), true) {
		t.Error("a sealed shelf lost its seat after the survey")
	}
}

func TestASeatHasRoomForEveryStrayThatDisputesIt(t *testing.T) {
	rec := &group.Record{Seats: []group.Seat{{Host: 1}}}
	for _, stray := range []group.HostNum{1, 2, 2, 3, 4, 5, 6} {
		Dispute(rec, 0, stray, 1)
	}
	if got := Holders(rec, 0); !slices.Equal(got, []group.HostNum{1, 2, 3, 4, 5, 6}) {
		t.Errorf("its holders are %v", got)
	}
}

func TestADisputeKeepsTheDateOfTheHolesThatItMayFill(t *testing.T) {
	rec := &group.Record{Seats: []group.Seat{{Host: 1}}}
	Doubt(rec, 0, []int64{7}, 100)
	Dispute(rec, 0, 2, 200)
	if got := TroubleOf(rec, 0); got.UnixMS != 100 || !IsSource(rec, 0, 2) {
		t.Errorf("its trouble is %+v", got)
	}
}

// The shelf of a move that was called off has no seal, and may be the k-th source.
func TestAnUnsealedStrayMayFillASeatWhoseHolderHasGone(t *testing.T) {
	rec := &group.Record{Seats: make([]group.Seat, 1)}
	stray := Shown{Places: group.List{{}}}
	if !MayFill(rec, stray, true) || MayFill(rec, stray, false) || MayFill(rec, Shown{}, true) {
		t.Error("it may fill the seat only if the holder has gone, and it keeps a slot")
	}
}
