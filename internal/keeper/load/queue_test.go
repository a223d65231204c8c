package load

import (
	"testing"
	"time"
)

func TestRoomGrowsOnlyForALineAndShrinksUnderLoad(t *testing.T) {
	d := queue{room: usualPermits}
	after := func(busy bool, want int) {
		t.Helper()
		for range 100 {
			d.resize(pressure{busy: busy})
		}
		if d.room != want {
			t.Errorf("room for %d, want %d", d.room, want)
		}
	}
	after(false, usualPermits)
	d.add(0, Challenge{})
	after(false, maxPermits)
	after(true, usualPermits)
}

func TestOnlyALaterAnswerShowsThatAWaitIsTheHosts(t *testing.T) {
	var d queue
	slow := &Permit{began: 10 * time.Second}
	if d.noteAnswer(&Permit{began: 11 * time.Second}); d.overtaken(slow, 5*time.Second) {
		t.Error("overtaken by a challenge of its own age")
	}
	if d.noteAnswer(&Permit{began: 16 * time.Second}); !d.overtaken(slow, 5*time.Second) {
		t.Error("not overtaken by one that began a beat later")
	}
}
