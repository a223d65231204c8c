package verdict

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/drill/record"
)

// These tests are of false alarms. Each tells a story twice, and the product does no wrong in either.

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

func TestAHostThatWasDownForLongMayKeepAVanishedClientsSlot(t *testing.T) {
	downUntil := func(start float64) *story {
		s := newStory().abandon(1, "a", "", "")
		s.fault("a", 21, start, down)
		return s.restart("a", start)
	}
	downUntil(30).wantNoBlame(t, "space-back")
	knownbug.Shows(t, "B3980", downUntil(100).blame(t, "space-back"))
}

// The holder of slot 1 has lost it, and no challenge has found that yet. The silent host e never had the seat.
func TestASilentHostWithAStrayIsNotTheHolderOfASeat(t *testing.T) {
	dropAfterLoss := func(withStray bool) *story {
		s := newStory()
		if withStray {
			s.gain("e", 1, 13)
		}
		s.seats(15, "a", "b", "c")
		s.spoil("b", 24, record.Erased)
		s.fault("e", 26, 31, down)
		s.handOver().gain("x", 1, 34)
		return s
	}
	dropAfterLoss(false).wantNoBlame(t, "kept")
	knownbug.Shows(t, "B3981", dropAfterLoss(true).blame(t, "kept"))
}

// Ordinary stores are refused throughout, but for one that goes to a group that was open already.
func TestAStoreIntoAnOpenGroupShowsNoRoomForAnother(t *testing.T) {
	refused := func(oneGetsThrough bool) *story {
		s := newStory()
		s.Stores = append(s.Stores, record.Store{Span: span(15, 25), CID: "lost", Manner: record.Insisting, Outcome: failed(record.Busy)})
		for second := 16.0; second <= 25; second++ {
			s.store(fmt.Sprint("refused at ", second), "", second, failed(record.Busy))
		}
		if oneGetsThrough {
			s.place("new", "g", 20, "a", "b", "c")
			s.store("new", "", 20, ok)
		}
		return s
	}
	refused(false).wantNoBlame(t, "not-blocked")
	knownbug.Shows(t, "B3983", refused(true).blame(t, "not-blocked"))
}

// The slot is rebuilt at 28 s, just after a sweep of its new host has begun. Status counts no loss at 48 s.
func TestASlotThatASlowSweepFoundMayHaveComeBeforeAReport(t *testing.T) {
	sweptUntil := func(ended float64) *story {
		s := newStory().dies(ended)
		s.Sweeps[len(s.Sweeps)-1].From = at(27)
		s.status(48)
		return s
	}
	sweptUntil(29).wantNoBlame(t, "counted")
	knownbug.Shows(t, "B4011", sweptUntil(49).blame(t, "counted"))
}

// Every node goes back to before the name's first write, so none can know of it.
func TestANameMayBeginAgainOnceEveryNodeHasForgottenIt(t *testing.T) {
	rolledBack := func(writtenBefore bool) *story {
		s, nodes := newStory(), []string{"a", "b", "c", "d", "e", "x", "y", "z", "k"}
		s.Faults = append(s.Faults,
			record.Fault{Span: span(15, 15), Kind: "rollback", Nodes: nodes},
			record.Fault{Span: span(25, 26), Kind: "rollback", Nodes: nodes, Effects: []record.Effect{record.Forgets}})
		if writtenBefore {
			s.writeName(20, 1, "old", "value")
		}
		s.writeName(30, 1, "key", "value")
		s.readName(35, 1, withKey)
		return s
	}
	rolledBack(false).wantNoBlame(t, "names")
	knownbug.Shows(t, "B3040", rolledBack(true).blame(t, "names"))
}
