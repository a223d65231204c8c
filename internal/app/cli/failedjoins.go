package cli

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/app/admin"
)

func newFailedJoins() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "failed-joins --dir DIR",
		Short: "List the hosts that have tried to join, and could not",
		Long: `List the hosts that have tried to join within a day and are still outside, and why.
Each keeper remembers its last thousand, until it restarts.`,
		Example: "  holdfast failed-joins --dir network",
		Args:    cobra.NoArgs,
	}
	withTimeout := addTimeoutFlag(cmd, 10*time.Second, "how long to wait for the keepers")
	return listNetwork(cmd, func(network *admin.Network, _ []string) error {
		ctx, cancel := withTimeout()
		defer cancel()
		joins, missing := network.FailedJoins(ctx)
		return cmp.Or(printTable(cmd, "HOST\tFROM\tTRIES\tLAST\tREASON", joins, func(j api.FailedJoin) string {
			// The reason may quote the host, which must not steer the terminal.
			return fmt.Sprintf("%s\t%s\t%d\t%v ago\t%q", j.Host.Short(), j.From, j.Tries, time.Since(j.Last).Round(time.Second), j.Reason)
		}), missing)
	})
}
