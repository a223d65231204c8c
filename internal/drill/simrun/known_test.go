package simrun

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/promises"
)

func knownFailure(seed uint64, breaks ...string) Plan {
	return Plan{Bug: "B31", Breaks: breaks, Simulation: promises.Draw(seed)}
}

func TestAnExpectedFailureMustFailInJustThatWay(t *testing.T) {
	const ok, asKnown = "seed 7 ok 53dd024b", "seed 7 FAILED 53dd024b BROKE repaired, warned: 78 stores"
	otherFaults := promises.Draw(7)
	otherFaults.Steps = otherFaults.Steps[1:]
	for _, c := range []struct {
		name     string
		drawn    promises.Simulation
		schedule uint64 // the only one that gives line
		line     string
		passes   bool
	}{
		{"as known", promises.Draw(7), 0, asKnown, true},
		{"under the last schedule", promises.Draw(7), knownSchedules - 1, asKnown, true},
		{"under no schedule", promises.Draw(7), knownSchedules, asKnown, false},
		{"with other faults", otherFaults, 0, asKnown, false},
		{"another seed", promises.Draw(8), 0, asKnown, false},
		{"fewer promises", promises.Draw(7), 0, "seed 7 FAILED 53dd024b BROKE repaired: 78 stores", false},
		{"more promises", promises.Draw(7), 3, "seed 7 FAILED 53dd024b BROKE readable, repaired, warned: 78 stores", false},
		{"a crash", promises.Draw(7), 0, "seed 7 FAILED panic: index out of range", false},
	} {
		b := Batch{Plans: []Plan{{Simulation: c.drawn}}, Known: []Plan{knownFailure(7, "repaired", "warned")}, Parallel: 1, Dir: t.TempDir()}
		err := b.runWith(t.Context(), io.Discard, io.Discard, func(_ context.Context, p Plan, _, _ string) outcome {
			if p.Schedule == c.schedule {
				return outcome{line: c.line}
			}
			return outcome{line: ok, passed: true}
		})
		if (err == nil) != c.passes {
			t.Errorf("%s: got %v", c.name, err)
		}
	}
}

func TestAReplayThatDiffersFailsEvenAKnownFailure(t *testing.T) {
	known := knownFailure(7, "repaired")
	b := Batch{Plans: []Plan{{Simulation: known.Simulation}}, Known: []Plan{known}, Replays: 1, Parallel: 1, Dir: t.TempDir()}
	var out strings.Builder
	err := b.runWith(t.Context(), &out, io.Discard, func(_ context.Context, _ Plan, _, gc string) outcome {
		return outcome{line: "seed 7 FAILED " + gc + " BROKE repaired: 78 stores"}
	})
	if err == nil || !strings.Contains(out.String(), "FAILED to replay") {
		t.Errorf("got %v, and %s", err, &out)
	}
}

func TestWhichPlansMayBeKnownFailures(t *testing.T) {
	var many []Plan
	for seed := range uint64(maxKnown + 1) {
		many = append(many, knownFailure(seed+1, "repaired"))
	}
	for wantErr, plans := range map[string][]Plan{
		"":                  many[:maxKnown],
		"the limit":         many,
		"must name its bug": {{Breaks: []string{"repaired"}, Simulation: promises.Draw(1)}},
		"and the promises":  {knownFailure(1)},
		"none may break":    {knownFailure(1, "repaired", "kept")},
		"a second plan":     {many[0], many[0]},
	} {
		dir := t.TempDir()
		for i, p := range plans {
			if err := p.save(filepath.Join(dir, fmt.Sprintf("%02d.json", i))); err != nil {
				t.Fatal(err)
			}
		}
		loaded, err := LoadKnown(dir)
		if wantErr != "" {
			if err == nil || !strings.Contains(err.Error(), wantErr) {
				t.Errorf("got %v, want %q", err, wantErr)
			}
		} else if err != nil || len(loaded) != len(plans) || !loaded[3].hasFaultsOf(plans[3]) {
			t.Errorf("saved plans did not come back the same: %v", err)
		}
	}
}
