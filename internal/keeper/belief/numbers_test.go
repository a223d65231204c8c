package belief

import (
	"math"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// under is the next generation under a set, after a host has shown a mark, if that is not zero.
func (g Generation) under(set, mark uint64) Generation {
	return g.next(identity.SignedSet{byte(set)}, set, Memory{Mark: group.Mark{Generation: mark}})
}

// Hosts order labels by generation, so one that fell would have them refuse every repair in place.
func TestGenerationsRiseWhateverMarkAKeySigns(t *testing.T) {
	for _, forged := range []uint64{math.MaxUint64, math.MaxUint64 - 2<<32, firstNumber(2) - 1, maxLeap<<32 - 1} {
		g := Generation{}.under(1, 4<<32)
		for _, mark := range []uint64{forged, 0, 0, 0} {
			next := g.under(1, mark)
			if next.Number <= g.Number || !next.Knows(group.Mark{Generation: forged}) {
				t.Fatalf("after a mark of generation %#x, %#x was followed by %+v", forged, g.Number, next)
			}
			g = next
		}
	}
}

func TestALostCatalogGoesAboveTheGenerationThatHostsRemember(t *testing.T) {
	for _, set := range []uint64{1, 7, maxSets + 1} {
		remembered := firstNumber(set) | 10_000<<32 | math.MaxUint32
		if next := (Generation{}).under(set, 0).under(set, remembered); next.Number <= remembered {
			t.Errorf("generation %#x is not above %#x", next.Number, remembered)
		}
	}
}

// Honest keepers sign labels in the generation to which a thief has led them, and
// those stay good after its removal, which is the second set.
func TestALostCatalogGoesAboveAnyGenerationThatAThiefCouldBringAbout(t *testing.T) {
	g := Generation{}.under(1, 0)
	for range 8 {
		for step := uint64(1 << 30); step > 0; step /= 2 {
			g = g.under(1, g.Number+step<<32)
		}
	}
	if next := (Generation{}).under(1, 0).under(2, 0); next.Number <= g.Number {
		t.Errorf("generation %#x is not above %#x", next.Number, g.Number)
	}
}

func TestNothingThatAThiefLeavesForALaterSetUsesUpItsNumbers(t *testing.T) {
	high := firstNumber(2) | (maxLeap-1)<<32
	written := Generation{}.under(1, 0)
	written.Number = high
	late := Memory{Mark: group.Mark{Generation: high}, SignerRemoved: true}
	for name, g := range map[string]Generation{
		"a mark before its removal": Generation{}.under(1, high).under(2, 0),
		"a mark after its removal":  Generation{}.next(identity.SignedSet{2}, 2, late),
		"a number in the catalog":   written.under(2, 0),
	} {
		g = g.under(2, 0)
		if lost := (Generation{}).under(2, g.Number); lost.Number <= g.Number {
			t.Errorf("after %s, a lost catalog's generation %#x is not above %#x", name, lost.Number, g.Number)
		}
	}
}

// A catalog that did not know its own past would begin a generation for every old mark.
func TestForgedMarksDoNotPushTrueOnesOutOfThePast(t *testing.T) {
	g := Generation{}.under(1, 0)
	for i := range uint64(maxPast) {
		g.Revision = 9
		next := g.under(1, math.MaxUint64-i)
		if !next.Knows(g.now()) || len(next.r.Past) > maxPast {
			t.Fatalf("it has forgotten the last generation, or remembers %d", len(next.r.Past))
		}
		g = next
	}
}

func TestGenerationsRiseAndRememberOnlySoMuch(t *testing.T) {
	var g Generation
	for range maxPast + 10 {
		g.Revision = 5
		next := g.next(nil, 1, Memory{})
		if next.Number <= g.Number || !next.Knows(group.Mark{Generation: g.Number, Revision: 5}) || len(next.r.Past) > maxPast {
			t.Fatalf("generation %d was followed by %d, with %d before it", g.Number, next.Number, len(next.r.Past))
		}
		g = next
	}
}
