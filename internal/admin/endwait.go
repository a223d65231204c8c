package admin

import (
	"context"

	"github.com/ferrowood/holdfast/internal/wire"
)

// EndWait has the keepers give up on the hosts that their catalog has not heard since
// it may have gone back in time. It tries until that is written down, or ctx ends.
func (n *Network) EndWait(ctx context.Context) (ended wire.WaitEnded, err error) {
	err = n.tell(ctx, "the wait may not have ended", func(keepers *wire.Keepers) (err error) {
		ended, err = wire.Ask(ctx, keepers, wire.EndWait, wire.None{})
		return err
	})
	return ended, err
}
