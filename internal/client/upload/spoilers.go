package upload

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// A host that fails the client's challenge spoils a try, and the other hosts keep the slots that they have
// proved. So a host that has done that is challenged before the others, and not again under that ticket.
// If it fails again, the try leaves no copy.

// maxSpoilers bounds the hosts that are remembered. Once there are more, the oldest is forgotten.
const maxSpoilers = 1024

// spoilers is when each host last failed a challenge for slots that this client had just sent.
type spoilers struct {
	mu     sync.Mutex
	failed map[identity.ID]time.Time
}

func (s *spoilers) note(host identity.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failed == nil {
		s.failed = map[identity.ID]time.Time{}
	}
	if s.failed[host] = time.Now(); len(s.failed) > maxSpoilers {
		oldest := host
		for other, at := range s.failed {
			if !at.After(s.failed[oldest]) {
				oldest = other
			}
		}
		delete(s.failed, oldest)
	}
}

func (s *spoilers) within(host identity.ID, d time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	at, ok := s.failed[host]
	return ok && time.Since(at) < d
}

// splitBySuspicion returns the challenges of a copy's hosts that have lately spoiled a try, and those of the others.
func (d *delivery) splitBySuspicion(sent api.Copy) (suspects, others map[int]api.Confirmation) {
	suspects, others = map[int]api.Confirmation{}, challengesOf(sent, true)
	maps.DeleteFunc(others, func(i int, q api.Confirmation) bool {
		suspect := d.uploader.spoilers.within(sent.Hosts[i].ID, time.Duration(d.core.Trust().Set().Deadline))
		if suspect {
			suspects[i] = q
		}
		return suspect
	})
	return suspects, others
}

// confirmSuspects challenges fewer than k hosts at a time, and stops at a failure. Otherwise k could pass beside one that fails, and keep a copy.
func (d *delivery) confirmSuspects(ctx context.Context, sent api.Copy, suspects map[int]api.Confirmation) map[int]error {
	for indexes := range slices.Chunk(slices.Sorted(maps.Keys(suspects)), max(1, d.files[0].entry.Code.K-1)) {
		asked := map[int]api.Confirmation{}
		for _, i := range indexes {
			asked[i] = suspects[i]
		}
		if failed := d.confirmSent(ctx, sent, asked); len(failed) > 0 {
			return failed
		}
	}
	return nil
}

// confirmSent puts some challenges to the hosts that have just been sent their slots, and remembers those that fail.
func (d *delivery) confirmSent(ctx context.Context, sent api.Copy, asked map[int]api.Confirmation) map[int]error {
	failed := map[int]error{}
	if d.confirmRound(ctx, sent, true, asked, failed); ctx.Err() == nil {
		for _, i := range d.hostsAtFault(failed) {
			d.uploader.spoilers.note(sent.Hosts[i].ID)
		}
	}
	return failed
}
