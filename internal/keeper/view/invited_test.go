package view

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
)

// closedView returns the view of a closed network whose shelves have 100 bytes.
func closedView(invited, guests crowd) *View {
	v := &View{Closed: true}
	for side, c := range []crowd{invited, guests} {
		for i := range c.hosts {
			h := Host{Record: catalog.Host{Standing: api.Good}, Shelves: c.shelves, StatusAt: time.Now()}
			h.Host = placement.Host{Num: group.HostNum(max(1, len(v.Hosts))), Machine: fmt.Sprint(i % c.machines), Newcomer: c.newcomers, Guest: side == 1}
			h.Status = Status{Standing: api.Good, Free: c.free, Up: c.link, Down: c.link}
			v.Add(h)
			v.Holdings.Bytes += 100 * int64(c.shelves)
		}
	}
	v.Weigh()
	v.Room, v.Capacity = v.MeasureRoom(eightOf24), v.Measure(eightOf24)
	return v
}

func TestGuestsAddOnlyTheirPartOfTheShelvesToWhatCanBeHealed(t *testing.T) {
	invited := crowd{48, 48, 100, disk, link, false}
	alone := closedView(invited, crowd{})
	for _, shelves := range []int{5, 1000} { // a third of all, and far more than they may keep
		v := closedView(invited, crowd{480, 480, shelves, 1e15, boast, false})
		if got, most := v.Capacity, alone.Capacity; got.Links != most.Links*3/2 || got.Disks != most.Disks*3/2 {
			t.Errorf("the capacity went from %v to %v", most, got)
		}
	}
	if v := closedView(invited, crowd{480, 480, 1000, 1, 1, false}); v.Host(1).Weight != alone.Host(1).Weight || v.Link != alone.Link {
		t.Errorf("poor guests took an invited host's weight to %v, and the typical link to %d", v.Host(1).Weight, v.Link)
	}
}

func TestGuestsRoomCountsOnlyForTheirOwnShelves(t *testing.T) {
	for name, c := range map[string]struct {
		invitedFree, guestsFree int64
		guestsShelves           int
		admits                  bool
	}{
		"the invited hosts are nearly full": {6900, 1e15, 50, false},
		"each side has its reserve":         {7200, 1e15, 50, true},
		"the guests are full":               {7200, 0, 50, false},
		"but the invited have room for all": {10_700, 0, 50, true},
		"stand-ins wait for the room":       {10_700, 1e15, 100, false},
	} {
		v := closedView(crowd{48, 48, 100, c.invitedFree, link, false}, crowd{48, 48, c.guestsShelves, c.guestsFree, link, false})
		if v.Room.Admits(2400) != c.admits {
			t.Errorf("%s: %+v admits a file: %v", name, v.Room, !c.admits)
		}
	}
}

func TestOlderGuestsDoNotMakeStoresWaitForThem(t *testing.T) {
	if closedView(crowd{48, 48, 100, disk, link, true}, crowd{48, 48, 50, disk, link, false}).HasOlderHolders(eightOf24.K) {
		t.Error("they count as older holders")
	}
}

// sidedView is that of a network with two sides, in place of the invited hosts and the guests.
func sidedView(a, b crowd) *View {
	v := closedView(a, b)
	for h := range v.All() {
		if h.Side = (identity.Side{Number: 1, Of: 2}); h.Guest {
			h.Side.Number, h.Guest = 2, false
		}
	}
	v.Sides = 2
	v.Weigh()
	v.Room, v.Capacity = v.MeasureRoom(eightOf24), v.Measure(eightOf24)
	return v
}

func TestEachSideNeedsRoomForItsOwnSeatsAndTheirRepair(t *testing.T) {
	for name, c := range map[string]struct {
		shelves int
		free    int64
		admits  bool
	}{
		"it has its third and its reserve": {50, 4000, true},
		"it is nearly full":                {50, 3400, false},
		"it has yet to take its seats":     {0, 5000, false},
		"and has room for them":            {0, 6000, true},
	} {
		v := sidedView(crowd{48, 48, 100, 1e9, link, false}, crowd{48, 48, c.shelves, c.free, link, false})
		if v.Room.Admits(2400) != c.admits || !c.admits && v.Room.Where() != " on side B" {
			t.Errorf("%s: %+v admits a file: %v", name, v.Room, !c.admits)
		}
	}
}

func TestASmallSideLimitsWhatCanBeHealed(t *testing.T) {
	v := sidedView(crowd{480, 480, 100, disk, link, false}, crowd{8, 8, 100, disk, link, false})
	if most := int64(3 * 8 * link); v.Capacity.Links > most || v.Capacity.Links < most-1 {
		t.Errorf("the links carry %d, and a third of that must reach 8 hosts of %v", v.Capacity.Links, link)
	}
}
