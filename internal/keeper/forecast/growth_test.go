package forecast

import (
	"testing"
	"time"
)

func TestGrowthGoesByTheLastWindow(t *testing.T) {
	const day = 24 * time.Hour
	var g Growth
	now, held := time.Now(), int64(0)
	grow := func(perMinute int64, lasting time.Duration) {
		for range lasting / time.Minute {
			now, held = now.Add(time.Minute), held+perMinute
			g.Note(now, Stored{Bytes: held}, day)
		}
	}
	want := func(room int64, lasts time.Duration, fills bool) {
		t.Helper()
		if got, ok := g.Lasts(func(s Stored) bool { return s.Bytes < held+room }); ok != fills || ok && (got-lasts).Abs() > time.Minute {
			t.Errorf("room for %d bytes lasts %v, %v", room, got, ok)
		}
	}
	want(1000, 0, false)
	grow(1000, time.Hour)
	want(120_000, 2*time.Hour, true)
	want(0, 0, true)
	want(1<<50, 0, false)
	grow(10, day+time.Hour)
	want(120_000, 200*time.Hour, true)
	grow(0, day+time.Hour)
	want(120_000, 0, false)
}
