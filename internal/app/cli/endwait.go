package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/app/admin"
)

func newEndWait() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "end-wait --dir DIR",
		Short: "Stop waiting for hosts that a restored catalog has not heard",
		Long: `Stop waiting for hosts that a restored catalog has not heard. After the keepers have
lost their catalog, or all started again, an unknown file is unavailable until the hosts
of nine tenths of the seats have shown their shelves. Run this if the rest are gone for
good. A file that only they have is then not_found, until one of them comes back.
Nothing is deleted.`,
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
			return printResult(cmd, ended, "The keepers were not waiting for any host.\n")
		}
		return printResult(cmd, ended, "The wait is over. The hosts of %d seats were not heard.\n", ended.SeatsUnheard)
	})
}
