package scatter

import (
	"testing"
	"time"
)

func TestASlowOpeningMakesForFewFirstStripes(t *testing.T) {
	for waited, want := range map[time.Duration]int{-time.Millisecond: firstUploads, 50 * time.Millisecond: firstUploads, 600 * time.Millisecond: 3, time.Minute: fewestUploads} {
		u := newUplink(nil)
		u.noteOpening(100<<10, waited)
		granted := 0
		for u.ask().isGranted() {
			granted++
		}
		if granted != want {
			t.Errorf("after a wait of %v it begins %d stripes, want %d", waited, granted, want)
		}
	}
}
