package keeper

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/settings"
)

func TestATrickleOfStoresKeepsAGroupOpenForADayAtMost(t *testing.T) {
	const d = settings.DefaultDeadline
	g := openGroup{opened: time.Now(), tickets: 1}
	for age, want := range map[time.Duration]bool{d.Day(): false, d.Day() + time.Second: true} {
		if g.lastUsed = g.opened.Add(age); g.spent(g.lastUsed, d) != want {
			t.Errorf("after %v, spent is %v", age, !want)
		}
	}
}
