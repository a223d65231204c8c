package promises

import (
	"slices"
	"testing"
)

func TestAnyEightSeedsLeaveNoFaultOut(t *testing.T) {
	ofProcesses := usualKinds()
	for first := range uint64(200) {
		seen := map[string]bool{}
		for seed := first; seed < first+8; seed++ {
			lone := keepersFor(seed, nil) == 1
			kinds := slices.DeleteFunc(slices.Clone(ofProcesses), func(k Kind) bool { return k.needs&threeKeepers != 0 && lone })
			for _, step := range plan(seed, kinds, 5) {
				seen[step.Kind.Name] = true
				if step.At < firstFault || step.At+step.Kind.lasts > 5-lastCalm {
					t.Fatalf("seed %d has %s at %.2f deadlines", seed, step.Kind.Name, step.At)
				}
			}
		}
		for _, kind := range ofProcesses {
			if !seen[kind.Name] {
				t.Errorf("the eight seeds from %d lack %s", first, kind.Name)
			}
		}
	}
}

func TestChoose(t *testing.T) {
	if kinds, err := Choose([]string{"liar-delete", "flood"}); err != nil || len(kinds) != 4 {
		t.Errorf("got %d kinds, %v", len(kinds), err)
	}
	if _, err := Choose([]string{"flo"}); err == nil {
		t.Error("took half a name")
	}
}

func TestParseSeeds(t *testing.T) {
	if seeds, err := ParseSeeds("3-5,9"); err != nil || !slices.Equal(seeds, []uint64{3, 4, 5, 9}) {
		t.Errorf("got %v, %v", seeds, err)
	}
	for _, bad := range []string{"", "5-3", "1-", "a", "0-99999999"} {
		if _, err := ParseSeeds(bad); err == nil {
			t.Errorf("took %q", bad)
		}
	}
}
