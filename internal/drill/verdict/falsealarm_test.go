package verdict

import (
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/drill/record"
)

// B1665. This is [story.dropAfterErasure], but e has had the slot for under a grace. Only a report shows who has the seat.
func TestADeadHostIsNotTheHolderOfASeatThatHasJustMoved(t *testing.T) {
	for _, c := range []struct{ holder, statOf string }{{"e", "file"}, {"b", "file"}, {"e", "neighbour"}, {"b", "neighbour"}, {"e", "late"}} {
		s, holder, broken := newStory(), c.holder, c.holder == "b" || c.statOf == "late" // which is in another group
		s.place("neighbour", "g", 12, "a", "b", "c")
		s.store("neighbour", "", 12, ok)
		s.fault("b", 45, forGood, down)
		s.gain("e", 1, 57)
		s.seats(58, "a", holder, "c").CID = c.statOf
		slot := record.Slot{Root: "file", Group: "g", Index: 1}
		s.eraseAt("e", 60, slot)
		s.Sweeps = append(s.Sweeps, record.Sweep{Span: span(59.9, 60), Host: "e", Lost: []record.Slot{slot}})
		s.gain("d", 0, 62)
		s.lose("a", 0, 70)
		s.gain("x", 1, 74)
		v, err := Judge(&s.Record, 0)
		if err != nil {
			t.Fatal(err)
		} else if slices.Contains(v.Broken(), "kept") != broken {
			t.Errorf("with %s in the seat by a stat of %s, these are broken: %v", holder, c.statOf, v.Broken())
		}
	}
}

// B2461. The slot is lost for 8 s with a, and later for 22 s with d. No report falls between the two.
func TestTwoLossesOfASlotAreNotTakenForOne(t *testing.T) {
	lostTwice := func() *story {
		s := newStory()
		s.fault("a", 20, forGood, down)
		s.seats(26, "a", "b", "c")
		s.gain("d", 0, 28)
		s.fault("d", 40, forGood, down)
		s.seats(60, "d", "b", "c")
		s.gain("e", 0, 62)
		return s
	}
	lostTwice().swap("d", 29).wantNoBlame(t, "repaired")
	lostTwice().wantBlame(t, "repaired")
	lostTwice().swap("d", 45).wantBlame(t, "repaired") // It was dead by then.
	lostTwice().swap("x", 29).wantBlame(t, "repaired") // That host never had the slot.
	seatedLate := newStory()
	seatedLate.fault("a", 20, forGood, down)
	seatedLate.seats(26, "a", "b", "c")
	seatedLate.gain("d", 0, 28)
	seatedLate.fault("d", 58, forGood, down)
	seatedLate.seats(60, "d", "b", "c")
	seatedLate.gain("e", 0, 62)
	seatedLate.swap("d", 57).wantBlame(t, "repaired")
	late := lostTwice().swap("d", 29)
	late.seats(71, "d", "b", "c")
	late.wantBlame(t, "repaired")
}

// The slot is sound on d until 72 s, and on e from 90 s. In between no host but a, which is mostly down, could have had the seat.
func TestASeatThatGoesBackAsALastResortIsLostAnew(t *testing.T) {
	knownbug.Shows(t, "B2461", newStory().returnsForSuccessor("e", "x", "y", "z").blame(t, "repaired"))
}

// B2592: in each story d has the only copy of an acknowledged slot after a rollback, and destroys it.
func TestARollbackDoesNotExcuseTheDropOfANeededSlot(t *testing.T) {
	for name, tell := range map[string]func(*story){
		"another file of the group shows that d has the seat": func(s *story) {
			s.place("other", "g", 12, "a", "b", "c")
			s.store("other", "", 12, ok)
			s.freesUploadAfterErasure().loseCatalog(25).seats(28, "d", "b", "c").CID = "other"
		},
		"d no longer lies, and its slot is one of the last k": func(s *story) {
			s.fault("d", 1, 9, dishonest)
			s.freesReplacedUpload().spoil("a", 25, record.Forgets)
			s.loseCatalog(25).fault("b", 26, forGood, down)
		},
	} {
		s := newStory()
		tell(s)
		v, err := Judge(&s.Record, 0)
		if err != nil {
			t.Fatal(err)
		} else if !slices.Contains(v.Broken(), "kept") {
			t.Error("the drop passes though " + name)
		}
	}
}

// B2463. The catalog is lost at 25 s, and d frees its upload at 30 s.
func TestAReplacedLiarsUploadMayGoAfterARollback(t *testing.T) {
	reported := func(holders map[float64]string) *story {
		s := newStory()
		s.freesUploadAfterErasure().loseCatalog(25)
		for second, holder := range holders {
			s.seats(second, holder, "b", "c")
		}
		return s
	}
	reported(map[float64]string{28: ""}).wantNoBlame(t, "kept")
	reported(map[float64]string{28: "a"}).wantNoBlame(t, "trash")
	reported(nil).wantBlame(t, "kept")
	reported(map[float64]string{22: "a"}).wantBlame(t, "kept")
	reported(map[float64]string{28: "", 31: "d"}).wantBlame(t, "kept")
	lastOfK := reported(map[float64]string{28: ""})
	lastOfK.fault("b", 26, forGood, down)
	lastOfK.wantBlame(t, "kept")

	destroyed := reported(nil)
	destroyed.spoil("b", 25, record.Forgets)
	destroyed.wantBlame(t, "kept")
	destroyed.spoil("c", 25, record.Forgets)
	destroyed.wantNoBlame(t, "kept")
}
