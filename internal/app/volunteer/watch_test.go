package volunteer

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
)

// B642: any change in the report began the timeout again.
func TestKeepersThatComeAndGoAreNoProgress(t *testing.T) {
	var w Watch
	began := time.Now()
	for minute, step := range []struct {
		account *api.Account
		shelves int
		stalled time.Duration
	}{
		{nil, 2, 0},
		{&api.Account{Seats: 2, Complete: true}, 2, 0},
		{nil, 2, 1},
		{&api.Account{Seats: 2}, 2, 2},
		{&api.Account{Seats: 1}, 2, 0},
		{&api.Account{Seats: 2}, 2, 1},
		{&api.Account{Needed: 2}, 2, 0},
		{&api.Account{Needed: 1}, 2, 0},
		{&api.Account{Needed: 1}, 1, 0},
		{&api.Account{Needed: 1, Complete: true}, 1, 1},
	} {
		got := w.Stalled(began.Add(time.Duration(minute)*time.Minute), Report{Account: step.account, Shelves: step.shelves})
		if got != step.stalled*time.Minute {
			t.Errorf("in minute %d, no progress for %v", minute, got)
		}
	}
}
