package volunteer

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
)

func TestSeatsAndStandbysAreShownApart(t *testing.T) {
	for standbys, want := range []string{"3 shelves", "3 shelves; it has 2 seats, and 1 standby for seats that it lost while away"} {
		if got := (Report{Shelves: 3, Account: &api.Account{Seats: 2, Standbys: standbys}}).holdings(); got != want {
			t.Errorf("got %q", got)
		}
	}
}
