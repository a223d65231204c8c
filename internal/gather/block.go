package gather

import (
	"context"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
)

// MakeBlock returns one block of a shelf, made from proved blocks of some sources. So no source can
// make it wrong. The error is [ErrTooFew] if they do not serve enough.
func (g *Gatherer) MakeBlock(ctx context.Context, shelf group.ShelfID, block group.Block, sources []api.Source) ([]byte, error) {
	r, err := g.newRun(shelf.Group, block.Place.Entry.Code, func() []api.Source { return sources })
	if err != nil {
		return nil, err
	}
	f := r.files(ctx, group.List{block.Place})[0]
	if f.head() == nil {
		return nil, ErrTooFew
	}
	return r.restore(r.race(ctx, proved(r.code, shelf.Index), []stripe{{f, block.Stripe}})[0], shelf.Index)
}
