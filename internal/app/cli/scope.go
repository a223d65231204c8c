package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/app/admin"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

func newScope() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "scope --dir DIR [public|private]",
		Short: "Show whether hosts need public addresses, or change that",
		Long: `Show whether hosts need public addresses, or change that.

In a public network, a host that the keepers reach at a private address, such as
10.0.0.5, gets no new files, and its shelves move to others. It takes a lost shelf only
if no other host can. In a private network any address will do, so choose that only if
every reader can reach the hosts' network.

Until you choose, the network is public if any keeper's address is. A choice is signed
in a set, and the swarm is told. No node needs a restart.`,
		Example:   "  holdfast scope --dir network private",
		ValidArgs: []string{identity.Public.String(), identity.Private.String()},
		Args:      cobra.MatchAll(cobra.MaximumNArgs(1), cobra.OnlyValidArgs),
	}
	withTimeout, checkCurrent := addAnnounceTimeout(cmd), addOfflineFlag(cmd)
	return changeNetwork(cmd, func(network *admin.Network, args []string) error {
		if len(args) == 0 {
			return printScope(cmd, network)
		} else if err := checkCurrent(network); err != nil {
			return err
		} else if err := network.SetPrivate(args[0] == identity.Private.String()); err != nil {
			return err
		}
		ctx, cancel := withTimeout()
		defer cancel()
		if err := network.Announce(ctx); errors.Is(err, admin.ErrNotAnnounced) {
			return fmt.Errorf("the swarm may still go by the old scope: run `holdfast keeper announce` once the keepers are working: %w", err)
		} else if err != nil {
			return err
		}
		return printScope(cmd, network)
	})
}

func printScope(cmd *cobra.Command, network *admin.Network) error {
	scope, chosen := network.Scope()
	text := map[identity.Scope]string{
		identity.Unsigned: "No scope is signed. Hosts need public addresses if any keeper has one.\n",
		identity.Public:   "The network is public: hosts need public addresses.\n",
		identity.Private:  "The network is private: hosts may have any address, so readers outside may not reach them.\n",
	}[scope]
	if !chosen && scope != identity.Unsigned {
		text += "That follows from the keepers' addresses.\n"
	}
	return printResult(cmd, map[string]any{"scope": scope.String(), "chosen": chosen, "set": network.SetNumber()}, "%s", text)
}
