package admin

import (
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// signCheckpoints vouches for the latest versions of the names to which some keys could write. The keys must be
// revoked already, so that they commit no later one.
func (n *Network) signCheckpoints(ctx context.Context, keepers *api.Keepers, revoked []identity.ID) error {
	owners := slices.Clone(revoked)
	for _, o := range n.record.Operators {
		if o.Owner != nil && slices.Contains(revoked, o.ID) {
			owners = append(owners, *o.Owner)
		}
	}
	heads, err := api.Ask(ctx, keepers, api.ListHeads, owners)
	if rpc.CodeOf(err) == rpc.Unavailable {
		return err
	} else if len(heads) == 0 { // A keeper of release 0.1.0 has no such call. Readers then need a keeper for these keys' versions.
		return nil
	}
	return n.extendRevocations(ctx, keepers, nil, heads)
}
