package shelf

import (
	"errors"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
)

// maxSummaries take about 4 MiB. A typical host has 700 shelves.
const maxSummaries = 2048

// Summary is what an inventory needs of a shelf.
type Summary struct {
	Head
	Unlisted   int  // how many slots [Shelf.Unlisted] returns
	HidesFiles bool // see [ErrHidden]
}

// Summarize takes three seeks. It spares them if it has read the shelf within maxAge, found it sealed, clean and with all its slots
// listed, and the host has neither changed it nor met damage in it since. No proof and no drop may rest on such a summary.
func (s *Shelf) Summarize(maxAge time.Duration) (Summary, error) {
	last, changes := s.store.summaries.get(s.ID)
	if time.Since(last.at) < maxAge && len(s.store.DamageOn(s.ID)) == 0 {
		return last.Summary, nil
	}
	var plain timedSummary
	defer func() { s.store.summaries.set(s.ID, plain, changes) }()
	head, err := s.Head()
	if err != nil {
		return Summary{}, err
	}
	unlisted, err := s.Unlisted()
	if err != nil && !errors.Is(err, ErrDamaged) {
		return Summary{}, err
	}
	summary := Summary{head, len(unlisted), errors.Is(err, ErrHidden)}
	if err == nil && head.Sealed() && head.clean && len(unlisted) == 0 {
		plain = timedSummary{summary, time.Now()}
	}
	return summary, nil
}

// summaries holds those that [Shelf.Summarize] may repeat.
type summaries struct {
	mu      sync.Mutex
	byShelf map[group.ShelfID]timedSummary
	changes uint64 // to any shelf
}

type timedSummary struct {
	Summary
	at time.Time // zero if there is none
}

func (m *summaries) get(id group.ShelfID) (_ timedSummary, changes uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.byShelf[id], m.changes
}

// set replaces a shelf's summary. It keeps none if there have been more changes, since one may have overtaken the read.
func (m *summaries) set(id group.ShelfID, summary timedSummary, changes uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if delete(m.byShelf, id); !summary.at.IsZero() && changes == m.changes && len(m.byShelf) < maxSummaries {
		m.byShelf[id] = summary
	}
}

// forget must be called after a shelf's head or log has been written, or its file has gone.
func (m *summaries) forget(id group.ShelfID) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.byShelf, id)
	m.changes++
}
