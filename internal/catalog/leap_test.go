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
			next := g.next(true, absorb, 0)
			if next.Number <= g.Number || !next.Knows(group.Mark{Generation: forged}) {
				t.Fatalf("after a mark of generation %#x, %#x was followed by %+v", forged, g.Number, next)
			}
			g = next
		}
	}
}

func TestALostCatalogGoesAboveTheGenerationThatHostsRemember(t *testing.T) {
	remembered := group.Mark{Generation: 10_000<<32 | math.MaxUint32}
	if next := (Generation{Number: 1 << 32}).next(true, []group.Mark{remembered}, 0); next.Number <= remembered.Generation {
		t.Errorf("generation %#x is not above %#x", next.Number, remembered.Generation)
	}
}
