package cli

import (
	"cmp"
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/app/admin"
)

func newKeeperAnnounce() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "announce --dir DIR",
		Short: "Tell the swarm which keepers to obey",
		Long: `Tell the swarm which keepers to obey. The network's key signs a numbered set of the
keepers, the code and the deadline, and every node obeys the newest that it has seen.
keeper add and keeper remove announce theirs. Run this if they could reach no keeper.`,
		Example: "  holdfast keeper announce --dir network",
		Args:    cobra.NoArgs,
	}
	// --overrule lets a stale copy of the network's folder sign again. It is off because it undoes the other copy's changes of
	// keepers. Turn it on only if that copy is lost, and this one cannot take its set. The gain was not measured. See journal/the-network-signs-a-set.md.
	overrule := cmd.Flags().Bool("overrule", false, "if this copy of the folder cannot take another's set, replace that set and undo its changes")
	yes := cmd.Flags().Bool("yes", false, "with --overrule, go on even if that may lose the catalog")
	withTimeout := addAnnounceTimeout(cmd)
	return changeNetwork(cmd, func(network *admin.Network, _ []string) error {
		prepare, known := network.RecallCodes, len(network.Invitation().Keepers)
		if *overrule {
			prepare = func(ctx context.Context) error { return network.Overrule(ctx, *yes) }
		}
		if err := prepare(cmd.Context()); err != nil {
			return err
		}
		ctx, cancel := withTimeout()
		defer cancel()
		unheard, text := network.Announce(ctx), describeKeepers(network)
		for _, kept := range network.Invitation().Keepers[known:] {
			text += "The keeper at " + kept.Addr + " stays, since it may have the catalog's last writes. Once stores work, `holdfast keeper remove` can take it out. If it is gone for good, do that now: stores wait for it.\n"
		}
		if network.MembersChanged() {
			text += reseating // Even if nobody has confirmed: keepers may have taken the set, and a second run signs none.
		} else if unheard != nil {
			return unheard
		}
		holder := "The swarm"
		if unheard != nil {
			holder = "The folder"
		}
		return cmp.Or(printChange(cmd, network, map[string]any{"set": network.SetNumber(), "keepers": keeperLines(network), "announced": unheard == nil},
			"%s has set %d, with these keepers:\n%s", holder, network.SetNumber(), text), unheard)
	})
}

func addAnnounceTimeout(cmd *cobra.Command) func() (context.Context, context.CancelFunc) {
	return addTimeoutFlag(cmd, 30*time.Second, "how long to try to tell the swarm")
}
