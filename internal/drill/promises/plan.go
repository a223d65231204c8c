package promises

import (
	"cmp"
	"hash/crc32"
	"math/rand/v2"
	"slices"

	"github.com/ferrowood/holdfast/internal/drill/load"
)

// A run's times are in deadlines. Faults wait for some files to harm, and end
// early enough for the last loss to be overdue before the run is over.
const (
	firstFault = 0.4
	lastCalm   = 1.3
	// wideRoom is the longest wide fault, and a grace to recover from it.
	wideRoom = 1.1
	// repeats is how often a fault that was asked for by name is injected, if
	// few others were.
	repeats = 3
)

const (
	planStream  = 10
	hostStream  = 11
	shapeStream = 12
	faultStream = 100 // and those after it, one for each step
)

// Step is one fault of a plan.
type Step struct {
	Kind   Kind
	At     float64 // deadlines from the start of the run
	Stream uint64  // of the seed's random numbers, from which the fault draws its details
}

// plan draws the steps of a run of some deadlines. No added kind changes the
// step of any other kind.
func plan(seed uint64, kinds []Kind, deadlines int) []Step {
	steps := planOriginal(seed, slices.DeleteFunc(slices.Clone(kinds), func(k Kind) bool { return k.added }), roomIn(deadlines))
	return append(steps, planAdded(seed, slices.DeleteFunc(slices.Clone(kinds), func(k Kind) bool { return !k.added }), deadlines)...)
}

func roomIn(deadlines int) float64 { return float64(deadlines) - lastCalm - firstFault }

// planAdded draws one step for each kind, from the seed and the kind's name alone.
func planAdded(seed uint64, kinds []Kind, deadlines int) (steps []Step) {
	room := roomIn(deadlines)
	for _, kind := range kinds {
		lasts := kind.lasts
		if kind.wide {
			lasts = wideRoom
		}
		at := firstFault + randFor(seed, "time of "+kind.Name).Float64()*max(room-lasts, 0)
		steps = append(steps, Step{kind, at, streamFor("details of " + kind.Name)})
	}
	return steps
}

// planOriginal has every kind that is not wide, and as many wide ones as fit: each
// seed goes on through the list of those where the last with as many keepers left off.
func planOriginal(seed uint64, kinds []Kind, room float64) (steps []Step) {
	rng := load.NewRand(seed, planStream)
	var narrow, wide []Kind
	for _, kind := range kinds {
		if kind.wide {
			wide = append(wide, kind)
		} else {
			narrow = append(narrow, kind)
		}
	}
	if len(narrow) <= repeats {
		narrow = slices.Repeat(narrow, repeats)
	}
	for _, kind := range narrow {
		steps = append(steps, Step{Kind: kind, At: firstFault + rng.Float64()*max(room-kind.lasts, 0)})
	}
	turns := max(int(room/wideRoom+1e-9), 1)
	for turn := range turns * min(len(wide), 1) {
		kind := wide[(ordinal(seed)*uint64(turns)+uint64(turn))%uint64(len(wide))]
		each := room / float64(turns)
		steps = append(steps, Step{Kind: kind, At: firstFault + float64(turn)*each + rng.Float64()*max(each-wideRoom, 0.1)})
	}
	slices.SortStableFunc(steps, func(a, b Step) int { return cmp.Compare(a.At, b.At) })
	for i := range steps {
		steps[i].Stream = faultStream + uint64(i)
	}
	return steps
}

// randFor returns a seed's random numbers for one named purpose. Whatever is
// drawn from them changes nothing else that the seed draws.
func randFor(seed uint64, purpose string) *rand.Rand { return load.NewRand(seed, streamFor(purpose)) }

func streamFor(purpose string) uint64 { return 1<<32 | uint64(crc32.ChecksumIEEE([]byte(purpose))) }

// loneEvery is how often a seed has a lone keeper rather than three.
const loneEvery = 4

// ordinal counts the seeds with a lone keeper, and the others, apart.
func ordinal(seed uint64) uint64 {
	if seed%loneEvery == 0 {
		return seed / loneEvery
	}
	return seed - seed/loneEvery
}

// keepersFor returns a seed's keepers: three, if a fault that was asked for by
// name needs them.
func keepersFor(seed uint64, named []Kind) int {
	if seed%loneEvery == 0 && !slices.ContainsFunc(named, func(k Kind) bool { return k.needs&threeKeepers != 0 }) {
		return 1
	}
	return 3
}
