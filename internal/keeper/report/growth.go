package report

import (
	"math"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/forecast"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// growth is how fast the swarm has filled in the last day, or since this keeper's catalog was complete.
type growth struct {
	mu sync.Mutex
	forecast.Growth
}

// Tick notes what the swarm holds. Files that a recovery finds are no growth.
func (s *Service) Tick(v *view.View) {
	s.growth.mu.Lock()
	defer s.growth.mu.Unlock()
	if v.Phase == view.Complete {
		s.growth.Note(time.Now(), v.Holdings.Stored, s.Deadline.Day())
	} else {
		s.growth.Growth = forecast.Growth{}
	}
}

// reportGrowth says when stores will be refused, for want of room or because a storm would no longer heal in time.
func (s *Service) reportGrowth(v *view.View, r *api.SwarmReport) {
	if r.Full {
		r.FullIn = new(0.0)
		return
	}
	network, free := s.CurrentSettings(), freeWithNoSpare(v)
	fits := func(stored forecast.Stored) bool {
		then, added := v.Holdings, stored.Bytes-v.Holdings.Bytes
		then.Stored = stored
		return forecast.Admits(network, then) && v.Room.Admits(added) && added < free
	}
	s.growth.mu.Lock()
	defer s.growth.mu.Unlock()
	if left, fills := s.growth.Lasts(fits); fills {
		r.FullIn = new(left.Seconds())
	}
}

// freeWithNoSpare returns the room of a swarm that has no host to spare, and so keeps none for repairs.
// Every host takes a slot of each file there, so it is full when its fullest host is. Any other swarm has no such limit.
func freeWithNoSpare(v *view.View) int64 {
	least, hosts := int64(math.MaxInt64), int64(0)
	for h := range v.All() {
		if v.Room.Reserve == 0 && h.Record.Standing == api.Good && !h.StatusAt.IsZero() {
			least, hosts = min(least, h.Status.Free), hosts+1
		}
	}
	if hosts == 0 || least > math.MaxInt64/hosts {
		return math.MaxInt64
	}
	return least * hosts
}
