package model

import (
	"fmt"
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/keeper/repair/planner"
)

// small is two hard days for a swarm that holds a fifth of the target's weight.
func small(seed uint64) Params {
	p := Target()
	p.Seed, p.Days, p.Hosts, p.Groups, p.Keepers = seed, 2, 200, 1000, 2
	p.Reboots, p.Outages, p.Cheats, p.Spells, p.StormEvery = 0.5, 0.05, 0.05, 0.05, 1
	return p
}

func run(t testing.TB, p Params) (*Report, *checker) {
	t.Helper()
	c := newChecker(p)
	p.Trace = c.see
	r, err := Run(t.Context(), p, nil)
	if err != nil {
		t.Fatal(err)
	}
	c.finish()
	r.Params.Trace = nil
	return r, c
}

func TestThePromisesHoldThroughEveryKindOfFault(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r, c := run(t, small(seed))
			for promise, times := range c.broken {
				t.Errorf("broken %d times: %s", times, promise)
			}
			if r.HealTime() != c.longest || r.LowestMargin != c.lowestMargin || r.Robbed+r.HonestBanned+r.Unhealed > 0 {
				t.Errorf("the report disagrees with the checker, which saw a heal time of %v and a margin of %d", c.longest, c.lowestMargin)
			}
			if len(r.Storms) != 2 || min(r.Calm.Shelves, r.Dropped.Shelves, r.Storms[1].Shelves, r.Liars, r.Spells) == 0 {
				t.Error("some kind of fault never struck")
			}
			if t.Failed() {
				r.Print(t.Output())
			}
		})
	}
}

func TestTheSeedDecidesEverything(t *testing.T) {
	first, _ := run(t, small(7))
	again, _ := run(t, small(7))
	other, _ := run(t, small(8))
	if !reflect.DeepEqual(first, again) || first.Sent == other.Sent {
		t.Errorf("seed 7 sent %v, then %v; seed 8 sent %v", first.Sent, again.Sent, other.Sent)
	}
}

// The links must bind, and the checker must notice when they do.
func TestReedSolomonCannotHealTheTargetsWeightInTime(t *testing.T) {
	p := Target()
	p.Hosts, p.Groups, p.Days, p.Churn = 200, 5000, 0.2, 0
	p.Code, _ = erasure.NewCode(erasure.ReedSolomon, 8, 24)
	r, c := run(t, p)

	lost := int64(r.Storms[0].Shelves) * int64(p.ShelfSize)
	floor := planner.Floor(p.Code, lost, int64(p.Hosts)*p.Link.BytesPerSecond())
	if span := r.HealTime() + time.Duration(p.Over*float64(p.Deadline)); span < floor || span > 3*floor {
		t.Errorf("the storm was over within %v, and the links alone need %v", span, floor)
	}
	if late := r.Storms[0].Late + r.Calm.Late + r.Dropped.Late; late == 0 || c.broken[inTime] != late {
		t.Errorf("the report has %d shelves late, and the checker %d", late, c.broken[inTime])
	}
}

func TestLevel(t *testing.T) {
	for _, c := range []struct {
		name       string
		offers     []float64
		want, each float64
	}{
		{"ample helpers", []float64{9, 9, 9, 0}, 5, 5},
		{"the slowest of exactly d", []float64{9, 9, 1}, 5, 1},
		{"two slow ones take turns", []float64{9, 9, 1, 2}, 5, 3},
		{"all alike", []float64{3, 3, 3, 3}, 5, 4},
		{"too few", []float64{9, 9}, 5, 0},
	} {
		if each, _ := level(c.offers, 3, c.want); math.Abs(each-c.each) > 1e-9 {
			t.Errorf("%s: got %v from each, want %v", c.name, each, c.each)
		}
	}
}

func BenchmarkTargetsFirstStorm(b *testing.B) {
	p := Target()
	p.Days = 0.2
	for b.Loop() {
		r, err := Run(b.Context(), p, nil)
		if err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(r.HealTime().Minutes(), "heal-minutes")
	}
}
