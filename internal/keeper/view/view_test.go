package view

import (
	"fmt"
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

// B2131.
func TestALossLowersTheLinkOfRebuildsOnlyAsFarAsTheMachinesLeftAreSlower(t *testing.T) {
	const unstated, slow, quick = 0, 1e5, 1e7
	for name, c := range map[string]struct {
		holders, lost, free []int64
		want                int64
	}{
		"quick hosts that hold nothing": {[]int64{slow, slow}, nil, []int64{quick, quick, quick}, slow},
		"quick hosts are left":          {[]int64{slow, slow}, []int64{quick, quick, quick}, []int64{quick, quick, quick}, quick},
		"only slow hosts are left":      {[]int64{slow, slow}, []int64{quick, quick, quick}, []int64{slow}, slow},
		"only slow hosts were lost":     {[]int64{quick, quick}, []int64{slow, slow, slow}, []int64{slow}, quick},
		"one host states its link":      {[]int64{slow, unstated}, []int64{unstated}, []int64{unstated}, AssumedLink},
	} {
		v, num := new(View), group.Vacant
		add := func(links []int64, shelves int, standing api.Standing) {
			for _, up := range links {
				num++
				v.Add(Host{
					Host: placement.Host{Num: num, Machine: fmt.Sprint(num)}, Shelves: shelves,
					Record: catalog.Host{Standing: api.Good}, Status: Status{Standing: standing, Up: up},
				})
			}
		}
		add(c.holders, 1, api.Good)
		add(c.lost, 1, api.Silent)
		add(c.free, 0, api.Good)
		if v.Weigh(); v.Swarm.Link != c.want {
			t.Errorf("%s: the link is %d, want %d", name, v.Swarm.Link, c.want)
		}
	}
}
