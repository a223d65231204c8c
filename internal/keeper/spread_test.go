package keeper_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/settings"
)

func TestAGroupIsSpreadOutOnceTheSwarmHasMoreRegions(t *testing.T) {
	s := newSwarmWith(t, settings.Deadline(3*time.Second)) // a quarter of its day is 36 s
	f := s.put(3 << 20)
	first := s.awaitWhole(f)
	for i, h := range s.hosts {
		if !slices.Contains(first, h) {
			h.stop()
			h.region = fmt.Sprint("region-", i)
			s.start(h)
		}
	}
	s.await("a region for each slot", func() bool {
		regions := map[string]bool{}
		for _, h := range s.awaitWhole(f) {
			regions[h.region] = true
		}
		return len(regions) == s.code.N
	})
	s.awaitFile(f)
}
