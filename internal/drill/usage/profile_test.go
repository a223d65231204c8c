package usage

import (
	"math"
	"runtime/metrics"
	"testing"
)

func TestQuantilesLeaveOutEarlierCounts(t *testing.T) {
	h := &metrics.Float64Histogram{Buckets: []float64{math.Inf(-1), 1, 2, 3, math.Inf(1)}, Counts: []uint64{1000, 60, 38, 2}}
	before := []uint64{1000, 0, 0, 0}
	if all, typical, slow := quantileSince(h, nil, 0.5), quantileSince(h, before, 0.5), quantileSince(h, before, 0.99); all != 0 || typical != 1 || slow != 3 {
		t.Errorf("the median of all is %v; of the later ones it is %v, and their p99 %v", all, typical, slow)
	}
}
