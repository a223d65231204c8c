package seats

import (
	"math"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/group"
)

func TestASeatHasRoomForEverySource(t *testing.T) {
	rec := &group.Record{Seats: []group.Seat{{Host: 1}}}
	for _, stray := range []group.HostNum{1, 2, 2, 3, 4, 5, 6} {
		AddSource(rec, 0, stray, 1)
	}
	if got := Holders(rec, 0); !slices.Equal(got, []group.HostNum{1, 2, 3, 4, 5, 6}) {
		t.Errorf("its holders are %v", got)
	}
}

func TestANewSourceKeepsTheDateOfTheHolesThatItMayFill(t *testing.T) {
	rec := &group.Record{Seats: []group.Seat{{Host: 1}}}
	AddHoles(rec, 0, []int64{7}, 100)
	AddSource(rec, 0, 2, 200)
	if got := FaultOf(rec, 0); got.UnixMS != 100 || !IsSource(rec, 0, 2) {
		t.Errorf("its fault is %+v", got)
	}
}

func TestASeatCanBeRepairedWhateverOrderALabelHasNamed(t *testing.T) {
	for name, meet := range map[string]func(*group.Record, uint32){
		"seated": func(rec *group.Record, order uint32) {
			Restore(rec, 1, Shown{Label: group.Label{Order: order}}, nil, 1)
		},
		"fenced": func(rec *group.Record, order uint32) { Fence(rec, 0, order) },
	} {
		for _, order := range []uint32{7, 1<<31 - 1, 1 << 31, math.MaxUint32 - 2, math.MaxUint32 - 1, math.MaxUint32} {
			rec := &group.Record{Seats: []group.Seat{{Host: 1}}, Contents: group.Contents{Files: 1}}
			meet(rec, order)
			for host := group.HostNum(2); host < 5; host++ {
				rec.Version++ // The loss is written.
				built := Rebuilt{Host: host, Order: rec.Version}
				rec.Version++ // So is the swap.
				if swapped, err := Swap(rec, built, Need{Reason: Lost}); !swapped || rec.Seats[0].Since <= built.Order {
					t.Errorf("%s at %d: the shelf of order %d left %+v (%v)", name, order, built.Order, rec.Seats[0], err)
				}
			}
		}
	}
}
