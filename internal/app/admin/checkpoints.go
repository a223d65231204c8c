package admin

import (
	"cmp"
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// NoteOwner tells [Network.Revoke] whose names a key writes to, as its config shows. Another copy of the folder may have made the key.
func (n *Network) NoteOwner(key, owner identity.ID) {
	if n.toldOwners == nil {
		n.toldOwners = map[identity.ID]identity.ID{}
	}
	if owner != key {
		n.toldOwners[key] = owner
	}
}

// signCheckpoints vouches for the latest versions of the names to which some keys could write. The keys must be
// revoked already, so that they commit no later one.
func (n *Network) signCheckpoints(ctx context.Context, keepers *api.Keepers, revoked []identity.ID) error {
	var points []identity.Checkpoint
	for _, key := range revoked {
		// The keepers know which heads a successor has signed, but not those that an earlier release recorded.
		owners := slices.Compact([]identity.ID{key, cmp.Or(n.toldOwners[key], n.OwnerOf(key))})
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
