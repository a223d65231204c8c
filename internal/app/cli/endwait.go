package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/app/admin"
)

func newEndWait() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "end-wait --dir DIR",
		Short: "Let the keepers say not_found, in a new network or after a restore",
		Long: `Give the keepers your word that their catalog knows of every file. Until then an unknown
file is unavailable, and never not_found. They need it once in a new network, after their
catalog was lost or restored, after all have restarted while k or more hosts were away,
and after hosts with a third of the seats have gone at once. If these keepers replace others,
make sure that those are stopped: they would deny the files that these acknowledge.

Look at ` + "`holdfast status`" + ` first, and start every host that can be started. A file that only
unheard hosts have will be not_found, until one of them comes back. Nothing is deleted.
Stores stop waiting for the absent hosts too, and may then go to hosts that have only just joined.

The keepers first hear every host in reach once more, so a large swarm needs a longer --timeout.`,
		Example: "  holdfast end-wait --dir network",
		Args:    cobra.NoArgs,
	}
	withTimeout := addTimeoutFlag(cmd, 30*time.Second, "how long to try for")
	return runOnNetwork(cmd, func(network *admin.Network, _ []string) error {
		ctx, cancel := withTimeout()
		defer cancel()
		ended, err := network.EndWait(ctx)
		if err != nil {
			return err
		} else if !ended.Waiting {
			return printResult(cmd, ended, "The keepers were not waiting for any host, nor for your word.\n")
		}
		return printResult(cmd, ended, "The wait is over, and an unknown file is now not_found. %d known hosts, with %d seats, were not heard, and %d groups that have lost their lists are given up.\n"+
			"A file that only they have, or only hosts that the keepers have forgotten, is not_found until one of those comes back.\n",
			ended.HostsUnheard, ended.SeatsUnheard, ended.GroupsGivenUp)
	})
}
