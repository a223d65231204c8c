package keeper

import (
	"context"
	"errors"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/wire"
)

// Readings is what a keeper shows to monitoring.
type Readings struct {
	ProofsChecked int64               // by this keeper, since it started
	Swarm         *wire.SwarmOverview // nil while it has no quorum
}

// Readings may be called at any time.
func (k *Keeper) Readings(ctx context.Context) Readings {
	r := Readings{ProofsChecked: k.examiner.Checked()}
	if o, err := k.overview(ctx, wire.Caller{}, wire.None{}); err == nil {
		r.Swarm = &o
	}
	return r
}

// Ready returns why the keeper cannot take its share of the work now, or nil.
func (k *Keeper) Ready(context.Context) error {
	if k.view.Load().Session == 0 {
		return errNoQuorum
	} else if k.fitness.reason() != "" || errors.Is(k.catalog.WriteError(), catalog.ErrFull) {
		return k.unavailable()
	}
	return nil
}
