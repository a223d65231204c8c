package verdict

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

// These tests are of false alarms. Each also tells the nearest stories in which the product does wrong.

// blame returns an error if the judge says that a story breaks a promise.
func (s *story) blame(t *testing.T, promise string) error {
	t.Helper()
	v, err := Judge(&s.Record, 0)
	if err != nil {
		t.Fatal(err)
	} else if slices.Contains(v.Broken(), promise) {
		return fmt.Errorf("the judge says that %s is broken", promise)
	}
	return nil
}

func (s *story) wantNoBlame(t *testing.T, promise string) {
	t.Helper()
	if err := s.blame(t, promise); err != nil {
		t.Fatal(err)
	}
}

// B3980. The slot has to be freed by 80 s.
func TestAHostThatWasDownForLongMayKeepAVanishedClientsSlot(t *testing.T) {
	downFor := func(stop, start float64) *story {
		s := newStory().abandon(1, "a", "", "")
		s.fault("a", stop, start, down)
		return s.restart("a", start)
	}
	downFor(21, 30).wantNoBlame(t, "space-back")
	downFor(21, 100).wantNoBlame(t, "space-back")
	downFor(81, 100).wantBlame(t, "space-back")
	ranMeanwhile := downFor(90, 100)
	ranMeanwhile.fault("a", 21, 25, down) // A pause, which makes it forget nothing.
	ranMeanwhile.wantBlame(t, "space-back")
}

// B3981. Host b has lost slot 1, and no challenge has found that yet. The silent host e has that slot too.
func TestASilentHostWithAStrayIsNotTheHolderOfASeat(t *testing.T) {
	dropAfterLoss := func(holder string) *story {
		s := newStory()
		s.gain("e", 1, 13)
		s.seats(15, "a", holder, "c")
		s.spoil("b", 24, record.Erased)
		s.fault("e", 26, 31, down)
		s.handOver().gain("x", 1, 34)
		return s
	}
	dropAfterLoss("b").wantNoBlame(t, "kept")
	dropAfterLoss("e").wantBlame(t, "kept")
}

// B3983. Ordinary stores are refused throughout, but for one. Group g is open already.
func TestAStoreIntoAnOpenGroupShowsNoRoomForAnother(t *testing.T) {
	refused := func(group string) *story {
		s := newStory()
		s.Stores = append(s.Stores, record.Store{Span: span(15, 25), CID: "lost", Manner: record.Insisting, Outcome: failed(record.Busy)})
		for second := 16.0; second <= 25; second++ {
			s.store(fmt.Sprint("refused at ", second), "", second, failed(record.Busy))
		}
		s.place("new", group, 20, "a", "b", "c")
		s.store("new", "", 20, ok)
		return s
	}
	refused("g").wantNoBlame(t, "not-blocked")
	refused("new").wantBlame(t, "not-blocked")
}

// B4011. A sweep of the new host finds the slot. Status counts no loss at 48 s.
func TestASlotThatASlowSweepFoundMayHaveComeBeforeAReport(t *testing.T) {
	swept := func(began, ended float64) *story {
		s := newStory().dies(ended)
		s.Sweeps[len(s.Sweeps)-1].From = at(began)
		s.status(48)
		return s
	}
	swept(27, 49).wantNoBlame(t, "counted")
	swept(48.5, 49).wantBlame(t, "counted")
	swept(27, 51).wantBlame(t, "repaired")
}

// B3040. Nodes go back at 25 s, and the name then has a version 1 again.
func TestANameMayBeginAgainOnceEveryNodeHasForgottenIt(t *testing.T) {
	everyNode := []string{"k", "a", "b", "c", "d", "e", "x", "y", "z"}
	rolledBack := func(to float64, nodes []string) *story {
		s := newStory()
		s.Faults = append(s.Faults, record.Fault{Span: span(25, 26), BackTo: at(to), Nodes: nodes, Effects: []record.Effect{record.Forgets}})
		s.writeName(20, 1, "key", "old")
		s.readName(22, 1, map[string]string{"key": "old"})
		s.writeName(30, 1, "key", "value")
		s.readName(35, 1, withKey)
		return s
	}
	rolledBack(15, everyNode).wantNoBlame(t, "names")
	rolledBack(22, everyNode).wantBlame(t, "names")
	rolledBack(15, everyNode[1:]).wantBlame(t, "names")
	rolledBack(15, everyNode[:8]).wantBlame(t, "names")
	slotLeft := rolledBack(15, everyNode)
	slotLeft.place("version", "g", 20.6, "a")
	slotLeft.wantBlame(t, "names")
	ackedAfter := rolledBack(15, everyNode)
	ackedAfter.writeName(24, 1, "retried", "value")
	ackedAfter.NameWrites[len(ackedAfter.NameWrites)-1].Span = span(24, 29)
	ackedAfter.wantBlame(t, "names")
	laterLoss := rolledBack(15, everyNode)
	laterLoss.readName(40, 1, nil)
	laterLoss.wantBlame(t, "names")
}
