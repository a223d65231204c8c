package admin

import (
	"context"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// AskForSeeds returns the hosts that the keepers would have a reader begin from, if they were all gone.
func (n *Network) AskForSeeds(ctx context.Context) (seeds []rpc.Peer, _ error) {
	err := n.retryOrder(ctx, "no file has been changed", func(keepers *api.Keepers) (err error) {
		if seeds, err = api.Ask(ctx, keepers, api.ListSeeds, rpc.None{}); err == nil && len(seeds) == 0 {
			return rpc.Errorf(rpc.Unavailable, "the keepers know of no host yet")
		}
		return err
	})
	return seeds, err
}

// WriteSeeds names some hosts in the guests' invitation, the readers' config, and the first operator's if that
// is still in the network's folder. Configs that are made later name them too. It locks the folder.
func WriteSeeds(ctx context.Context, dir string, seeds []rpc.Peer) error {
	for _, host := range seeds {
		if _, _, err := config.SplitAddr(host.Addr); err != nil {
			return err
		}
	}
	unlock, err := config.Lock(dir)
	if err != nil {
		return err
	}
	defer unlock()
	n, err := Open(dir)
	if err != nil {
		return err
	} else if err := n.FinishWrites(); err != nil {
		return err
	}
	if n.CatchUp(ctx) {
		if err := n.SaveCaughtUp(); err != nil {
			return err
		}
	}
	n.record.Seeds = seeds[:min(len(seeds), api.MaxSeeds)]
	if err := n.publish(); err != nil || !exists(n.OperatorConfig()) {
		return err
	}
	operator, err := config.LoadClient(n.OperatorConfig())
	if err != nil || operator.Self.Role() != identity.Operator {
		return err
	}
	operator.Hosts = n.record.Seeds
	return operator.Save(n.OperatorConfig())
}
