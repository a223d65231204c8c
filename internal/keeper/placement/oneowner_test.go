package placement

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
)

// The owner has as many hosts as all others together. Each has a subnet of its own, tells the
// truth, and is no longer new, so nothing that placement is given sets it apart.
func TestOneOwnerOnManySubnetsHoldsAtMostNMinusKSeatsOfAGroup(t *testing.T) {
	const honest, groups = 300, 1000
	code := erasure.Code{K: 8, N: 24}
	var hosts []Host
	for i := range 2 * honest {
		hosts = append(hosts, Host{Num: group.HostNum(1 + i), Machine: fmt.Sprint("subnet ", i), Weight: 1})
	}
	pool, limits, rng := NewPool(hosts), Tightest(code, hosts), rand.New(rand.NewPCG(1, 1))
	taken := 0
	for range groups {
		drawn, ok := pool.Fill(rng, limits, nil, code.N, nil)
		if !ok {
			t.Fatal("no group could be drawn")
		}
		owned := 0
		for _, h := range drawn {
			if h.Num > honest {
				owned++
			}
		}
		if owned > code.N-code.K {
			taken++
		}
	}
	var lost error
	if taken > 0 {
		lost = fmt.Errorf("%d of %d groups would be lost if the owner left", taken, groups)
	}
	knownbug.Shows(t, "B54", lost)
}
