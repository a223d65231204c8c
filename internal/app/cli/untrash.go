package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/app/admin"
)

func newUntrash() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "untrash --dir DIR",
		Short: "Have every host bring back the shelves in its trash",
		Long: `Have every host bring back the shelves in its trash, where they lie for a day at
least and a week at most. A host that is away does so when it returns. Keepers read
and repair from the shelves that they need. The seats of the others may be a thief's,
so each is moved to a host that is drawn anew, and its old shelf handed over again.

If a keeper's key was stolen, remove it first, or it can undo this.`,
		Example: "  holdfast untrash --dir network",
		Args:    cobra.NoArgs,
	}
	withTimeout := addTimeoutFlag(cmd, 30*time.Second, "how long to try for")
	return runOnNetwork(cmd, func(network *admin.Network, _ []string) error {
		ctx, cancel := withTimeout()
		defer cancel()
		if err := network.Untrash(ctx); err != nil {
			return err
		}
		return printResult(cmd, map[string]any{"ordered": true}, "The hosts are bringing back their trash. Watch holdfast status.\n")
	})
}
