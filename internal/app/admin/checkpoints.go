package admin

import (
	"context"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// signCheckpoints vouches for the latest versions of the names to which some keys could write. The keys must be
// revoked already, so that they commit no later one.
func (n *Network) signCheckpoints(ctx context.Context, keepers *api.Keepers, revoked []identity.ID) error {
	var points []identity.Checkpoint
	for _, key := range revoked {
		owners := []identity.ID{key}
		for _, o := range n.record.Operators {
			if o.Owner != nil && o.ID == key && *o.Owner != key {
				owners = append(owners, *o.Owner)
			}
		}
		heads, err := api.Ask(ctx, keepers, api.ListHeads, owners)
		if err != nil {
			return err
		}
		for _, head := range heads {
			head.Key = key
			points = append(points, head)
		}
	}
	if len(points) == 0 {
		return nil
	}
	return n.extendRevocations(ctx, keepers, nil, points)
}
