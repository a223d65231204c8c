package names

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/system/recent"
)

// highestVersions returns [api.NameLoss.Found], by the survey as it stands. The known versions count even if their hosts are away.
func (s *Service) highestVersions(ctx context.Context, name slot.Name, known ...uint64) (found []uint64) {
	claims := s.survey.claimsOf(name.ID())
	for _, number := range known {
		claims = append(claims, claim{number: number})
	}
	slices.SortStableFunc(claims, highestFirst)
	for _, c := range claims {
		if c.number == 0 || len(found) > 0 && found[len(found)-1]/slot.ResumeStep == c.step() {
			continue
		} else if slices.Contains(known, c.number) {
			found = append(found, c.number)
		} else if _, signed := s.statementOf(ctx, c); signed {
			found = append(found, c.number)
		}
	}
	// A false claim hides the true ones of its stretch.
	for next := (api.NameLoss{Found: found}).Highest() + 1; ; next++ {
		if _, signed := s.statementOf(ctx, claimTo(name, next)); !signed {
			return found
		} else if len(found) > 0 && next%slot.ResumeStep != 0 {
			found = found[1:]
		}
		found = slices.Insert(found, 0, next)
	}
}

// statementOf returns the statement of a claimed version, if some host has one that the name's owner signed.
func (s *Service) statementOf(ctx context.Context, c claim) (_ slot.VersionStatement, signed bool) {
	c.listed = false // which makes no difference to the statement
	if v, ok := s.statements.get(c); ok {
		return v, true
	}
	for _, f := range s.copiesOf(c) {
		if ctx.Err() != nil || !s.statements.unsigned.Get(f.Place.Entry).IsZero() || time.Since(s.statements.unread.Get(f)) < s.Deadline.Retry() {
			continue
		}
		switch v, err := s.readStatement(ctx, f); {
		case err == nil:
			s.statements.add(c, v)
			return v, true
		case errors.Is(err, gather.ErrFalse):
			s.statements.unsigned.Set(f.Place.Entry)
		case ctx.Err() == nil:
			s.statements.unread.Set(f)
		}
	}
	return slot.VersionStatement{}, false
}

// hasNotedChild reports whether some host has the commit note of a version that was made from parent.
// Failed writes may have left many copies. It asks of them side by side, or one host that stalls would hold it up for each.
func (s *Service) hasNotedChild(ctx context.Context, name slot.Name, parent slot.VersionRef) bool {
	const atOnce = 64
	var noted atomic.Bool
	_ = task.EachOf(s.copiesOf(claimTo(name, parent.Number+1)), atOnce, func(f catalog.Found) error {
		if time.Since(s.statements.unnoted.Get(f)) < s.Deadline.Retry() {
			return nil
		} else if v, err := s.readStatement(ctx, f); err == nil && v.Parent == parent && s.showsNote(ctx, f, v.Signer) {
			noted.Store(true)
		} else if ctx.Err() == nil {
			s.statements.unnoted.Set(f)
		}
		return nil
	})
	return noted.Load()
}

// showsNote passes over silent hosts. A loser has no note, so each read of its name would wait for them.
func (s *Service) showsNote(ctx context.Context, f catalog.Found, signer identity.ID) bool {
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.QuickCallTimeout())
	defer cancel()
	sources := slices.DeleteFunc(s.sourcesOf(f), func(source api.Source) bool { return source.Silent })
	return len(api.FindCommitNotes(ctx, s.Client, f.Group, sources, api.Signers{f.Place.Entry.Root: signer})) > 0
}

func (s *Service) copiesOf(c claim) []catalog.Found {
	unlisted := s.Catalog.FindUnlisted(c.id, 1) // first, as files move from there into the lists
	otherResume := func(f catalog.Found) bool { return f.Place.Entry.Param != c.number }
	return slices.DeleteFunc(append(s.Catalog.Find(c.id), unlisted...), otherResume)
}

func (s *Service) readStatement(ctx context.Context, f catalog.Found) (slot.VersionStatement, error) {
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.QuickCallTimeout())
	defer cancel()
	return s.gatherer.Statement(ctx, api.Location{Group: f.Group, Place: f.Place, Sources: s.sourcesOf(f)}, s.Self.Network())
}

func (s *Service) sourcesOf(f catalog.Found) []api.Source {
	rec, known := s.Catalog.Group(f.Group)
	if !known {
		rec = &group.Record{ID: f.Group}
	}
	return s.groups.Sources(s.View(), rec, groups.Reach{Fresh: true, Spares: known, Unlisted: func(u catalog.Unlisted) bool { return u.Places.Has(f.Place) }})
}

// maxStatements are remembered, in about 16 MiB.
const maxStatements = 1 << 16

// statements remembers what has been read from hosts.
type statements struct {
	unsigned recent.Times[slot.Entry]
	unread   recent.Times[catalog.Found] // when no host last gave its head
	unnoted  recent.Times[catalog.Found] // when no host last gave its commit note

	mu     sync.Mutex
	signed map[claim]slot.VersionStatement
}

func (s *statements) get(c claim) (slot.VersionStatement, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	v, ok := s.signed[c]
	return v, ok
}

func (s *statements) add(c claim, v slot.VersionStatement) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.signed == nil || len(s.signed) == maxStatements {
		s.signed = map[claim]slot.VersionStatement{}
	}
	s.signed[c] = v
}
