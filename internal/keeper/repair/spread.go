package repair

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

var spreadTask = &task.Kind{Name: "look for misplaced shelves", Limit: 1}

// maxSpreading is how many groups a keeper spreads out at a time.
const maxSpreading = 64

// spreader holds the groups to spread out: those that were placed under looser limits than the swarm now
// allows.
type spreader struct {
	next   time.Duration // the time of the next scan; only Tick uses it
	groups atomic.Pointer[[]group.ID]
}

// findMisplaced scans this keeper's groups from time to time, outside storms. It waits until the swarm's
// shape has held for a while, since machines that have only just joined may soon leave.
func (s *Service) findMisplaced(v *view.View) {
	now := s.SteadyTime()
	if now < s.spreader.next {
		return
	}
	s.spreader.next = now + s.Deadline.Move()
	if v.Phase == view.Scanning || s.load.InStorm() || now-v.Shaped < s.Deadline.SpreadAfter() {
		s.spreader.groups.Store(nil)
		return
	}
	s.Tasks.Start(spreadTask, nil, func(context.Context) error {
		var found []group.ID
		for rec := range s.Catalog.Groups() {
			if !v.Ours(rec.ID) {
				continue
			} else if _, misplaced := v.Swarm.Misplaced(rec); misplaced {
				found = append(found, rec.ID)
			}
		}
		// Choose at random, so that groups with nowhere to go do not hold up the others.
		node.Rand.Shuffle(len(found), func(i, j int) { found[i], found[j] = found[j], found[i] })
		found = slices.Clone(found[:min(len(found), maxSpreading)])
		s.spreader.groups.Store(&found)
		return nil
	})
}

// misplaced returns the next move for each of the groups that are being spread out.
func (s *Service) misplaced(v *view.View) (needs []seats.Need) {
	ids := s.spreader.groups.Load()
	if ids == nil {
		return nil
	}
	for _, id := range *ids {
		if rec, ok := s.Catalog.Group(id); ok {
			if need, ok := v.Swarm.Misplaced(rec); ok {
				needs = append(needs, need)
			}
		}
	}
	return needs
}
