package names

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/recent"
)

// highestVersions returns [api.NameLoss.Found], by the survey as it stands. The known versions count even if their hosts are away.
func (s *Service) highestVersions(ctx context.Context, name slot.Name, known ...uint32) (found []uint32) {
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
		} else if _, signed := s.statementOf(ctx, c.id); signed {
			found = append(found, c.number)
		}
	}
	// A false claim hides the true ones of its stretch.
	for next := (api.NameLoss{Found: found}).Highest() + 1; ; next++ {
		if _, signed := s.statementOf(ctx, name.Version(next).ID()); !signed {
			return found
		} else if len(found) > 0 && next%slot.ResumeStep != 0 {
			found = found[1:]
		}
		found = slices.Insert(found, 0, next)
	}
}

// statementOf returns the statement of a version with an ID, if some host has one that the name's owner signed.
func (s *Service) statementOf(ctx context.Context, id slot.ContentID) (_ slot.VersionStatement, signed bool) {
	if v, ok := s.statements.get(id); ok {
		return v, true
	}
	for _, f := range s.copiesOf(id) {
		if ctx.Err() != nil || !s.statements.unsigned.Get(f.Place.Entry).IsZero() || time.Since(s.statements.unread.Get(f)) < s.Deadline.Retry() {
			continue
		}
		switch v, err := s.readStatement(ctx, f); {
		case err == nil:
			s.statements.add(id, v)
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
func (s *Service) hasNotedChild(ctx context.Context, name slot.Name, parent slot.VersionRef) bool {
	for _, f := range s.copiesOf(name.Version(parent.Number + 1).ID()) {
		if time.Since(s.statements.unnoted.Get(f)) < s.Deadline.Retry() {
			continue
		} else if v, err := s.readStatement(ctx, f); err == nil && v.Parent == parent && s.showsNote(ctx, f, v.Signer) {
			return true
		} else if ctx.Err() == nil {
			s.statements.unnoted.Set(f)
		}
	}
	return false
}

// showsNote passes over silent hosts. A loser has no note, so each read of its name would wait for them.
func (s *Service) showsNote(ctx context.Context, f catalog.Found, signer identity.ID) bool {
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.QuickCallTimeout())
	defer cancel()
	sources := slices.DeleteFunc(s.sourcesOf(f), func(source api.Source) bool { return source.Silent })
	return len(api.FindCommitNotes(ctx, s.Client, f.Group, sources, api.Signers{f.Place.Entry.Root: signer})) > 0
}

func (s *Service) copiesOf(id slot.ContentID) []catalog.Found {
	unlisted := s.Catalog.FindUnlisted(id, 1) // first, as files move from there into the lists
	return append(s.Catalog.Find(id), unlisted...)
}

func (s *Service) readStatement(ctx context.Context, f catalog.Found) (slot.VersionStatement, error) {
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.QuickCallTimeout())
	defer cancel()
	return s.gatherer.Statement(ctx, api.Location{Group: f.Group, Place: f.Place, Sources: s.sourcesOf(f)}, s.Self.Network())
}

func (s *Service) sourcesOf(f catalog.Found) (sources []api.Source) {
	v := s.View()
	if rec, ok := s.Catalog.Group(f.Group); ok {
		sources = s.groups.WithSpares(v, rec, s.groups.Sources(v, rec, true))
	}
	return s.groups.WithUnlisted(v, f.Group, sources, true, func(u catalog.Unlisted) bool { return u.Places.Has(f.Place) })
}

// maxStatements are remembered, in about 16 MiB.
const maxStatements = 1 << 16

// statements remembers what has been read from hosts.
type statements struct {
	unsigned recent.Times[slot.Entry]
	unread   recent.Times[catalog.Found] // when no host last gave its head
	unnoted  recent.Times[catalog.Found] // when no host last gave its commit note

	mu     sync.Mutex
	signed map[slot.ContentID]slot.VersionStatement
}

func (s *statements) get(id slot.ContentID) (slot.VersionStatement, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	v, ok := s.signed[id]
	return v, ok
}

func (s *statements) add(id slot.ContentID, v slot.VersionStatement) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.signed == nil || len(s.signed) == maxStatements {
		s.signed = map[slot.ContentID]slot.VersionStatement{}
	}
	s.signed[id] = v
}
