package cli

import (
	"context"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/client"
)

func newUsage() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "usage",
		Short: "Show how much this operator has stored, and its quota",
		Long: `Show how much this operator has stored, and its quota. Files count before redundancy, and
with their padding. In JSON, a quota of 0 is no limit.`,
		Args: cobra.NoArgs,
	}
	flags := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return flags.run(cmd, func(ctx context.Context, c *client.Client) error {
			u, err := c.Usage(ctx)
			switch {
			case err != nil:
				return err
			case u.Quota == 0:
				return printResult(cmd, u, "%s is used, and there is no quota.\n", humanize.Bytes(uint64(u.Bytes)))
			}
			return printResult(cmd, u, "%s of %s is used, and %s is left.\n", humanize.Bytes(uint64(u.Bytes)), humanize.Bytes(uint64(u.Quota)), humanize.Bytes(uint64(max(u.Quota-u.Bytes, 0))))
		})
	}
	return cmd
}
