package keeper

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/group"
)

// ledger lists the groups that are not at rest, so that nothing has to walk a
// million records to find them.
type ledger struct {
	mu       sync.Mutex
	unrolled map[group.ID]*progress // open or sealed
	open     map[group.ID]bool
	troubled map[group.ID]bool // with a trouble or a vacant seat
}

// progress is how far this keeper has come in rolling a group up, with one packing list.
type progress struct {
	contents group.Contents

	mu      sync.Mutex
	listed  map[holding]bool      // the shelves that have proved the list
	failing map[holding]time.Time // since when the others, though in reach, have not
}

func (l *ledger) init() {
	l.unrolled, l.open, l.troubled = map[group.ID]*progress{}, map[group.ID]bool{}, map[group.ID]bool{}
}

// note takes in a group's record from the catalog.
func (l *ledger) note(rec *group.Record) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if rec.Stage == group.RolledUp {
		delete(l.unrolled, rec.ID)
	} else if p := l.unrolled[rec.ID]; p == nil || p.contents != rec.Contents {
		l.unrolled[rec.ID] = &progress{contents: rec.Contents, listed: map[holding]bool{}, failing: map[holding]time.Time{}}
	}
	include(l.open, rec.ID, rec.Stage == group.Open)
	include(l.troubled, rec.ID, damaged(rec) || rec.IndexOf(group.Vacant) >= 0)
}

func include(set map[group.ID]bool, id group.ID, in bool) {
	if in {
		set[id] = true
	} else {
		delete(set, id)
	}
}

// toTend returns the groups that are open, and those of ours that are sealed.
func (l *ledger) toTend(v *census.View) map[group.ID]*progress {
	l.mu.Lock()
	defer l.mu.Unlock()
	groups := map[group.ID]*progress{}
	for id, p := range l.unrolled {
		if l.open[id] || v.Ours(id) {
			groups[id] = p
		}
	}
	return groups
}

func (l *ledger) troubledGroups() map[group.ID]bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.troubled)
}

func (l *ledger) unrolledGroups() []group.ID {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Collect(maps.Keys(l.unrolled))
}
