package node

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/settings"
)

func TestAKeeperThatWasPausedWhilePlanningPlansAgainSoon(t *testing.T) {
	k := &Node{Deadline: settings.DefaultDeadline}
	if rest := k.ReuseTime(4 * time.Second); rest != 40*time.Second {
		t.Errorf("after a great storm's plan it rests for %v", rest)
	}
	if rest := k.ReuseTime(k.Deadline.Grace()); rest > k.Deadline.Move() {
		t.Errorf("after a pause of a grace it rests for %v", rest)
	}
}
