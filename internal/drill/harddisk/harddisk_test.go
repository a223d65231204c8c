package harddisk

import (
	"testing"
	"time"
)

func TestOnlyAShortGapAheadSavesTheSeek(t *testing.T) {
	d := Disk{Seeks: 100, Rate: 100e6}
	for gap, want := range map[int64]time.Duration{0: 0, 500e3: 5 * time.Millisecond, 2e6: 10 * time.Millisecond, -1: 10 * time.Millisecond} {
		if got, seek := d.Reach(gap); got != want || seek != (want == 10*time.Millisecond) {
			t.Errorf("a gap of %d takes %v (a seek: %v), want %v", gap, got, seek, want)
		}
	}
}
