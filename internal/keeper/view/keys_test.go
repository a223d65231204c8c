package view

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
)

// crowd is some hosts that are alike. They take turns over their machines.
type crowd struct {
	hosts, machines, shelves int
	free, link               int64
	newcomers                bool
}

var eightOf24 = erasure.Code{Kind: erasure.ReedSolomon, K: 8, N: 24, D: 8}

// viewWith returns the view of some honest hosts with no region, and after them of a stranger's keys, each with its own.
func viewWith(honest, keys crowd) *View {
	v := &View{}
	for side, c := range []crowd{honest, keys} {
		for i := range c.hosts {
			h := Host{Record: catalog.Host{Standing: api.Good}, Shelves: c.shelves}
			h.Host = placement.Host{Num: group.HostNum(max(1, len(v.Hosts))), Machine: fmt.Sprint(side, "/", i%c.machines), Newcomer: c.newcomers}
			if side == 1 {
				h.Region = fmt.Sprint(i)
			}
			h.Status.Standing, h.Status.Free, h.Status.Up, h.Status.Down = api.Good, c.free, c.link, c.link
			v.Add(h)
		}
	}
	v.Guarded = v.HasOlderHolders(eightOf24.K)
	v.Limits = v.Tightest(eightOf24)
	v.Weigh()
	v.Capacity = v.Measure(eightOf24)
	return v
}

const disk, link, boast = 1e10, 12_500_000, 1_250_000_000

func TestKeysMoveNoFigureOfTheHonestHosts(t *testing.T) {
	old, young := crowd{48, 48, 100, disk, link, false}, crowd{48, 48, 100, disk, link, true}
	for name, c := range map[string]struct{ honest, keys crowd }{
		"boasts":                   {old, crowd{500, 500, 0, 1e15, boast, true}},
		"boasts on the first day":  {young, crowd{500, 500, 0, 1e15, boast, true}},
		"boasts in an empty swarm": {crowd{48, 48, 0, disk, link, true}, crowd{500, 20, 0, 1e15, boast, true}},
		"boasts from most machines of an empty swarm":     {crowd{48, 48, 0, disk, link, true}, crowd{500, 500, 0, 1e15, boast, true}},
		"slow links from most machines of an empty swarm": {crowd{48, 48, 0, disk, link, true}, crowd{500, 500, 0, disk, 1, true}},
		"slow links":                                 {old, crowd{500, 500, 0, disk, 1, true}},
		"slow links on the first day":                {young, crowd{500, 1, 0, disk, 1, true}},
		"old keys with nothing":                      {old, crowd{500, 1, 0, 0, 1, false}},
		"slow links, told with a third of the seats": {crowd{48, 48, 100, disk, 0, false}, crowd{24, 24, 100, disk, 1, true}},
		"the only link that anyone has told":         {crowd{48, 48, 0, disk, 0, true}, crowd{1, 1, 0, 0, 1, true}},
	} {
		before, after := viewWith(c.honest, crowd{}), viewWith(c.honest, c.keys)
		if was, is := before.Host(1), after.Host(1); is.Weight != was.Weight || is.SlowLink || after.Swarm.Link != before.Swarm.Link {
			t.Errorf("%s: a host's weight went from %v to %v, and the typical link to %d", name, was.Weight, is.Weight, after.Swarm.Link)
		}
		if was, is := before.Capacity, after.Capacity; is.Links < was.Links*99/100 || c.honest.shelves > 0 && c.keys.shelves == 0 && (is.Links > was.Links*102/100 || is.Disks > was.Disks*102/100) {
			t.Errorf("%s: the capacity went from %v to %v", name, was, is)
		}
	}
}

func TestWhatAStrangersKeysGetOfAGroup(t *testing.T) {
	old, empty := crowd{48, 48, 100, disk, link, false}, crowd{48, 48, 0, disk, link, true}
	for name, c := range map[string]struct {
		honest, keys crowd
		least, most  int
	}{
		"new, each on its own address":      {old, crowd{96, 96, 0, 1e15, boast, true}, 1, 8},
		"new, beside a few large machines":  {crowd{48, 3, 100, disk, link, false}, crowd{500, 500, 0, 1e15, boast, true}, 1, 8},
		"new, beside one large machine":     {crowd{48, 1, 100, disk, link, false}, crowd{96, 96, 0, 1e15, boast, true}, 1, 16},
		"on 17 addresses, in a new network": {empty, crowd{490, 17, 0, 1e15, boast, true}, 1, 16},
		"old, on one machine":               {empty, crowd{500, 1, 0, 1e15, boast, false}, 0, 8},
		"an honest doubling":                {old, crowd{48, 48, 0, disk, link, true}, 4, 8},
	} {
		v, rng := viewWith(c.honest, c.keys), rand.New(rand.NewPCG(1, 2))
		for range 200 {
			hosts, ok := v.Pool.Fill(rng, v.Limits, nil, eightOf24.N, nil)
			seats := len(slices.DeleteFunc(hosts, func(h placement.Host) bool { return h.Region == "" }))
			if !ok || seats < c.least || seats > c.most {
				t.Errorf("%s: %d seats, under %d a machine and %d for newcomers (filled: %v)", name, seats, v.Limits.PerMachine, v.Limits.Newcomers, ok)
				break
			}
		}
	}
}

func TestAllTheKeysOfAMachineWeighAsOneHost(t *testing.T) {
	v := viewWith(crowd{48, 48, 0, disk, link, false}, crowd{100, 1, 0, disk, link, false})
	if total := v.Pool.Weight(); total > 49.01 {
		t.Errorf("49 machines weigh %v", total)
	}
}

// Free keys must not be able to stop all stores either, so older ones count only if they hold files.
func TestNewcomersFillAGroupAloneOnlyIfNoOlderHostsHoldFiles(t *testing.T) {
	for shelves, want := range map[int]bool{0: true, 100: false} {
		v := viewWith(crowd{48, 48, shelves, 0, link, false}, crowd{48, 48, 0, disk, link, true})
		if _, filled := v.Pool.Fill(rand.New(rand.NewPCG(1, 2)), v.Limits, nil, eightOf24.N, nil); filled != want {
			t.Errorf("beside full hosts with %d shelves each, filled is %v", shelves, filled)
		}
	}
}

func TestALostCatalogTakesItsUnheardHostsForOlderHolders(t *testing.T) {
	v := viewWith(crowd{}, crowd{48, 48, 0, disk, link, true})
	v.Generation = belief.Of(2, belief.Record{WentBack: true})
	for phase, want := range map[Phase]bool{Scanning: true, Waiting: false, Complete: false} {
		if v.Phase = phase; v.HasOlderHolders(eightOf24.K) != want {
			t.Errorf("in phase %d, got %v", phase, !want)
		}
	}
	v.Phase = Scanning
	for h := range v.All() {
		h.Status.Scanned = v.Generation.Number
	}
	if v.HasOlderHolders(eightOf24.K) {
		t.Error("hosts that have shown that they are new still count")
	}
}

// Each of its keys is within a few shelves of its own tiny part.
func TestAMachineThatHasItsPartDrawsNoMoreByMakingKeys(t *testing.T) {
	honest := crowd{480, 480, 600, disk, link, false}
	weightOf := func(keys crowd) float64 {
		v := viewWith(honest, keys)
		return v.Pool.Only(func(h placement.Host) bool { return h.Region != "" }).Weight()
	}
	if one, many := weightOf(crowd{1, 1, 700, disk, link, false}), weightOf(crowd{700, 1, 1, disk, link, false}); many > 1.2*one {
		t.Errorf("a machine with 700 shelves weighs %v with one key, and %v with a key for each", one, many)
	}
}
