package admin

import (
	"context"

	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/wire"
)

// Unban lifts the bans of some hosts, whether in force or waiting, and their
// dismissals. It returns the hosts that had any.
func (n *Network) Unban(ctx context.Context, choice wire.HostChoice) ([]identity.ID, error) {
	return n.changeBans(ctx, wire.Unban, choice)
}

// ConfirmBans bans hosts whose bans wait for the admin, and returns them.
func (n *Network) ConfirmBans(ctx context.Context, choice wire.HostChoice) ([]identity.ID, error) {
	return n.changeBans(ctx, wire.ConfirmBans, choice)
}

func (n *Network) changeBans(ctx context.Context, call wire.Call[wire.HostChoice, []identity.ID], choice wire.HostChoice) (changed []identity.ID, err error) {
	err = n.tell(ctx, "the bans may not have changed yet", func(keepers *wire.Keepers) (err error) {
		changed, err = wire.Ask(ctx, keepers, call, choice)
		return err
	})
	return changed, err
}
