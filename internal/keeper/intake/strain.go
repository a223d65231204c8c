package intake

import (
	"math"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/members"
	"github.com/ferrowood/holdfast/internal/system/delay"
)

// Tickets are paced by the hosts' links, but a flood may run out of processor first, on the hosts or on the way to them.
// Pings show that, wherever it is. journal/a-flood-of-stores.md has the measurements.

const (
	// strainedBy is how much longer than at its best a ping takes once readers begin to suffer.
	strainedBy = 50 * time.Millisecond
	// strainPings is about how many of the latest pings count.
	strainPings = 8
	// floodOffers is how many offers must wait before strain is put down to stores.
	floodOffers = 16
	// In a flood on strained hosts, the pause between tickets begins at minPause and doubles each second, up to maxPause.
	// Otherwise it halves in each pauseHalfLife.
	minPause, maxPause = 250 * time.Millisecond, 8 * time.Second
	pauseHalfLife      = 5 * time.Second
)

// strain tells whether most of this keeper's hosts answer later than they can. It is safe for concurrent use.
type strain struct {
	mu    sync.Mutex
	least map[group.HostNum]delay.Least
	share float64 // of the latest pings that were late
}

func (s *strain) note(host group.HostNum, trip time.Duration) (strained bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.least == nil {
		s.least = map[group.HostNum]delay.Least{}
	}
	least := s.least[host]
	if s.share -= s.share / strainPings; least.Excess(trip) > strainedBy {
		s.share += 1.0 / strainPings
	}
	s.least[host] = least
	return s.share > 0.5
}

// OnHeartbeat notes how long a ping took. Guests do not count, since anyone could bring enough to slow stores.
func (s *Service) OnHeartbeat(beat members.Heartbeat) {
	if num := beat.Host.Record.Num; !s.View().Host(num).Guest {
		s.table.sending.noteStrain(s.strain.note(num, time.Since(beat.Sent)))
	}
}

// noteStrain lengthens or shortens the pause between tickets.
func (q *sendQueue) noteStrain(strained bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	passed := time.Since(q.pauseAt)
	if q.pauseAt = time.Now(); strained && len(q.waiting) >= floodOffers {
		q.pause = min(scaled(max(q.pause, minPause), min(passed, maxPause).Seconds()), maxPause)
	} else {
		q.pause = scaled(q.pause, -passed.Seconds()/pauseHalfLife.Seconds())
	}
}

func scaled(d time.Duration, doublings float64) time.Duration {
	return time.Duration(float64(d) * math.Exp2(doublings))
}
