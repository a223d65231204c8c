package keeper

import (
	"context"
	"errors"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/wire"
)

func (k *Keeper) revoke(ctx context.Context, _ wire.Caller, list identity.Signed[identity.Revocations]) (wire.None, error) {
	if _, err := list.Open(k.cfg.Self.Trust()); err != nil {
		return wire.None{}, wire.Errorf(wire.Denied, "%v", err)
	}
	ctx, cancel := context.WithTimeout(ctx, k.patience())
	defer cancel()
	if err := k.catalog.Revoke(ctx, list); errors.Is(err, catalog.ErrConflict) {
		return wire.None{}, wire.Errorf(wire.Conflict, "other keys were revoked meanwhile; try again")
	} else if err != nil {
		return wire.None{}, errNoQuorum
	}
	_, err := k.cfg.Self.Trust().Revoke(list)
	return wire.None{}, err
}

func (k *Keeper) revoked(ctx context.Context, _ wire.Caller, _ wire.None) (*identity.Signed[identity.Revocations], error) {
	ctx, cancel := context.WithTimeout(ctx, k.patience())
	defer cancel()
	if k.catalog.Sync(ctx) != nil {
		return nil, errNoQuorum
	}
	return k.catalog.Revocations(), nil
}

var revokeChore = &chore{"restore the revocations", 1}

// heedRevocations obeys the catalog's list, and gives back to a catalog that
// has gone back in time the longer one that the hosts remembered.
func (k *Keeper) heedRevocations() {
	trust, recorded := k.cfg.Self.Trust(), k.catalog.Revocations()
	known := trust.Revocations()
	if recorded != nil && (known == nil || len(recorded.Body) > len(known.Body)) {
		trust.Revoke(*recorded) // checked when it was recorded
	} else if known != nil && (recorded == nil || len(known.Body) > len(recorded.Body)) {
		k.do(revokeChore, nil, func(ctx context.Context) error { return k.catalog.Revoke(ctx, *known) })
	}
}
