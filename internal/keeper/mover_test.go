package keeper

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/settings"
)

func TestAKeeperThatWasPausedWhilePlanningPlansAgainSoon(t *testing.T) {
	k := &Keeper{deadline: settings.DefaultDeadline}
	if rest := k.restAfter(4 * time.Second); rest != 40*time.Second {
		t.Errorf("after a great storm's plan it rests for %v", rest)
	}
	if rest := k.restAfter(k.deadline.Grace()); rest > k.deadline.Move() {
		t.Errorf("after a pause of a grace it rests for %v", rest)
	}
}
