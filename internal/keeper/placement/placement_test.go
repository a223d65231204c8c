package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
)

var code = erasure.Code{K: 8, N: 24, D: 8}

// network deals hosts out over machines and regions.
func network(hosts, machines, regions int) []Host {
	all := make([]Host, hosts)
	for i := range all {
		all[i] = Host{Num: group.HostNum(i + 1), Machine: fmt.Sprint(i % machines), Region: fmt.Sprint(i % regions), Weight: 1}
	}
	return all
}

func TestGroupsKeepTheTightestLimitsThatTheShapeAllows(t *testing.T) {
	for _, c := range []struct{ hosts, machines, regions, perMachine, perRegion int }{
		{1000, 1000, 20, 1, 4},
		{48, 48, 12, 1, 4},
		{24, 24, 6, 1, 4},
		{48, 48, 3, 1, 16},
		{100, 10, 10, 3, 5},
		{30, 1, 1, 24, 24},
	} {
		t.Run(fmt.Sprint(c.hosts, c.machines, c.regions), func(t *testing.T) {
			hosts := network(c.hosts, c.machines, c.regions)
			l := Tightest(code, hosts)
			if l.PerMachine != c.perMachine || l.LargestRegion() != c.perRegion {
				t.Fatalf("limits are %+v", l)
			}
			pool, rng := NewPool(hosts), rand.New(rand.NewPCG(1, 2))
			for range 200 {
				chosen, ok := pool.Fill(rng, l, nil, code.N, nil)
				nums, machines, regions := map[group.HostNum]int{}, map[string]int{}, map[string]int{}
				for _, h := range chosen {
					nums[h.Num]++
					machines[h.Machine]++
					regions[h.Region]++
					if machines[h.Machine] > c.perMachine || regions[h.Region] > c.perRegion {
						t.Fatalf("too many share with %+v", h)
					}
				}
				if !ok || len(nums) != code.N {
					t.Fatalf("got %d distinct hosts", len(nums))
				}
			}
		})
	}
}

// Hosts have no label unless their volunteers give one, and anyone may give any.
func TestLabelsEarnHostsNoMoreThanTheirShare(t *testing.T) {
	for _, idleKeys := range []int{0, 1000} {
		hosts := network(80+idleKeys, 80+idleKeys, 80+idleKeys)
		for i := range 60 {
			hosts[i].Region = ""
		}
		for i := 80; i < len(hosts); i++ { // they hold nothing, and only make the others look few
			hosts[i].Machine, hosts[i].Weight = "one", 0
		}
		const groups = 500
		limits, pool, rng, labelled := Tightest(code, hosts), NewPool(hosts), rand.New(rand.NewPCG(1, 2)), 0
		for range groups {
			chosen, _ := pool.Fill(rng, limits, nil, code.N, nil)
			for _, h := range chosen {
				if h.Region != "" {
					labelled++
				}
			}
		}
		if mean := float64(labelled) / groups; math.Abs(mean-6) > 0.5 {
			t.Errorf("with %d idle keys, a quarter of the hosts have %.1f of a group's 24 seats", idleKeys, mean)
		}
	}
}

func TestTooFewHostsIsARefusalNotAThinnerGroup(t *testing.T) {
	hosts := network(48, 48, 12)
	idle := func(h Host) bool { return h.Num <= 23 }
	if got, ok := NewPool(hosts).Fill(rand.New(rand.NewPCG(1, 2)), Tightest(code, hosts), nil, code.N, idle); ok {
		t.Fatalf("filled a group with %d hosts", len(got))
	}
}

func TestARushOfNewcomersGetsLittleMoreThanItsShare(t *testing.T) {
	hosts := network(1000, 1000, 20)
	for i := range 100 {
		hosts[i].Newcomer, hosts[i].Weight = true, 1000
	}
	chosen, _ := NewPool(hosts).Fill(rand.New(rand.NewPCG(1, 2)), Tightest(code, hosts), nil, code.N, nil)
	newcomers := 0
	for _, h := range chosen {
		if h.Newcomer {
			newcomers++
		}
	}
	if newcomers != 4 {
		t.Fatalf("%d newcomers in the group, want 4", newcomers)
	}
}

func TestDrawsFollowTheWeights(t *testing.T) {
	hosts := network(1000, 1000, 1000)
	hosts[0].Weight = 3
	// With so few eligible, most draws fall through to the scan, which must be as fair.
	for _, eligible := range []group.HostNum{2, 1000} {
		pool, rng, first, second := NewPool(hosts), rand.New(rand.NewPCG(1, 2)), 0.0, 0.0
		for first+second < 4000 {
			switch h, _ := pool.Draw(rng, Ideal(code), nil, func(h Host) bool { return h.Num <= eligible }); h.Num {
			case 1:
				first++
			case 2:
				second++
			}
		}
		if math.Abs(first/second-3) > 0.4 {
			t.Errorf("with %d eligible, the heavier host was drawn %.2f times as often", eligible, first/second)
		}
	}
}

func TestAKeyChoosesByWeightAndAHostThatGoesChangesOneSeat(t *testing.T) {
	hosts := network(200, 200, 200)
	hosts[0].Weight = 2
	pool, limits, all := NewPool(hosts), Ideal(code), func(Host) bool { return true }
	const keys = 2000
	heavy := 0
	for i := range keys {
		key := Key{byte(i), byte(i >> 8)}
		chosen, _ := pool.Choose(key, limits, nil, code.N, all)
		if slices.Contains(chosen, hosts[0]) {
			heavy++
		}
		without, _ := pool.Only(func(h Host) bool { return h != chosen[0] }).Choose(key, limits, nil, code.N, all)
		if !slices.Equal(without[:code.N-1], chosen[1:]) {
			t.Fatalf("without its first host, %v became %v", chosen, without)
		}
	}
	// Others are in 12% of the groups. It has two such chances.
	if share, want := float64(heavy)/keys, 1-0.88*0.88; math.Abs(share-want) > 0.03 {
		t.Errorf("a host of double weight is in %.3f of the groups, want %.3f", share, want)
	}
}

func TestTheScarcerOfDiskAndLinkSetsTheWeight(t *testing.T) {
	typical := Typical([]Means{{Free: 100, Up: 10, Shelves: 1}, {Free: 100, Up: 0, Shelves: 1}, {Free: 0, Up: 10, Shelves: 1}, {Free: 1 << 60, Up: 1 << 60, Shelves: 1}})
	for m, want := range map[Means]float64{
		{Free: 100, Up: 10}: 1, {Free: 100, Up: 2}: 0.2, {Free: 50, Up: 100}: 0.5, {Free: 100, Up: 0}: 1, {Free: 0, Up: 10}: 0, {Free: 1 << 60, Up: 1 << 60}: 2,
	} {
		if got := Weigh(m, typical); got != want {
			t.Errorf("%+v weighs %v, want %v", m, got, want)
		}
	}
}

func TestAHostStopsFillingSoonAfterItsLinksPartOfTheShelves(t *testing.T) {
	typical := Typical([]Means{{Free: 100, Up: 10, Shelves: 1}, {Free: 100, Up: 10, Shelves: 1199}, {Free: 100, Up: 20, Shelves: 400}})
	for m, want := range map[Means]float64{
		{Free: 100, Up: 10, Shelves: 400}: 1, {Free: 100, Up: 10, Shelves: 412}: 0.5, {Free: 100, Up: 10, Shelves: 424}: 0.001, {Free: 100, Up: 10, Shelves: 848}: 0.001 / 16,
		{Free: 100, Up: 20, Shelves: 800}: 1, {Free: 100, Up: 1000, Shelves: 1648}: 0.001 / 16,
	} {
		if got := Weigh(m, typical); got != want {
			t.Errorf("%+v weighs %v beside %+v, want %v", m, got, typical, want)
		}
	}
}

func TestOnlyAKnownLinkFarBelowTheMedianIsSlow(t *testing.T) {
	typical := Typical([]Means{{Up: 20, Shelves: 1}, {Up: 100, Shelves: 1}, {Up: 10_000, Shelves: 1}})
	for up, want := range map[int64]bool{0: false, 20: true, 50: false, 100: false} {
		if got := (Means{Up: up}).SlowLink(typical); got != want {
			t.Errorf("a link of %d beside %d: slow link is %v", up, typical.Up, got)
		}
	}
}

func TestShelfSize(t *testing.T) {
	const link, move = 100e6 / 8, 90 * time.Second
	if got := ShelfSize(150e9, link*0.8, 1, move); got != link*0.8*45 {
		t.Errorf("on 80 Mbit/s: %d", got)
	}
	if slow, fast := ShelfSize(150e9, link/4, 1, move), ShelfSize(150e9, 10*link, 1, move); slow != 256<<20 || fast != 512<<20 {
		t.Errorf("on a quarter of the target's links: %d; on ten times them: %d", slow, fast)
	}
	if got := ShelfSize(150e9, link, 8, move); got != link*90/8 {
		t.Errorf("at the target, with Reed-Solomon: %d", got)
	}
	if got := ShelfSize(0, 0, 8, move); got != 2<<20 {
		t.Errorf("in an empty swarm: %d", got)
	}
}
