package cpu

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAMeterIsShortOnlyWhileWaitsLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m Meter
		if m.note(time.Minute); m.Short() {
			t.Error("one pause of the process counts as a shortage")
		}
		for range samples {
			m.note(2 * shortAt)
		}
		if !m.Short() {
			t.Error("long waits do not count")
		}
		for asked := 0; m.Short(); asked++ { // On fake time no timer is late.
			if time.Sleep(2 * sampleAfter); asked > samples {
				t.Fatal("its own samples do not end the shortage")
			}
		}
		time.Sleep(2 * sampleAfter)
		for range samples {
			m.note(2 * shortAt)
		}
		if time.Sleep(2 * sampleLife); m.Short() {
			t.Error("old samples count")
		}
	})
}
