package latency

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/identity"
)

func TestAFewNearPeersDoNotMakeMostNear(t *testing.T) {
	for far, want := range map[int]bool{0: true, 1: true, 3: false, 15: false} {
		var peers Tracker
		for i := range 20 {
			took := time.Millisecond
			if i < far {
				took = 60 * time.Millisecond
			}
			peers.NoteConnect(identity.ID{byte(i)}, took)
		}
		if got := peers.MostAreWithin(5 * time.Millisecond); got != want {
			t.Errorf("with %d of 20 far: %v", far, got)
		}
	}
}
