package gather

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/system/guard"
)

// Statement returns what the owner of a name has signed of the version at a location. One source is
// enough. The error is [ErrFalse] if the owner did not sign it, and otherwise [ErrTooFew] or that of ctx.
func (g *Gatherer) Statement(ctx context.Context, loc api.Location, network identity.Network) (slot.VersionStatement, error) {
	entry := loc.Place.Entry
	if entry.Kind != slot.Version || entry.Validate() != nil {
		return slot.VersionStatement{}, fmt.Errorf("%w: it is no version of a name", ErrFalse)
	}
	r, err := g.newRun(loc.Group, entry.Code, func() []api.Source { return loc.Sources })
	if err != nil {
		return slot.VersionStatement{}, err
	}
	f := newFetch(r, loc.Place)
	f.shareHeads(ctx, f.file)
	head := f.file.head()
	if head == nil {
		return slot.VersionStatement{}, cmp.Or(context.Cause(ctx), errNoHead)
	}
	statement, err := head.OpenOwnedVersion(network)
	if err != nil {
		return statement, fmt.Errorf("%w: %w", ErrFalse, err)
	}
	return statement, nil
}

// FetchVersion is [Gatherer.Fetch] for all of a version of a name. It reads the signature
// meanwhile, so what it writes to w is unchecked until it has returned nil.
func (g *Gatherer) FetchVersion(ctx context.Context, loc api.Location, network identity.Network, w io.Writer) error {
	unsigned := guard.ErrPanic
	var beside guard.Group
	beside.Go(func() { _, unsigned = g.Statement(ctx, loc, network) })
	_, err := g.Fetch(ctx, loc, w, 0, loc.Place.Entry.Size)
	beside.Wait()
	return cmp.Or(err, unsigned)
}
