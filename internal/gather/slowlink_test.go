package gather

import (
	"sync"
	"testing"
)

func TestReadsThatShareASlowLinkOfOursDoNotGiveUpOnTheirHosts(t *testing.T) {
	simulate(t, []int{512 * kib}, func(t *testing.T, s *swarm) {
		s.down.rate = mbit / 4
		for i, h := range s.hosts {
			h.dead = i%3 != 0
		}
		var readers sync.WaitGroup
		for range 64 {
			readers.Go(func() { s.fetch(0) })
		}
		readers.Wait()
	})
}
