package admin

import (
	"context"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// EndWait gives the keepers the admin's word that their catalog knows of every file,
// whatever hosts are unheard. It tries until that is written down, or ctx ends.
func (n *Network) EndWait(ctx context.Context) (ended api.WaitEnded, err error) {
	err = n.retryOrder(ctx, "the wait may not have ended", func(keepers *api.Keepers) (err error) {
		ended, err = api.Ask(ctx, keepers, api.EndWait, rpc.None{})
		return err
	})
	return ended, err
}
