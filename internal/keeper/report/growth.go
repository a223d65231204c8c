package report

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/slot"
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

// warnOfIndex speaks while there is still time for operators to change their ways. A small store each minute from 3,000 of them fills the other half in three months.
func warnOfIndex(files int64, r *api.SwarmReport) {
	if r.Storing && r.LimitedBy == api.LimitIndex && 2*files > forecast.MaxFiles {
		r.Warnings = append(r.Warnings, fmt.Sprintf("the keepers' index is %d%% full, and will stop all stores before the hosts do; tell operators that %s",
			100*files/forecast.MaxFiles, forecast.PackAdvice))
	}
}

// reportGrowth says how much more the swarm would take, and when stores will be refused, for want of room or because
// a storm would no longer heal in time.
func (s *Service) reportGrowth(v *view.View, r *api.SwarmReport) {
	headroom := v.Headroom(s.CurrentSettings())
	r.BytesUsed, r.BytesFree = v.Holdings.Bytes, headroom.Free
	r.BytesOffered = r.BytesUsed + r.Trashed*v.Room.Shelf + v.Room.Withheld + r.BytesFree
	if r.Full {
		r.FullIn, r.LimitedBy = new(0.0), cmp.Or(headroom.Limit(v.Holdings.With(s.CodeForNewFiles(), slot.Align).Stored), api.LimitRoom)
		return
	} else if r.Storing {
		r.BytesAdmissible, r.LimitedBy = headroom.Admissible()
	}
	s.growth.mu.Lock()
	defer s.growth.mu.Unlock()
	if left, fills := s.growth.Lasts(func(stored forecast.Stored) bool { return headroom.Limit(stored) == "" }); fills {
		r.FullIn = new(left.Seconds())
	}
}
