package promises

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"
)

// digestOfPlans sums up the swarms and the faults of seeds 1 to 3,000, without some kinds.
func digestOfPlans(without func(Kind) bool) string {
	h := sha256.New()
	for seed := uint64(1); seed <= 3000; seed++ {
		s := Draw(seed)
		c := s.Shape
		fmt.Fprintln(h, c.Settings.Code.K, c.Settings.Code.N, c.Settings.ShelfSize, c.Keepers, c.Members, c.Hosts, c.Regions, c.Link)
		for _, step := range s.Steps {
			if !without(step.Kind) {
				fmt.Fprintf(h, "%s %.6f %d\n", step.Kind.Name, step.At, step.Stream)
			}
		}
	}
	return fmt.Sprintf("%x", h.Sum(nil)[:8])
}

func seedsWith(name string, first, last uint64) (count int) {
	for seed := first; seed <= last; seed++ {
		if slices.ContainsFunc(Draw(seed).Steps, func(s Step) bool { return s.Kind.Name == name }) {
			count++
		}
	}
	return count
}

func TestSeedsKeepTheirFaults(t *testing.T) {
	const at0f04413 = "0ba9f74e6bc7711c" // Never change this.
	if got := digestOfPlans(func(k Kind) bool { return k.added }); got != at0f04413 {
		t.Errorf("seeds draw other faults than they did (%s): mark a new kind as added, and take any new choice from randFor", got)
	}
}

func TestSomeSeedsHaveFilesInParts(t *testing.T) {
	count := 0
	for seed := range uint64(500) {
		if s := Draw(seed + 1); s.InParts > 0 && s.Shape.PartSize > 0 {
			count++
		}
	}
	if count < 100 || count > 175 {
		t.Errorf("%d of 500 seeds have files in parts, want about a quarter", count)
	}
}

func TestAnAddedKindChangesNoOtherFault(t *testing.T) {
	defer func(kinds []Kind) { Kinds = kinds }(Kinds)
	for _, kind := range []Kind{{Name: "new"}, {Name: "new-wide", wide: true}, {Name: "new-harsh", harsh: true}} {
		isNew := func(k Kind) bool { return k.Name == kind.Name }
		before := digestOfPlans(isNew)
		kind.added = true
		Kinds = append([]Kind{kind}, Kinds...)
		if digestOfPlans(isNew) != before {
			t.Errorf("adding %s changed other faults", kind.Name)
		}
		if count := seedsWith(kind.Name, 1, 500); count < 30 || count > 70 {
			t.Errorf("%d of 500 seeds draw %s, want about a tenth", count, kind.Name)
		}
	}
}

func TestTheLastSeedsOfCIDrawEveryHarshKind(t *testing.T) {
	const lastOfCI = 540 // as in .ci/run
	for _, kind := range Kinds {
		if count := seedsWith(kind.Name, lastMildSeed+1, lastOfCI); kind.harsh && count < 5 {
			t.Errorf("only %d seeds draw %s", count, kind.Name)
		}
	}
}

func TestOnlyLaterSeedsHaveTerms(t *testing.T) {
	for seed := uint64(1); seed <= lastSeedWithoutTerms; seed++ {
		if len(Draw(seed).Shape.Terms) > 0 {
			t.Errorf("seed %d has terms", seed)
		}
	}
	for _, name := range []string{"snapshots", "thief-expires", "host-outlasts-terms"} {
		if seedsWith(name, 541, 541)+seedsWith(name, 544, 544)+seedsWith(name, 550, 550) == 0 { // as in .ci/run
			t.Errorf("no seed of CI draws %s", name)
		}
	}
}

func TestLateSeedsDrawWhatEarlierOnesCannot(t *testing.T) {
	var noSides int
	for seed := uint64(firstLateSeed); seed < firstLateSeed+200; seed++ {
		if s := Draw(seed).Shape; s.Invitations == 3 && s.Sides == 0 {
			noSides++
		}
	}
	if noSides < 8 {
		t.Errorf("%d of 200 seeds have three invitations with no sides", noSides)
	}
	for _, name := range []string{"keeper-clocks", "false-labels"} {
		if early, late := seedsWith(name, firstLateSeed-200, firstLateSeed-1), seedsWith(name, firstLateSeed, firstLateSeed+199); early > 0 || late < 10 {
			t.Errorf("%d earlier seeds draw %s, and %d late ones", early, name, late)
		}
	}
}

func TestEachSeedAtTheLimitsHasAPastAndOneStrain(t *testing.T) {
	for seed := uint64(firstFullSeed); seed < firstFullSeed+100; seed++ {
		s := Draw(seed)
		strains := slices.DeleteFunc(s.Steps, func(step Step) bool { return !strings.HasPrefix(step.Kind.Name, "strain-") })
		if s.Past.Days == 0 || len(s.Shape.Spaces) != s.Shape.Hosts || len(strains) != 1 {
			t.Errorf("seed %d has the past %+v, the spaces %v and %d strains", seed, s.Past, s.Shape.Spaces, len(strains))
		}
	}
	if s := Draw(firstFullSeed - 1); s.Past != (Past{}) {
		t.Errorf("an earlier seed has the past %+v", s.Past)
	}
}
