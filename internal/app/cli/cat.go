package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/app/bulk"
)

func newCat() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cat NAME/PATH",
		Short: "Write one file of a name to standard output",
		Long: `Write one file of a name to standard output. Every byte is checked first, so what
has been written is a true start of the file even if the command then fails.`,
		Example: "  holdfast cat snapshots@2027-01-02/state.tar | tar x",
		Args:    cobra.ExactArgs(1),
	}
	flags, hosts, source := addTransferFlags(cmd), addHostFlag(cmd), addSourceFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if _, path, _ := strings.Cut(args[0], "/"); path == "" {
			return usagef("%q has no path: give NAME/PATH, as `holdfast ls NAME` lists them", args[0])
		}
		return flags.run(cmd, func(ctx context.Context, c *client.Client) error {
			version, path, err := readName(ctx, c, args[0])
			if err != nil {
				return err
			}
			object, err := bulk.UntilDeadline(ctx, func() (client.Object, error) { return version.Stat(ctx, path) })
			if err != nil {
				return err
			}
			var progress bulk.Progress
			defer showProgress(cmd, &progress, flags.quiet || isTerminal(cmd.OutOrStdout())).close()
			if err = bulk.CopyContent(ctx, c, object.Content, cmd.OutOrStdout(), &progress); err != nil && progress.Moved.Load() > 0 {
				return itemized{err} // A line of JSON would pass for more of the file.
			}
			return err
		}, client.WithHosts(*hosts...), client.WithSource(*source), client.WithPartsAhead())
	}
	return cmd
}
