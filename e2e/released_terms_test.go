//go:build unix

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func TestTheSidesSumsTermsAndGapOfTheFourthReleaseAreRead(t *testing.T) {
	t.Parallel()
	const hostWithStandbys, loneHolder = 2, 5
	r := unpackReleased(t, format4)
	r.startKeepers()

	// A lone holder is short of the two slots that a file needs, so the other must come from a standby.
	start(t, "host", r.host(hostWithStandbys))
	start(t, "host", r.host(loneHolder))
	r.awaitFiles("running.json")

	for i := 1; i <= releasedHosts; i++ {
		if i != hostWithStandbys && i != loneHolder {
			start(t, "host", r.host(i))
		}
	}
	before(t, time.Now().Add(waitLimit), func() error {
		got := run(t, "status", "--json", "--config", r.config)
		status := lines[struct {
			Sides     int
			Temporary int64 `json:"temporary_bytes"`
			Summed    int64 `json:"proofs_summed"`
		}](t, got)[0]
		if status.Sides != 2 || status.Temporary != 22508 || status.Summed == 0 {
			return fmt.Errorf("want two sides, only the bytes of the term that runs, and proofs by sums: %v", got)
		}
		return nil
	})

	into := t.TempDir()
	r.awaitDone("get", "--config", r.config, "--name", "terms/running/", "--into", into)
	original, err := os.ReadFile(filepath.Join(r.originals("running"), "nested", "20000"))
	check(t, err)
	if restored, err := os.ReadFile(filepath.Join(into, "running", "nested", "20000")); err != nil || !slices.Equal(restored, original) {
		t.Errorf("a path whose term runs was not restored as it was stored (%v)", err)
	}
	if got := run(t, "cat", "--config", r.config, "--timeout", "3s", "terms/ended/nested/20000"); got.status != notFound && got.status != unavailable {
		t.Errorf("a path whose term has ended: %v", got)
	}

	const pathsBesideTheGap = 1000
	before(t, time.Now().Add(waitLimit), func() error {
		got := want(t, unavailable, "ls", "--json", "--config", r.config, "gapped")
		listed := lines[gapLine](t, got)
		if gap := listed[len(listed)-1].Gap; gap == nil || listed[0].Path != gap.End || len(listed)-1 != pathsBesideTheGap {
			return fmt.Errorf("ls printed %d lines, from %v to %v", len(listed), listed[0], listed[len(listed)-1])
		}
		return nil
	})
	if got := want(t, done, "cat", "--config", r.config, "gapped/1499"); got.stdout.String() != "1499\n" {
		t.Errorf("a path beside the gap has %q", got.stdout.String())
	}
}
