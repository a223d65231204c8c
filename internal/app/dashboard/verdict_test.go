package dashboard

import (
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
)

// B645: a keeper that is cut off counts no slot as held.
func TestAFileThatHasJustBeenReadIsNotCalledUnreadable(t *testing.T) {
	for state, want := range map[string]string{api.FileRepairing: "can be read", api.FileUnavailable: "cannot be read"} {
		if got := judgeFile(api.FileReport{K: 2, N: 4, State: state}); !strings.Contains(got.Headline, want) || got.Tone != danger {
			t.Errorf("a file that is %s, with no slot held: %v", state, got)
		}
	}
}
