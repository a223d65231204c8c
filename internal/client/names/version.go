package names

import (
	"context"
	"fmt"

	"github.com/ferrowood/holdfast/internal/format/listing"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// Version is one version of a name. It never changes, and is safe for concurrent use.
type Version struct {
	Name   slot.Name
	Ref    slot.VersionRef
	Record listing.Record

	names  *Names
	fences uint64 // see [api.NameState]
}

// String returns NAME@N.ROOT, which opens this version and no other.
func (v *Version) String() string { return pinByRoot(v.Name, v.Ref) }

// Failure says which version an error is of.
func (v *Version) Failure(err error) error {
	return fmt.Errorf("version %d of %q: %w", v.Ref.Number, v.Name.Label, err)
}

// HasCommitNote reports whether hosts can show that the version was committed.
func (v *Version) HasCommitNote(ctx context.Context) bool {
	h := history{&Name{names: v.names, ID: v.Name}, v.Ref}
	return v.names.hasCommitNote(ctx, h.candidatesAt(ctx, v.Ref.Number).signed[v.Ref.Root])
}
