package promises

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/drill/verdict"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

// on reports a file on these hosts. A host followed by ? is in doubt.
func on(t record.Time, cid, hosts string) record.Seats {
	s := record.Seats{Span: record.Span{To: t}, CID: cid, K: 2, Hosts: strings.Fields(strings.ReplaceAll(hosts, "?", ""))}
	if i := slices.IndexFunc(strings.Fields(hosts), func(host string) bool { return strings.HasSuffix(host, "?") }); i >= 0 {
		s.Doubted = []int{i}
	}
	s.Proved = make([]record.Time, len(s.Hosts))
	return s
}

// healed returns the losses of a storm in which a has left, and its slot has healed.
func healed() *verdict.Losses {
	l := verdict.NewLosses(time.Minute)
	l.Observe(on(0, "f", "a b c"))
	l.Depart("a", 10)
	l.Observe(on(30, "f", "d b c"))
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
	e := &ending{losses: l, rollCall: func() error {
		rollCalls++
		l.Expect(fmt.Sprint("new-", rollCalls))
		return nil
	}}
	wantPending(t, e, "no full report: new-1")
	wantPending(t, e, "no full report: new-1")
	l.Observe(on(40, "new-1", "b c d"))
	wantPending(t, e, "")
}

func TestASlotThatIsFoundLostCallsForAnotherRollCall(t *testing.T) {
	l, rollCalls := healed(), 0
	e := &ending{losses: l, rollCall: func() error {
		if rollCalls++; rollCalls == 1 {
			l.Expect("late")
		}
		return nil
	}}
	wantPending(t, e, "late")
	l.Observe(on(40, "late", "b a c"))
	wantPending(t, e, "1 of late is on a, which has left")
	l.Observe(on(50, "late", "b e? c"))
	wantPending(t, e, "1 of late is on e, but in doubt")
	l.Observe(on(60, "late", "b e c"))
	if wantPending(t, e, ""); rollCalls != 2 {
		t.Errorf("%d roll calls", rollCalls)
	}
}

func TestAStormWaitsForWhatARollCallFinds(t *testing.T) {
	l := healed()
	e := &ending{losses: l, rollCall: func() error { return errors.New("no quorum") }}
	wantPending(t, e, "a roll call of all files: no quorum")
	e.rollCall = func() error {
		l.Observe(on(40, "f", "d a c"))
		return nil
	}
	wantPending(t, e, "1 lost slots: 1 of f")
}

func TestTrueWeightScalesUpToTheTarget(t *testing.T) {
	p := TrueWeightStorm()
	p.Link, p.Deadline = 100*unit.Mbit, 30*time.Minute
	if perHost := p.slotBytes() / float64(p.Hosts); math.Abs(perHost/150e9-1) > 0.01 {
		t.Errorf("a host holds %.0f bytes, not 150 GB", perHost)
	}
	if err := errors.Join(p.validate(), QuickStorm().validate()); err != nil {
		t.Error(err)
	}
}
