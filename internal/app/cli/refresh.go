package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/app/admin"
)

func newInvitationRefresh() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "refresh --dir DIR",
		Short: "Name some of today's hosts in the public invitation and the readers' config",
		Long: `Name some of today's hosts in guest-invitation.txt, reader.toml and operator.toml.

A reader who reaches no keeper begins with those hosts, and any one of them leads to all
the others. Hosts come and go, so run this and publish the files again every few weeks.
A client that is in use keeps its own list up to date. Older copies of the files stay valid.`,
		Example: "  holdfast invitation refresh --dir network",
		Args:    cobra.NoArgs,
	}
	withTimeout := addTimeoutFlag(cmd, 30*time.Second, "how long to try for")
	return runOnNetwork(cmd, func(network *admin.Network, _ []string) error {
		ctx, cancel := withTimeout()
		defer cancel()
		named, err := refreshSeeds(ctx, cmd, network)
		if err != nil {
			return err
		}
		return printResult(cmd, map[string]int{"hosts": named}, "%s now names %d hosts, and %s the first of them. Publish them again.\n",
			network.ReaderConfig(), named, network.GuestInvitationFile())
	})
}

func refreshSeeds(ctx context.Context, cmd *cobra.Command, network *admin.Network) (named int, _ error) {
	if err := network.CheckCurrent(ctx); err != nil {
		return 0, err
	}
	seeds, err := network.AskForSeeds(ctx)
	if err != nil {
		return 0, err
	}
	return len(seeds), admin.WriteSeeds(ctx, cmd.Flag("dir").Value.String(), seeds)
}
