package group

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestASpotInALaterGroupComesLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for range 50 {
			older := Spot{Group: NewID(), Offset: 1 << 20}
			time.Sleep(time.Second)
			if newer := (Spot{Group: NewID()}); older.Compare(newer) >= 0 {
				t.Fatalf("%v does not come before %v", older, newer)
			}
		}
	})
}
