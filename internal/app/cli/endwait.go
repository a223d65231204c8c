package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/app/admin"
)

func newEndWait() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "end-wait --dir DIR [--new | --yes]",
		Short: "Found a new network's catalog, or go on without the hosts that are away",
		Long: `Run this once in a new network. It founds the catalog, and from then on an unknown
content ID is not_found. It also does what "holdfast invitation refresh" does. From a
day after init it needs --new, since the folder could be an early copy.

Later it has the keepers go on without the hosts that they are waiting for: after their
catalog was lost or restored, after all have restarted while hosts with over a tenth of
the seats were away, or after a third of the hosts have gone at once. Stores
and purge then stop waiting. Nothing is deleted. Look at ` + "`holdfast status`" + ` first, and start
every host that can be started. If these keepers replace others, make sure that those
are stopped: they would deny the files that these acknowledge. If enough hosts are
away for that, the command asks for --yes.

Only a catalog that was never lost says not_found, and one that goes on without those
hosts counts as lost. An unknown ID is then unavailable, for good. So if the catalog is
not lost already, this command says what it would give up, and does that only with --yes.`,
		Example: "  holdfast end-wait --dir network",
		Args:    cobra.NoArgs,
	}
	// --yes lets stores and purge go on without hosts that will not be back. It is off because not_found is then lost for good.
	// Turn it on once the command has asked for it. The gain was not measured. See journal/not-found-only-if-never-lost.md.
	yes := cmd.Flags().Bool("yes", false, "go on even if the keepers can then never say not_found")
	// --new founds a network that was made over a day ago. It is off because an early copy of the folder would then found a second
	// catalog, which denies stored files. Turn it on if no copy has founded one. See journal/bugs/b1811-an-early-copy-founded-a-second-catalog.md.
	isNew := cmd.Flags().Bool("new", false, "no copy of this folder has run end-wait before")
	cmd.MarkFlagsMutuallyExclusive("new", "yes")
	withTimeout := addTimeoutFlag(cmd, 30*time.Second, "how long to try for")
	return runOnNetwork(cmd, func(network *admin.Network, _ []string) error {
		ctx, cancel := withTimeout()
		defer cancel()
		if *isNew {
			if err := network.ConfirmNew(); err != nil {
				return err
			}
		}
		ended, err := network.EndWait(ctx, *yes)
		switch {
		case errors.Is(err, api.ErrWouldLoseCatalog) && network.MayBeEarlyCopy():
			return fmt.Errorf("%w. Nothing has changed. If no copy of this folder has run end-wait before, give --new. If one has, start every host, and give --yes", err)
		case errors.Is(err, api.ErrWouldLoseCatalog):
			return fmt.Errorf("%w. Nothing has changed. Start those hosts with their disks, or run this again with --yes", err)
		case err != nil:
			return err
		case ended.Founded:
			if _, err := refreshSeeds(ctx, cmd, network); err != nil {
				fmt.Fprintf(cmd.ErrOrStderr(), "The readers' config names no hosts yet, so run `holdfast invitation refresh`: %v\n", err)
			}
			return printResult(cmd, ended, "The network's catalog is founded, and an unknown file is now not_found.\n")
		case ended.Resuming:
			return printResult(cmd, ended, "The keepers have heard enough hosts, and will end their wait by themselves within a sixth of the deadline.\n")
		case !ended.Waiting:
			return printResult(cmd, ended, "The keepers were not waiting for any host, nor for end-wait.\n")
		}
		return printResult(cmd, ended, "The wait is over. %d known hosts, with %d seats, were not heard, and %d groups that have lost their lists are given up.\n"+
			"The catalog may lack files that were acknowledged, so an unknown file is unavailable, and never not_found.\n",
			ended.HostsUnheard, ended.SeatsUnheard, ended.GroupsGivenUp)
	})
}
