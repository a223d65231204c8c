package view

import (
	"math/rand/v2"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
)

func TestHostsAreSampledByTheirSeats(t *testing.T) {
	v, rng := new(View), rand.New(rand.NewPCG(1, 2))
	for num := range group.HostNum(100) {
		seats := map[group.HostNum]int{7: 1, 8: 9}[num+1]
		v.Add(Host{Host: placement.Host{Num: num + 1}, Shelves: seats, Record: catalog.Host{Standing: api.Good}, Status: Status{Standing: api.Good}})
	}
	first := map[group.HostNum]int{}
	for range 1000 {
		drawn := v.SampleBySeats(rng, 5, func(*Host) bool { return true })
		if len(drawn) != 2 || drawn[0] == drawn[1] {
			t.Fatalf("%d hosts were drawn, where two have seats", len(drawn))
		}
		first[drawn[0].Num]++
	}
	if first[7]+first[8] != 1000 || first[8] < 850 || first[7] < 50 {
		t.Errorf("the first drawn were %v", first)
	}
	if drawn := v.SampleBySeats(rng, 5, func(h *Host) bool { return h.Shelves == 0 }); len(drawn) != 5 {
		t.Errorf("%d hosts were drawn where none has a seat", len(drawn))
	}
}
