package admin

import (
	"context"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Unban lifts the bans of some hosts, whether in force or waiting, and their
// dismissals. It returns the hosts that had any.
func (n *Network) Unban(ctx context.Context, choice api.HostChoice) ([]identity.ID, error) {
	return n.changeBans(ctx, api.Unban, choice)
}

// ConfirmBans bans hosts whose bans wait for the admin, and returns them.
func (n *Network) ConfirmBans(ctx context.Context, choice api.HostChoice) ([]identity.ID, error) {
	return n.changeBans(ctx, api.ConfirmBans, choice)
}

func (n *Network) changeBans(ctx context.Context, call rpc.Call[api.HostChoice, []identity.ID], choice api.HostChoice) (changed []identity.ID, err error) {
	err = n.retryOrder(ctx, "the bans may not have changed yet", func(keepers *api.Keepers) (err error) {
		changed, err = api.Ask(ctx, keepers, call, choice)
		return err
	})
	return changed, err
}
