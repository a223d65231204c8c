// Package knownbug marks a test as expected to fail. Such a test runs like any
// other: it passes while its bug shows, and fails once the bug is gone, so that
// the known issues cannot outlive their bugs.
package knownbug

import (
	"bytes"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const (
	// Most tests draw their keys at random, so a bug that stays away from one run may still be there.
	tries = 4
	// oneTry names a variable that leaves a test a single run, to find out how often its bug shows.
	oneTry = "HOLDFAST_ONE_TRY"

	// again is its value in a run that [Shows] has started. That only logs a kept promise, so any failure is another.
	again = "again"

	showed  = "expected failure, "
	wasGone = " no longer shows"
)

// A test may change these before it ends.
var (
	environment = os.Environ()
	folder, _   = os.Getwd()
)

// Shows takes the result of checking a promise that the named bug breaks: an error
// that says how it was broken, or nil if it was kept. A failure of the test's own
// setup must go to t.Fatal instead, or it would pass for the bug.
//
// If the promise was kept, the test runs again in new processes, and the bug is gone if it shows in none.
// Any other failure of such a run fails the test.
func Shows(t testing.TB, bug string, broken error) {
	t.Helper()
	if broken != nil {
		t.Logf("%s%s: %v", showed, bug, broken)
		return
	}
	if os.Getenv(oneTry) == again {
		t.Log(bug + wasGone)
		return
	}
	for try := 2; try <= tries && os.Getenv(oneTry) == ""; try++ {
		out, err := runAgain(t.Name())
		kept := bytes.Contains(out, []byte(bug+wasGone))
		if err != nil || !kept && !bytes.Contains(out, []byte(showed+bug+":")) {
			t.Errorf("run %d of the test for %s: %v\n%s", try, bug, err, out)
			return
		}
		if !kept {
			t.Logf("%s showed only in run %d", bug, try)
			return
		}
	}
	t.Errorf("%s%s: make this an ordinary test, and mark %[1]s as fixed in journal/bugs", bug, wasGone)
}

func runAgain(test string) ([]byte, error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(test), "/", "$/^") + "$"
	cmd := exec.Command(program, "-test.v", "-test.timeout=10m", "-test.run="+pattern)
	cmd.Dir, cmd.Env = folder, append(slices.Clip(environment), oneTry+"="+again)
	return cmd.CombinedOutput()
}
