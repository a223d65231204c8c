// Package knownbug marks a test as expected to fail. Such a test runs like any
// other: it passes while its bug shows, and fails once the bug is gone, so that
// the known issues cannot outlive their bugs.
package knownbug

import "testing"

// Shows takes the result of checking a promise that the named bug breaks: an error
// that says how it was broken, or nil if it was kept. A failure of the test's own
// setup must go to t.Fatal instead, or it would pass for the bug.
func Shows(t testing.TB, bug string, broken error) {
	t.Helper()
	if broken == nil {
		t.Errorf("%s no longer shows: make this an ordinary test, and mark %[1]s as fixed in journal/bugs", bug)
		return
	}
	t.Logf("expected failure, %s: %v", bug, broken)
}
