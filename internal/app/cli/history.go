package cli

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/client"
)

func newHistory() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "log NAME",
		Short: "List a name's versions and their dates, the newest first",
		Long: `List a name's versions and their dates, the newest first. With NAME@N or NAME@DATE it begins there.

Numbers decide the order. A date is its writer's word, and a version that an earlier
release made has none. NAME@2027-01-02 is the last version that was made by the end of
that day, in UTC. It is refused where the dates are missing or out of order.`,
		Example: "  holdfast log -n 7 snapshots",
		Args:    cobra.ExactArgs(1),
	}
	flags, hosts := addClientFlags(cmd), addHostFlag(cmd)
	most := cmd.Flags().UintP("max-count", "n", 0, "list only this `many` versions")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if _, path, _ := strings.Cut(args[0], "/"); path != "" {
			return usagef("versions are of a whole name: leave out /%s", path)
		}
		return flags.run(cmd, func(ctx context.Context, c *client.Client) error {
			newest, _, err := readName(ctx, c, args[0])
			if err != nil {
				return err
			}
			listed := uint(0)
			for version, err := range newest.History(ctx) {
				if err == nil {
					err = printDate(cmd, version)
				}
				if listed++; err != nil || listed == *most {
					return err
				}
			}
			return nil
		}, client.WithHosts(*hosts...))
	}
	return cmd
}

func printDate(cmd *cobra.Command, version *client.Snapshot) error {
	line := struct {
		Version uint64     `json:"version"`
		Time    *time.Time `json:"time"`
	}{Version: version.Version()}
	date := "(no date)"
	if made := version.Time(); !made.IsZero() {
		line.Time, date = &made, made.Format(time.RFC3339)
	}
	return printResult(cmd, line, "%8d  %s\n", line.Version, date)
}
