package volunteer

import (
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/host"
)

func TestSeatsAndStandbysAreShownApart(t *testing.T) {
	for standbys, want := range []string{"3 shelves", "3 shelves; it has 2 seats, and 1 standby for seats that it once had"} {
		if got := (Report{Shelves: 3, Account: &api.Account{Seats: 2, Standbys: standbys}}).holdings(); got != want {
			t.Errorf("got %q", got)
		}
	}
}

// A host notes a seat that it gave back under one of these causes, by its own recent past.
func TestAHostThatGaveSeatsBackIsToldSo(t *testing.T) {
	for _, cause := range []host.Cause{host.OtherCause, host.Absence, host.Misconduct} {
		r := Report{Running: &host.Status{Moved: []host.Moved{{Cause: cause, Shelves: 2, Last: time.Now()}}}}
		if got := r.Describe(time.Now()); !strings.Contains(got, "an emptier host took them back") {
			t.Errorf("for the cause %q it says:\n%s", cause, got)
		}
	}
}
