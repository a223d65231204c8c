package admin

import (
	"context"
	"path/filepath"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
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
		// The number must rise. The catalog may have lost the last order, the clock may have gone
		// back, and this folder may be an older copy or read-only. Any one of the three is enough.
		var saved struct {
			Number uint64 `toml:"number"`
		}
		path := filepath.Join(n.dir, "last-untrash")
		_ = config.Load(path, &saved)
		last, _ := signed.Open(n.self.Trust()) // zero if there is none, or it is forged
		saved.Number = max(last.Number+1, saved.Number+1, uint64(time.Now().UnixMilli()))
		_ = config.Save(path, "The last order to bring back the trash. Hosts obey only a higher number.", saved)
		_, err = api.Ask(ctx, keepers, api.Untrash, identity.Sign(n.self, api.UntrashOrder{Number: saved.Number}))
		return err
	})
}
