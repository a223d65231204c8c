package gather

import (
	"sync"
	"testing"
	"time"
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

// In a storm on slow links, a reply of 150 KB is due in 15 s.
func TestAHelperIsCutOffOnlyByASilenceThatItsTurnsDoNotExplain(t *testing.T) {
	const due = 15
	for _, c := range []struct {
		name         string
		pause, quiet time.Duration
		want         bool
	}{
		{"it has died", time.Second, 6 * time.Second, true},
		{"it sends in long bursts", 4 * time.Second, 6 * time.Second, false},
		{"a reader has had its link", time.Second / 4, 4 * time.Second, false},
		{"it has yet to begin", 0, 6 * time.Second, false},
	} {
		p := progress{size: 150e3, got: 40e3, age: 10 * time.Second, quiet: c.quiet, pause: c.pause}
		if late := p.projected(linkEstimate{}) > lateBy*due; late || p.cutOff(longSilence, due) != c.want {
			t.Errorf("%s: cut off: %v; late by its pace: %v", c.name, !c.want, late)
		}
	}
}
