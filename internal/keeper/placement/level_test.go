package placement

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
)

func TestSparesCountAgainstTheirOwnHostAlone(t *testing.T) {
	honest := slices.Repeat([]Means{{Free: 100, Up: 10, Shelves: 600}}, 10)
	hoarder := Means{Free: 100, Up: 10, Shelves: 600, Spares: 10_000}
	typical := Typical(append(honest, hoarder))
	if typical.Shelves != 600 {
		t.Errorf("one host's spares moved the level to %d", typical.Shelves)
	}
	empty, returned := Means{Free: 100, Up: 10}, Means{Free: 100, Up: 10, Spares: 700}
	if a, b := Weigh(empty, typical), Weigh(returned, typical); a != 1 || b > 0.001 || b <= 0 {
		t.Errorf("an empty host weighs %v, and one with more than its part in standbys %v", a, b)
	}
}

func TestASideThatIsTooSmallForItsSeatsHasALevelOfItsOwn(t *testing.T) {
	side := func(number uint8, hosts, shelves int) []Means {
		return slices.Repeat([]Means{{Up: 10, Shelves: shelves, Side: number}}, hosts)
	}
	for name, c := range map[string]struct {
		all  []Means
		want [3]int // for guests, and each side
	}{
		"equal sides share one":            {slices.Concat(side(1, 50, 200), side(2, 50, 280)), [3]int{240, 240, 240}},
		"a fifth of the hosts has a third": {slices.Concat(side(1, 20, 440), side(2, 80, 190)), [3]int{200, 400, 200}},
		"others stand in for some of them": {slices.Concat(side(1, 20, 320), side(2, 80, 220)), [3]int{220, 320, 220}},
		"empty keys change nothing":        {slices.Concat(side(1, 20, 440), side(1, 500, 0), side(2, 80, 190)), [3]int{200, 400, 200}},
		"one side has no host":             {side(2, 100, 240), [3]int{240, 240, 240}},
	} {
		got := BySide(c.all, Typical(c.all), func(uint8) int64 { return 8000 })
		if levels := [3]int{got[0].Shelves, got[1].Shelves, got[2].Shelves}; levels != c.want {
			t.Errorf("%s: the levels are %v, want %v", name, levels, c.want)
		}
	}
}

func TestADrawLooksAtFewHostsThoughThoseWithMostWeightDoNotFit(t *testing.T) {
	hosts := make([]Host, 10_000)
	for i := range hosts {
		hosts[i] = Host{Num: group.HostNum(i + 1), Machine: strconv.Itoa(i), Newcomer: i%10 == 0, Guest: i%10 == 1, Weight: leastRoom}
		if i%10 < 2 {
			hosts[i].Weight = 1
		}
	}
	limits := Ideal(erasure.Code{K: 8, N: 24})
	limits.Newcomers = 0
	pool, rng := NewPool(hosts), rand.New(rand.NewPCG(1, 2))
	for _, guestsFit := range []bool{true, false} {
		looks, guests := 0, 0
		for range 100 {
			h, ok := pool.Draw(rng, limits, nil, func(h Host) bool { looks++; return guestsFit || !h.Guest })
			if !ok || h.Newcomer {
				t.Fatalf("drew %+v, %v", h, ok)
			} else if h.Guest {
				guests++
			}
		}
		if looks > 100*48 || guestsFit != (guests > 90) {
			t.Errorf("if guests fit (%v), 100 draws looked at %d hosts, and took %d guests", guestsFit, looks, guests)
		}
	}
}
