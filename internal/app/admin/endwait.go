package admin

import (
	"context"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// EndWait has the keepers give up on the hosts that their catalog has not heard since
// it may have gone back in time. It tries until that is written down, or ctx ends.
func (n *Network) EndWait(ctx context.Context) (ended api.WaitEnded, err error) {
	err = n.retryOrder(ctx, "the wait may not have ended", func(keepers *api.Keepers) (err error) {
		ended, err = api.Ask(ctx, keepers, api.EndWait, rpc.None{})
		return err
	})
	return ended, err
}
