package forecast

import (
	"math"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/erasure"
)

func TestAHostHelpsOnlyWithWhatItHolds(t *testing.T) {
	code, _ := erasure.NewCode(erasure.Regenerating, 8, 24)
	hosts := func(n int, up int64, shelves int, weight float64) []Helper {
		return slices.Repeat([]Helper{{Up: up, Shelves: shelves, Weight: weight}}, n)
	}
	for name, c := range map[string]struct {
		helpers []Helper
		want    float64
	}{
		"no host":                {nil, 0},
		"no shelf":               {hosts(100, 1000, 0, 1), 100_000},
		"all alike":              {hosts(100, 1000, 600, 1), 100_000},
		"a little uneven":        {slices.Concat(hosts(50, 1000, 500, 1), hosts(50, 1000, 700, 1)), 100_000},
		"slow, with a full load": {slices.Concat(hosts(95, 1000, 600, 1), hosts(5, 200, 600, 1)), 96_000},
		"empty, with no room":    {slices.Concat(hosts(100, 1000, 600, 1), hosts(100, 1000, 0, 0)), 100_000},
		"empty, and next to fill": {slices.Concat(hosts(100, 1000, 600, 0), hosts(100, 1000, 0, 1)),
			100_000 / (1 - 1.0/101*23/15)},
		"a tenth are very fast": {slices.Concat(hosts(90, 1000, 600, 1), hosts(10, 10_000, 600, 1)),
			90_000 / (1 - 0.1*23/15)},
		"too many slow ones to pass over": {slices.Concat(hosts(40, 100, 600, 1), hosts(60, 1000, 600, 1)),
			4000 / (1 - 0.6*23/15)},
	} {
		if got := Uploads(code, c.helpers); math.Abs(float64(got)-c.want) > 1 {
			t.Errorf("%s: %d bytes a second, want %.0f", name, got, c.want)
		}
	}
}

func TestOneHostCannotShutOutStoresThoughEveryRebuildAsksIt(t *testing.T) {
	code, _ := erasure.Code{Kind: erasure.Regenerating, K: 8, N: 24}.WithHelpers(23)
	helpers := slices.Repeat([]Helper{{Up: 1000, Shelves: 600}}, 100)
	if got := Uploads(code, helpers); got != 100_000 {
		t.Errorf("all alike: %d", got)
	}
	helpers[0].Up = 0
	if got, want := Uploads(code, helpers), 99_000*code.RepairCost()/8; got != int64(want) {
		t.Errorf("%d bytes a second, where whole blocks are worth %.0f", got, want)
	}
}

// B5452
func TestOneHostWithNoDiskToSpareCannotShutOutStoresIfTheCodeHasASpareHelper(t *testing.T) {
	code, _ := erasure.NewCode(erasure.ReedSolomon, 4, 6)
	helpers := slices.Repeat([]Helper{{Up: 1000, Shelves: 10}}, 6)
	helpers[0].Up = 0
	if got := served(code, helpers, usableSpares, func(h Helper) float64 { return float64(h.Up) }); got < 4000 {
		t.Errorf("five hosts of 1000 bytes a second serve %.0f", got)
	}
}
