package verdict

import (
	"errors"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/drill/record"
)

// This is [story.dropAfterErasure], but e has had the slot for under a grace. A report shows that it has the seat.
func TestADeadHostIsNotTheHolderOfASeatThatHasJustMoved(t *testing.T) {
	s := newStory()
	s.fault("b", 45, forGood, down)
	s.gain("e", 1, 57)
	s.seats(58, "a", "e", "c")
	slot := record.Slot{Root: "file", Group: "g", Index: 1}
	s.eraseAt("e", 60, slot)
	s.Sweeps = append(s.Sweeps, record.Sweep{Span: span(59.9, 60), Host: "e", Lost: []record.Slot{slot}})
	s.gain("d", 0, 62)
	s.lose("a", 0, 70)
	s.gain("x", 1, 74)
	v, err := Judge(&s.Record, 0)
	if err != nil {
		t.Fatal(err)
	} else if slices.Contains(v.Broken(), "kept") {
		err = errors.New("the drop is blamed on the silence of a host that has no seat")
	}
	knownbug.Shows(t, "B1665", err)
}
