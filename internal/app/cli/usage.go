package cli

import (
	"context"
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/client"
)

func newUsage() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "usage",
		Short: "Show how much this operator has stored, and its quota",
		Long: `Show how much this operator has stored, and its quota. Files count before redundancy, and
with their padding. In JSON, a quota of 0 is no limit. The daily allowance for
files with a term is shown if there is one.`,
		Args: cobra.NoArgs,
	}
	flags := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return flags.run(cmd, func(ctx context.Context, c *client.Client) error {
			u, err := c.Usage(ctx)
			if err != nil {
				return err
			}
			text := humanize.Bytes(uint64(u.Bytes)) + " is used, and there is no quota.\n"
			if u.Quota > 0 {
				text = usedOf(u.Bytes, u.Quota)
			}
			if u.Allowance > 0 {
				text += "Today's allowance for temporary files: " + usedOf(u.Today, u.Allowance)
			}
			return printResult(cmd, u, "%s", text)
		})
	}
	return cmd
}

func usedOf(used, limit int64) string {
	return fmt.Sprintf("%s of %s is used, and %s is left.\n", humanize.Bytes(uint64(used)), humanize.Bytes(uint64(limit)), humanize.Bytes(uint64(max(limit-used, 0))))
}
