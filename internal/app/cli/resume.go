package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/client"
)

func newName() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "name",
		Short: "Look after this operator's names",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(newResume(), newMend())
	return cmd
}

func newResume() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "resume LABEL[@N]",
		Short: "Go on with a name after the catalog, or its latest version, was lost",
		Long: `Go on with a name after the keepers have lost their catalog.

Hosts that are away may then have a later version than any that can be found, so the name
is unavailable until its operator runs this. It signs a version with the files of the highest
one that can be read, and gives it a much higher number. The keepers must be sure first.

A later version that turns up afterwards changes nothing. "holdfast ls" tells of it, and it
can be read as NAME@N. After a loss, a new label must be begun with this command too.

It also goes on with a name whose latest version is lost. With @N it goes on from that
version, which you must give if the highest was signed by a key that has been revoked.

A lost part of the listing needs no resume, and stays a gap through one. This command then
reports the gap and exits 4: see "holdfast name mend".`,
		Example: `  holdfast name resume mainnet-era`,
		Args:    cobra.ExactArgs(1),
	}
	flags := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return flags.run(cmd, func(ctx context.Context, c *client.Client) error {
			name, err := c.OpenName(args[0])
			if err != nil {
				return err
			}
			r, err := name.Resume(ctx)
			if err != nil {
				return err
			} else if r.Highest > r.From && !name.IsPinned() {
				fmt.Fprintf(cmd.ErrOrStderr(), "holdfast: passed over %v, which could not be read\n", client.VersionRange{First: r.From + 1, Last: r.Highest})
			}
			if err := printResult(cmd, r, "%s is at version %d: %s.\n", r.Name, r.Version, describeResume(r)); err != nil {
				return err
			}
			version, err := openVersion(ctx, c, name, fmt.Sprint(r.Version))
			if err != nil {
				return err
			}
			gaps, err := version.Gaps(ctx, "")
			return afterGaps(cmd, gaps, err)
		})
	}
	return cmd
}

func describeResume(r client.Resumed) string {
	switch {
	case !r.Resumed:
		return "it needed no resume"
	case r.From == 0:
		return "it begins empty"
	}
	return fmt.Sprintf("it goes on from version %d", r.From)
}
