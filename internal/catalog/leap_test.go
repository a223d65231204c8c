package catalog

import (
	"math"
	"testing"

	"github.com/ferrowood/holdfast/internal/group"
)

// Hosts order labels by generation, so one that fell would have them refuse every mend.
func TestGenerationsRiseWhateverMarkAKeySigns(t *testing.T) {
	for _, forged := range []uint64{math.MaxUint64, math.MaxUint64 - 2<<32} {
		g := Generation{Number: 5 << 32}
		for _, absorb := range [][]group.Mark{{{Generation: forged}}, nil, nil, nil} {
			next := g.next(true, absorb, 0, reach(1))
			if next.Number <= g.Number || !next.Knows(group.Mark{Generation: forged}) {
				t.Fatalf("after a mark of generation %#x, %#x was followed by %+v", forged, g.Number, next)
			}
			g = next
		}
	}
}

func TestALostCatalogGoesAboveTheGenerationThatHostsRemember(t *testing.T) {
	remembered := group.Mark{Generation: 10_000<<32 | math.MaxUint32}
	if next := (Generation{Number: 1 << 32}).next(true, []group.Mark{remembered}, 0, reach(1)); next.Number <= remembered.Generation {
		t.Errorf("generation %#x is not above %#x", next.Number, remembered.Generation)
	}
}

// Honest keepers sign labels in the generation to which a thief has led them, and
// those stay good after its removal, which is the second set.
func TestALostCatalogGoesAboveAnyGenerationThatAThiefCouldBringAbout(t *testing.T) {
	g := Generation{Number: 1 << 32}
	for range 8 {
		for step := uint64(1 << 30); step > 0; step /= 2 {
			g = g.next(true, []group.Mark{{Generation: g.Number + step<<32}}, 0, reach(1))
		}
	}
	if next := (Generation{Number: 1 << 32}).next(true, []group.Mark{{Generation: g.Number}}, 0, reach(2)); next.Number <= g.Number {
		t.Errorf("generation %#x is not above %#x", next.Number, g.Number)
	}
}

// A catalog that did not know its own past would begin a generation for every old mark.
func TestForgedMarksDoNotPushTrueOnesOutOfThePast(t *testing.T) {
	var forged []group.Mark
	for i := range uint64(maxPast) {
		forged = append(forged, group.Mark{Generation: math.MaxUint64 - i})
	}
	g := Generation{Number: 5 << 32, Revision: 9}
	if next := g.next(true, forged, 0, reach(1)); !next.Knows(group.Mark{Generation: g.Number, Revision: 9}) || len(next.Past) > maxPast {
		t.Errorf("it has forgotten the last generation, or remembers %d", len(next.Past))
	}
}
