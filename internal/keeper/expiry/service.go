// Package expiry ends the groups whose terms are over, and later deletes their records.
//
// It only empties a record. The group's shelves then have no seats, so the next inventories find them as strays, and
// have them dropped. A host needs no successor for a slot whose own header has a term, and keeps any other, which
// recovery lists again. So nothing that this package does wrong can free a permanent file.
//
// Package group has the steps of a temporary group's life, and journal/how-a-term-ends.md the reasons.
package expiry

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

var sweepTask = &task.Kind{Name: "end the groups whose terms are over", Limit: 1}

const (
	// writesAtOnce leaves most of the catalog's writes to repairs and stores.
	writesAtOnce = 16
	// maxSweep is how many groups are written on one finding that the catalog is settled.
	maxSweep = 1024
)

// Service is safe for concurrent use.
type Service struct {
	*node.Node
	lists Lists

	mu      sync.Mutex
	watched map[group.ID]bool // the groups that have a term or an ending
}

// Lists gets a group's packing list from its hosts or from other keepers, and reports whether it could.
type Lists interface {
	FetchList(context.Context, group.ID) bool
}

// New returns the service. It starts nothing.
func New(n *node.Node, lists Lists) *Service {
	return &Service{Node: n, lists: lists, watched: map[group.ID]bool{}}
}

func isWatched(rec *group.Record) bool { return rec.Term.IsTemporary() || rec.Ended != nil }

// Note takes in a group's record whenever the catalog loads or changes it.
func (s *Service) Note(rec *group.Record) {
	if isWatched(rec) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.watched[rec.ID] = true
	}
}

// Tick looks at the temporary groups, once a beat.
func (s *Service) Tick(v *view.View) {
	s.mu.Lock()
	idle := len(s.watched) == 0
	s.mu.Unlock()
	if v.Session != 0 && !idle {
		s.Tasks.Start(sweepTask, nil, func(ctx context.Context) error {
			defer pause.For(ctx, s.Deadline.Beat())
			return s.sweep(ctx)
		})
	}
}

// A step is one write in a temporary group's life.
type step func(context.Context, group.ID) error

// nextStep returns nil if nothing is due.
func (s *Service) nextStep(rec *group.Record, clock group.Instant, now time.Time) step {
	switch {
	case rec.Ended == nil && rec.IsDue(clock, now):
		return func(ctx context.Context, id group.ID) error { return s.end(ctx, id, s.Catalog.End) }
	case rec.Ended == nil && s.hasReturned(rec, now):
		return s.takeBackTerm
	case rec.Ended != nil && !s.Catalog.HasEnded(rec):
		return s.Catalog.Reopen
	case s.Catalog.IsSpent(rec):
		return s.Catalog.Delete
	}
	return nil
}

// sweep waits until the catalog is settled. Until then hosts may yet show that a group has more files, or later ones, than its record says.
func (s *Service) sweep(ctx context.Context) error {
	due, forgotten := s.dueSteps(s.View())
	if err := s.vacateForgotten(ctx, forgotten); err != nil || len(due) == 0 || !s.IsSettled(ctx) {
		return err
	}
	ids := slices.SortedFunc(maps.Keys(due), func(a, b group.ID) int { return bytes.Compare(a[:], b[:]) })
	return task.EachOf(ids[:min(len(ids), maxSweep)], writesAtOnce, func(id group.ID) error {
		if err := due[id](ctx, id); !errors.Is(err, catalog.ErrConflict) {
			return err
		}
		return nil
	})
}

func (s *Service) end(ctx context.Context, id group.ID, write step) error {
	err := write(ctx, id)
	if err == nil {
		s.Log.Info("a group's term has ended", "group", id)
	}
	return err
}

// dueSteps returns what is due for this keeper's groups, and any that may be forgotten. It stops watching those that are gone or permanent.
func (s *Service) dueSteps(v *view.View) (due map[group.ID]step, forgotten []group.ID) {
	s.mu.Lock()
	ids := slices.Collect(maps.Keys(s.watched))
	s.mu.Unlock()
	due, clock, now := map[group.ID]step{}, s.Catalog.Clock(), time.Now()
	for _, id := range ids {
		if rec, known := s.Catalog.Group(id); !known || !isWatched(rec) {
			s.forget(id)
		} else if v.Phase != view.Scanning && s.Catalog.MayHaveEndedBefore(rec, now) {
			if hasHolder(v, rec) { // Any keeper will do, since all may have given up their work.
				forgotten = append(forgotten, id)
			}
			if rec.Ended == nil && rec.IsDue(clock, now) && v.Abandoned(rec) && v.Ours(id) {
				due[id] = func(ctx context.Context, id group.ID) error { return s.end(ctx, id, s.Catalog.EndForgotten) }
			}
		} else if next := s.nextStep(rec, clock, now); next != nil && v.Ours(id) && !s.Catalog.Lacks(id) {
			due[id] = next
		}
	}
	return due, forgotten
}

// forget looks again under the lock, since a new record may have been noted meanwhile.
func (s *Service) forget(id group.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if rec, known := s.Catalog.Group(id); !known || !isWatched(rec) {
		delete(s.watched, id)
	}
}
