package groups

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// index lists the groups that are unfinished or faulty, so that nothing has to walk a
// million records to find them.
type index struct {
	mu        sync.Mutex
	unindexed map[group.ID]*progress // open or sealed
	open      map[group.ID]bool
	faulty    map[group.ID]bool // with a fault, a vacant seat, or one that is to be drawn anew

	mostFaulty int // since that map was made
}

// progress is how far this keeper has come in indexing a group, with one packing list.
type progress struct {
	contents group.Contents

	mu      sync.Mutex
	listed  map[Holding]bool      // the shelves that have proved the list
	failing map[Holding]time.Time // since when the others, though in reach, have not
}

func (x *index) init() {
	x.unindexed, x.open, x.faulty = map[group.ID]*progress{}, map[group.ID]bool{}, map[group.ID]bool{}
}

// note takes in a group's record from the catalog.
func (x *index) note(rec *group.Record) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if rec.Stage == group.Indexed {
		delete(x.unindexed, rec.ID)
	} else if p := x.unindexed[rec.ID]; p == nil || p.contents != rec.Contents {
		x.unindexed[rec.ID] = &progress{contents: rec.Contents, listed: map[Holding]bool{}, failing: map[Holding]time.Time{}}
	}
	include(x.open, rec.ID, rec.Stage == group.Open)
	include(x.faulty, rec.ID, Damaged(rec) || rec.IndexOf(group.Vacant) >= 0 || rec.AwaitsDraw())
	// A map never shrinks, and after a lost catalog each copy of this one would still cost a million entries.
	if x.mostFaulty = max(x.mostFaulty, len(x.faulty)); x.mostFaulty > 4*len(x.faulty)+1024 {
		x.faulty, x.mostFaulty = maps.Collect(maps.All(x.faulty)), len(x.faulty)
	}
}

func include(set map[group.ID]bool, id group.ID, in bool) {
	if in {
		set[id] = true
	} else {
		delete(set, id)
	}
}

// toAdvance returns the groups that are open, and those of ours that are sealed.
func (x *index) toAdvance(v *view.View) map[group.ID]*progress {
	x.mu.Lock()
	defer x.mu.Unlock()
	groups := map[group.ID]*progress{}
	for id, p := range x.unindexed {
		if x.open[id] || v.Ours(id) {
			groups[id] = p
		}
	}
	return groups
}

func (x *index) faultyGroups(most int) (map[group.ID]bool, bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if len(x.faulty) > most {
		return nil, false
	}
	return maps.Clone(x.faulty), true
}

func (x *index) unindexedGroups() []group.ID {
	x.mu.Lock()
	defer x.mu.Unlock()
	return slices.Collect(maps.Keys(x.unindexed))
}
