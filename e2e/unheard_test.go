//go:build unix

package e2e

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// B5040. At the default deadline a dead member keeps its session for 90 s, and no other warning comes before that.
func TestStatusWarnsOfAMemberThatRaftHasNotHeard(t *testing.T) {
	t.Parallel()
	admin, port := t.TempDir(), freePorts(9)
	want(t, done, "init", "--dir", admin, "--k", "2", "--n", "4", loopback(port), loopback(port+3), loopback(port+6))
	start(t, "keeper", filepath.Join(admin, "keeper-1"))
	start(t, "keeper", filepath.Join(admin, "keeper-2"))
	third := exec.CommandContext(t.Context(), holdfast, "keeper", "--dir", filepath.Join(admin, "keeper-3"))
	check(t, third.Start())
	t.Cleanup(func() { _ = third.Wait() }) // It has been killed.
	awaitStatus := func(words string) {
		before(t, time.Now().Add(waitLimit), func() error {
			if got := fmt.Sprint(run(t, "status", "--json", "--config", filepath.Join(admin, "reader.toml"))); !strings.Contains(got, words) {
				return fmt.Errorf("status lacks %q: %s", words, got)
			}
			return nil
		})
	}
	awaitStatus(`"keepers":3`)
	check(t, third.Process.Kill())
	awaitStatus("the etcd of keeper " + loopback(port+6) + " has not been heard")
}
