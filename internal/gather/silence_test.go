package gather

import (
	"sync"
	"testing"
	"time"
)

// simulateWarmReader has a reader that knows its link, and hosts that are 60 ms away.
func simulateWarmReader(t *testing.T, test func(*testing.T, *swarm)) {
	simulateUnder(t, laneShapes, []int{16 * kib}, func(t *testing.T, s *swarm) {
		s.delay = 60 * ms
		s.fetch(0)
		test(t, s)
	})
}

// B1303.
func TestAFetchPassesOverASilentHostBeforeTheOneThatFoundItHasEnded(t *testing.T) {
	simulateWarmReader(t, func(t *testing.T, s *swarm) {
		for _, h := range s.hosts[:warySpares+1] {
			h.silent = true
		}
		var first sync.WaitGroup
		defer first.Wait()
		first.Go(func() { s.fetch(0) })
		time.Sleep(3 * s.delay)
		if took := s.fetch(0); took > 2*s.delay {
			t.Errorf("the second took %v", took)
		}
	})
}

// B1303.
func TestOnlyOneFetchWaitsForHostsThatGoSilentWithinSeconds(t *testing.T) {
	simulateWarmReader(t, func(t *testing.T, s *swarm) {
		s.hosts[0].silent = true
		s.fetch(0)
		for i := 1; i < 5; i++ {
			s.hosts[i].silent, s.hosts[i].lag = i%2 == 0, 400*ms
			if took := s.fetch(0); took > 2*s.delay {
				t.Errorf("the fetch that met host %d took %v", i, took)
			}
			time.Sleep(time.Second)
		}
		time.Sleep(waryFor)
		s.recount()
		took := s.fetch(0)
		if s.settle(); took > 2*s.delay || len(s.requests) != s.code.K {
			t.Errorf("a later fetch took %v and %d requests", took, len(s.requests))
		}
	})
}
