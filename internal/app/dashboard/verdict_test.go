package dashboard

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/settings"
)

// B645: a keeper that is cut off counts no slot as held.
func TestAFileThatHasJustBeenReadIsNotCalledUnreadable(t *testing.T) {
	for state, want := range map[string]string{api.FileRepairing: "can be read", api.FileUnavailable: "cannot be read"} {
		if got := judgeFile(api.FileReport{K: 2, N: 4, State: state}); !strings.Contains(got.Headline, want) || got.Tone != danger {
			t.Errorf("a file that is %s, with no slot held: %v", state, got)
		}
	}
}

// B5031
func TestATemporaryCopyIsNotCalledSafe(t *testing.T) {
	term, _ := settings.ParseTerm("7d")
	for _, held := range []int{3, 4} {
		got := judgeFile(api.FileReport{K: 2, N: 4, Term: term, Ends: time.Date(2027, 1, 9, 0, 0, 0, 0, time.UTC), Slots: slices.Repeat([]api.SlotReport{{State: "held"}}, held)})
		if got.Tone == safe || !strings.Contains(got.Headline, "temporary") || !strings.Contains(got.Reason, "2027-01-09") {
			t.Errorf("with %d slots held: %v", held, got)
		}
	}
}
