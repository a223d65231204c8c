package admin

import (
	"context"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Untrash has every host bring back the shelves in its trash. It returns once the
// keepers have written the order down; each host obeys when it is next heard from.
func (n *Network) Untrash(ctx context.Context) error {
	return n.retryOrder(ctx, "the hosts may not get the order", func(keepers *api.Keepers) error {
		signed, err := api.Ask(ctx, keepers, api.LastUntrash, rpc.None{})
		if err != nil {
			return err
		}
		// The number must rise. The clock sees to that if the catalog has lost the
		// last order, and the last order does if the clock has gone back.
		last, _ := signed.Open(n.self.Trust()) // zero if there is none, or it is forged
		order := api.UntrashOrder{Number: max(last.Number+1, uint64(time.Now().UnixMilli()))}
		_, err = api.Ask(ctx, keepers, api.Untrash, identity.Sign(n.self, order))
		return err
	})
}
