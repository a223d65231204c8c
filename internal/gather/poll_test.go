package gather

import (
	"slices"
	"testing"
	"time"
)

func TestARebuildPassesOverBusySlowAndAbsentHelpersFromTheStart(t *testing.T) {
	simulate(t, []int{3*mib + 256*kib}, func(t *testing.T, s *swarm) {
		for _, h := range s.hosts {
			h.saidUp, h.load = 100*mbit, 4
		}
		s.hosts[1].load, s.hosts[2].load = 30, 30
		s.hosts[3].saidUp, s.hosts[4].saidUp = 20*mbit, 20*mbit
		s.hosts[5].silent = true
		r := s.rebuild(0)
		for _, req := range s.requests {
			if req.Shelf.Index <= 5 {
				t.Errorf("asked host %d", req.Shelf.Index)
			}
		}
		if r.took > 100*time.Millisecond {
			t.Errorf("took %v: it waited for the absent one", r.took)
		}
	})
}

func TestABoastGainsNothing(t *testing.T) {
	simulate(t, []int{3*mib + 256*kib}, func(t *testing.T, s *swarm) {
		for _, h := range s.hosts {
			h.saidUp = 100 * mbit
		}
		s.hosts[7].saidUp = 1 << 40
		s.rebuild(0)
		if s.scores.hosts[s.hosts[7].Peer.ID].logUp <= s.scores.hosts[s.hosts[8].Peer.ID].logUp {
			t.Fatal("the boast was not heard")
		}
		// A cost also tells how the host's last answer fared on our link, which is
		// chance. That part fades, and what the hosts said of their links does not.
		if costs := s.scores.costs(s.sources()[1:], time.Now()); slices.Min(costs) < 0 || slices.Max(costs) >= costLacking {
			t.Errorf("costs %v", costs)
		}
		time.Sleep(100 * costHalfLife)
		if costs := s.scores.costs(s.sources()[1:], time.Now()); slices.Min(costs) < 0 || slices.Max(costs) > 1e-9 {
			t.Errorf("the links alone give costs %v", costs)
		}
	})
}

func TestAStragglerThatGaveNoWarningIsSwapped(t *testing.T) {
	simulate(t, slices.Repeat([]int{4 * mib}, 8), func(t *testing.T, s *swarm) {
		s.delay, s.down.rate = 30*time.Millisecond, 20*mbit
		calm := s.rebuild(0)

		s.forget()
		for _, h := range s.hosts[1+s.code.D:] {
			h.load = 3 // so that the straggler is among the first
		}
		s.hosts[2].up.rate = s.down.rate / 200
		r := s.rebuild(0)
		if r.took > calm.took*3/2 || r.ratio > calm.ratio*1.03 {
			t.Errorf("took %v and %.2f bytes a byte; without the straggler, %v and %.2f", r.took, r.ratio, calm.took, calm.ratio)
		}
	})
}
