package gather

import (
	"testing"
	"time"
)

func TestOurOwnPauseCountsAgainstNoHost(t *testing.T) {
	simulate(t, []int{mib}, func(t *testing.T, s *swarm) {
		s.hosts[0].silent = true
		r, err := s.newRun([16]byte{}, s.code, s.sources)
		must(t, err)
		now := time.Now()
		c := &race{run: r, query: blocks(s.code), over: make(chan struct{}), reviewed: now}
		c.rows = []*row{newRow(stripe{file: newFile(s.places[0])}, s.code.N)}
		host := &candidate{Source: s.hosts[0].Source, asked: make([]*request, 1)}
		c.ask(t.Context(), host, []int{0})
		defer c.finish(t.Context())

		woke := now.Add(time.Hour)
		for now = woke; !host.failed; now = now.Add(reviewEvery) {
			c.review(now)
		}
		if waited := now.Sub(woke); waited < silenceTimeout || waited > 2*silenceTimeout {
			t.Errorf("gave up on a silent host %v after waking", waited)
		}
	})
}
