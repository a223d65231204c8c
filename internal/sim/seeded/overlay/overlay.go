// Package overlay patches Go's own sources at build time, so that a program in
// a synctest bubble does exactly the same each time that it is given a seed.
//
// A bubble fakes the clock. What it leaves to chance is the order of goroutines,
// of ready select cases, of timers that tie and of maps, and math/rand. The
// patches draw all of these from the seed. Nothing in Go's installation is
// changed: "go build -overlay" reads the patched copies in place of the originals.
package overlay

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// release is the Go that the patches were written for.
const release = "go1.26"

// scheduler is added to package runtime.
//
//go:embed runtime.go.txt
var scheduler string

// edit replaces text that must occur exactly once in a file under GOROOT/src.
type edit struct{ file, old, new string }

func after(file, line, added string) edit { return edit{file, line, line + added} }

var edits = []edit{
	// Goroutines run one at a time, in an order drawn from the seed.
	after("runtime/proc.go", "func runqput(pp *p, gp *g, next bool) {\n", "\tif seededHold(gp) {\n\t\treturn\n\t}\n"),
	after("runtime/proc.go", "func schedule() {\n", "\tseededSchedule()\n"),
	{"runtime/coro.go", "\tgogo(&gnext.sched)\n", "\tseededSwitch(gp, gnext)\n\tgogo(&gnext.sched)\n"},

	// A lock that is held across a call would stop the bubble's clock, and
	// whether a lock changes hands would depend on the real one.
	after("runtime/runtime2.go", "var isIdleInSynctest = [len(waitReasonStrings)]bool{\n",
		"\twaitReasonSyncMutexLock: true,\n\twaitReasonSyncRWMutexRLock: true,\n\twaitReasonSyncRWMutexLock: true,\n"),
	{"internal/sync/mutex.go", "starvationThresholdNs = 1e6", "starvationThresholdNs = 1e18"},

	// Randomness.
	{"runtime/rand.go", "\tglobalRand.state.Init(*seed)\n", "\t*seed = [32]byte{1}\n\tglobalRand.state.Init(*seed)\n"},
	after("runtime/rand.go", "func rand() uint64 {\n", "\tif r, ok := seededMapRand(); ok {\n\t\treturn r\n\t}\n"),
	{"runtime/select.go", "cheaprandn(uint32(norder + 1))", "seededRandn(uint32(norder + 1))"},
	{"runtime/time.go", "t.rand = cheaprand()", "t.rand = uint32(seededRand())"},
	{"math/rand/v2/rand.go", "runtime_rand runtime.rand\n", "runtime_rand runtime.seededRand\n"},
	{"math/rand/rand.go", "runtime_rand runtime.rand\n", "runtime_rand runtime.seededRand\n"},

	// What a pool returns must not depend on when the collector last ran.
	{"sync/pool.go", "\truntime_registerPoolCleanup(poolCleanup)\n", ""},

	// A context keeps its children by address. Cancel them by age instead.
	after("context/context.go", "\t\"sync\"\n", "\t\"maps\"\n\t\"slices\"\n"),
	{"context/context.go", "children map[canceler]struct{} //", "born int\n\tchildren map[canceler]int //"},
	{"context/context.go", "make(map[canceler]struct{})", "make(map[canceler]int)"},
	{"context/context.go", "p.children[child] = struct{}{}", "p.born++\n\t\t\tp.children[child] = p.born"},
	{"context/context.go", "for child := range c.children {",
		"for _, child := range slices.SortedFunc(maps.Keys(c.children), func(a, b canceler) int { return c.children[a] - c.children[b] }) {"},
}

// Write puts the patched sources of the Go at root in dir, and returns the file
// to name after -overlay. It fails on a Go that it does not know.
func Write(dir, root, version string) (string, error) {
	if version != release && !strings.HasPrefix(version, release+".") {
		return "", fmt.Errorf("the simulator's patches are for %s, and this is %s: check each against the new runtime, in internal/sim/seeded/overlay", release, version)
	}
	sources := map[string]string{"runtime/seeded.go": scheduler}
	for _, e := range edits {
		if sources[e.file] == "" {
			text, err := os.ReadFile(filepath.Join(root, "src", e.file))
			if err != nil {
				return "", err
			}
			sources[e.file] = string(text)
		}
		if n := strings.Count(sources[e.file], e.old); n != 1 {
			return "", fmt.Errorf("%s of %s has %q %d times, where the simulator's patch expects it once", e.file, version, e.old, n)
		}
		sources[e.file] = strings.Replace(sources[e.file], e.old, e.new, 1)
	}
	replace := map[string]string{}
	for file, text := range sources {
		patched := filepath.Join(dir, strings.ReplaceAll(file, "/", "-"))
		if err := os.WriteFile(patched, []byte(text), 0o644); err != nil {
			return "", err
		}
		replace[filepath.Join(root, "src", file)] = patched
	}
	index, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, index, 0o644)
}
