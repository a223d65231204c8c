package verdict

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

// In each test an excuse must cover the first story, and not the second.

func (s *story) wantBlame(t *testing.T, promise string) {
	t.Helper()
	if s.blame(t, promise) == nil {
		t.Errorf("the judge says that %s is kept", promise)
	}
}

func TestAWarningOfUntimedLossesCoversOnlyAsManyShelvesAsItCounts(t *testing.T) {
	warnedOf := func(shelves int) *story {
		s := newStory().dies(110)
		s.place("other", "g2", 12, "a", "y", "z")
		s.store("other", "", 12, ok)
		s.place("other", "g2", 110, "e")
		s.fault("k", 21, 22, down)
		s.warnOfUntimed(100).Untimed = shelves
		return s
	}
	warnedOf(2).wantNoBlame(t, "warned")
	warnedOf(1).wantBlame(t, "warned")
}

// A seventh of the term is 4.3 s.
func TestAnExpiredShelfMustHaveItsStayInTheTrash(t *testing.T) {
	emptiedAt := func(second float64) *story {
		s := newStory().expireAll(40)
		s.Sweeps = append(s.Sweeps, record.Sweep{Span: span(second, second), Host: "a", Emptied: []record.Slot{{Root: "file", Group: "g"}}})
		s.withTerm()
		return s
	}
	emptiedAt(45).wantNoBlame(t, "trash")
	emptiedAt(43).wantBlame(t, "trash")
}

func TestAKeepersFaultPutsOffTheEndOfATermOnlyForAsLongAsItLasts(t *testing.T) {
	keeperDownUntil := func(second float64) *story {
		s := newStory()
		s.fault("k", 20, second, down)
		s.withTerm()
		return s
	}
	keeperDownUntil(60).wantNoBlame(t, "expired")
	keeperDownUntil(22).wantBlame(t, "expired")
}
