package storm

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"
)

// healed returns the ledger of a storm in which a has left, and its slot has healed.
func healed() *ledger {
	l := newLedger(time.Minute)
	l.observe(at(0), on("f", "a b c"))
	l.depart("a", at(10))
	l.observe(at(30), on("f", "d b c"))
	return l
}

func wantPending(t *testing.T, e *ending, want string) {
	t.Helper()
	if err := e.pending(); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
		t.Fatalf("the storm waits for %v, want %q", err, want)
	}
}

func TestAStormEndsThoughFilesAreStoredDuringEveryRollCall(t *testing.T) {
	l, rollCalls := healed(), 0
	e := &ending{ledger: l, rollCall: func() error {
		rollCalls++
		l.expect(fmt.Sprint("new-", rollCalls))
		return nil
	}}
	wantPending(t, e, "no full report: new-1")
	wantPending(t, e, "no full report: new-1")
	l.observe(at(40), on("new-1", "b c d"))
	wantPending(t, e, "")
}

func TestASlotThatIsFoundLostCallsForAnotherRollCall(t *testing.T) {
	l, rollCalls := healed(), 0
	e := &ending{ledger: l, rollCall: func() error {
		if rollCalls++; rollCalls == 1 {
			l.expect("late")
		}
		return nil
	}}
	wantPending(t, e, "late")
	l.observe(at(40), on("late", "b a c"))
	wantPending(t, e, "1 of late is held on a, which has left")
	l.observe(at(50), on("late", "b e? c"))
	wantPending(t, e, "1 of late is on e, but suspect")
	l.observe(at(60), on("late", "b e c"))
	if wantPending(t, e, ""); rollCalls != 2 {
		t.Errorf("%d roll calls", rollCalls)
	}
}

func TestAStormWaitsForWhatARollCallFinds(t *testing.T) {
	l := healed()
	e := &ending{ledger: l, rollCall: func() error { return errors.New("no quorum") }}
	wantPending(t, e, "a roll call of all files: no quorum")
	e.rollCall = func() error {
		l.observe(at(40), on("f", "d a c"))
		return nil
	}
	wantPending(t, e, "1 lost slots: 1 of f")
}
