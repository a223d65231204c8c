package planner

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/keeper/seats/seatstest"
)

func TestFloorOfARegionsLoss(t *testing.T) {
	const lost, links = 2000 * 150e9, 38000 * 100e6 / 8
	for minutes, code := range map[time.Duration]erasure.Code{84: seatstest.Code, 20: {K: 8, N: 24, D: 15}} {
		if got := Floor(code, lost, links).Round(time.Minute); got != minutes*time.Minute {
			t.Errorf("d=%d: %v", code.D, got)
		}
	}
}
