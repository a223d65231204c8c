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

const (
	// maxSpreading is how many groups a keeper spreads out at a time.
	maxSpreading = 64
	// maxReplacing is in how many groups a keeper replaces stand-ins at a time. With a scan every
	// 90 seconds that is four million groups a day, so the hosts' links set the pace.
	maxReplacing = 4096
)

// spreader holds the groups whose good shelves should move: those that have stand-ins, and those that
// were placed under looser limits than the swarm now allows.
type spreader struct {
	next  time.Duration // the time of the next scan; only Tick uses it
	found atomic.Pointer[badlyPlaced]
}

// badlyPlaced is the result of one scan.
type badlyPlaced struct {
	toReplace []group.ID // have stand-ins
	crowded   []group.ID
}

// findMisplaced scans this keeper's groups from time to time. Crowded groups wait until any storm is over, and
// the swarm's shape has held for a while, since machines that have only just joined may soon leave.
// Stand-ins do not wait. Each scan is also a turn of levelling.
func (s *Service) findMisplaced(v *view.View) {
	now := s.SteadyTime()
	if now < s.spreader.next {
		return
	}
	s.spreader.next = now + s.Deadline.Move()
	if s.mayLevel(v) && s.Catalog.Standbys() > 0 {
		s.Tasks.Start(levelTask, nil, s.level)
	}
	settled := !s.load.InStorm() && now-v.Shaped >= s.Deadline.SpreadAfter()
	if v.Phase == view.Scanning || !settled && !v.MayHaveStandIns() {
		s.spreader.found.Store(nil)
		return
	}
	s.Tasks.Start(spreadTask, nil, func(context.Context) error {
		v := s.View()
		var withStandIns, crowded []group.ID
		for rec := range s.Catalog.Groups() {
			switch {
			case !v.Ours(rec.ID):
			case v.HasStandIn(rec):
				withStandIns = append(withStandIns, rec.ID)
			case settled && isCrowded(v, rec):
				crowded = append(crowded, rec.ID)
			}
		}
		s.spreader.found.Store(&badlyPlaced{sampleOf(withStandIns, maxReplacing), sampleOf(crowded, maxSpreading)})
		return nil
	})
}

func isCrowded(v *view.View, rec *group.Record) bool {
	_, misplaced := v.Swarm.Misplaced(rec)
	return misplaced
}

// sampleOf shuffles some work, and returns a copy of the first few items. So those that cannot be done do
// not hold up the others.
func sampleOf[S ~[]E, E any](all S, most int) S {
	node.Rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return slices.Clone(all[:min(len(all), most)])
}

// misplaced returns the next moves for the groups that the last scan found.
func (s *Service) misplaced(v *view.View) (needs []seats.Need) {
	found := s.spreader.found.Load()
	if found == nil {
		return nil
	}
	for _, id := range found.toReplace {
		if rec, ok := s.Catalog.Group(id); ok {
			// Holes that nobody can fill must not keep a stand-in in its seat.
			others := slices.DeleteFunc(seats.Needs(rec, v.Holder), func(n seats.Need) bool { return n.Reason == seats.Holed && s.awaitsReadableFile(n) })
			needs = append(needs, v.Swarm.Replacements(rec, others)...)
		}
	}
	for _, id := range found.crowded {
		if rec, ok := s.Catalog.Group(id); ok {
			if need, ok := v.Swarm.Misplaced(rec); ok {
				needs = append(needs, need)
			}
		}
	}
	return needs
}
