package expiry

import (
	"context"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
)

// A host that was away may show a shelf of a group whose record has been deleted. A settled catalog then writes an ended record.
// One whose keeper has just restarted cannot yet tell that it has lost nothing, so it recovers the group, with a new term.

// hasReturned reports whether a group was recovered by a catalog that has never lost a record, and so must have deleted it.
// The date must agree, since a stolen key can delete any. It holds only once the catalog is settled.
func (s *Service) hasReturned(rec *group.Record, now time.Time) bool {
	g := s.Catalog.Generation()
	return rec.RecoveredMS != 0 && rec.Listed > group.FirstInstant && rec.IsPastTerm(now.Add(-rec.Term.Duration())) && g.NeverLost() && g.BehindMS() == 0
}

// takeBackTerm counts such a group's term from the start of the catalog's clock, so it ends unless that has yet to count a term.
func (s *Service) takeBackTerm(ctx context.Context, id group.ID) error {
	_, err := s.Catalog.UpdateGroup(ctx, id, func(rec *group.Record) error {
		if s.hasReturned(rec, time.Now()) {
			rec.Listed = group.FirstInstant
		}
		return nil
	})
	return err
}
