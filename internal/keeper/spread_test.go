package keeper_test

import (
	"fmt"
	"slices"
	"strings"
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

func TestStatusSaysThatOneMachineHasEverySlot(t *testing.T) {
	s := newSwarm(t)
	s.await("a warning", func() bool {
		status, _ := s.client.Status(t.Context())
		return slices.ContainsFunc(status.Warnings, func(w string) bool { return strings.Contains(w, "4 slots on one machine") })
	})
}
