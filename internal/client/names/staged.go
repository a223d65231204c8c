package names

import (
	"context"
	"errors"
	"fmt"

	"github.com/ferrowood/holdfast/internal/format/listing"
)

// ErrConflict matches the refusal of a [Staged] listing for another writer's change.
var ErrConflict = errors.New("another writer has changed the name meanwhile")

// Staged is a listing that differs from a version by more changes than fit in memory. Its packs and nodes are
// stored, but no reader can find them until a [Write] that has it is committed. It is not safe for concurrent use.
type Staged struct {
	name   *Name
	base   *Version // that the changes are made to
	record listing.Record
	claims func(key string) bool
}

// Stage begins with a version. No other writer may have changed a key that it claims, from that version until its commit.
func (n *Name) Stage(base *Version, claims func(key string) bool) *Staged {
	return &Staged{n, base, base.Record, claims}
}

// Version returns the version that it began with, as the changes so far have left it.
func (s *Staged) Version() *Version { return s.base.withRecord(s.record) }

func (v Version) withRecord(r listing.Record) *Version {
	v.Record = r
	return &v
}

// Add stores some changes, which must be to keys that it claims.
func (s *Staged) Add(ctx context.Context, changes map[string]Edit) error {
	next, err := (&versionBatch{name: s.name, packsAll: true}).draft(ctx, s.Version(), changes)
	if err != nil {
		return err
	}
	record, err := s.name.names.settle(ctx, next)
	if err == nil {
		s.record = record
	}
	return err
}

// rebase returns the head, with the changes. It first takes in what other writers have changed.
func (s *Staged) rebase(ctx context.Context, head *Version) (*Version, error) {
	if head.Ref != s.base.Ref {
		rows, err := head.Record.Diff(s.name.names.Nodes(ctx), s.base.Record)
		if err != nil {
			return nil, fmt.Errorf("%w, and what it changed cannot be read: %w", ErrConflict, err)
		}
		for _, row := range rows {
			if s.claims(string(row.Key)) {
				return nil, fmt.Errorf("%w, at %.200q", ErrConflict, row.Key)
			}
		}
		s.record = s.record.With(rows)
		s.record.DeletedS = max(s.record.DeletedS, head.Record.DeletedS)
		s.record.WrittenS, s.record.EarlierS = head.Record.WrittenS, head.Record.EarlierS
	}
	s.base = head
	return s.Version(), nil
}
