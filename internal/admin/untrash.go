package admin

import (
	"context"

	"github.com/ferrowood/holdfast/internal/wire"
)

// Untrash has every host bring back the shelves in its trash. It returns once the
// keepers have written the order down; each host obeys when it is next heard from.
func (n *Network) Untrash(ctx context.Context) error {
	return n.tell(ctx, "the hosts may not get the order", func(keepers *wire.Keepers) error {
		_, err := wire.Ask(ctx, keepers, wire.Untrash, wire.None{})
		return err
	})
}
