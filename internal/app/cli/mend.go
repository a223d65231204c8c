package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/rpc"
)

func newMend() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "mend LABEL[/PREFIX] (--from N | --delete) [--if-version V]",
		Short: "Fill or delete the gaps in a name's listing",
		Long: `Fill or delete the ranges of keys whose part of a name's listing is lost.

--from gives each range what an earlier version has there. Files that were written to the range
between that version and the lost part are then absent, or older, and deleted ones come back.
--delete makes the range's keys absent, so a sync from the name then deletes its copies of them.
Either way, what was written or deleted after the lost part stays, and so do all earlier versions.
With a PREFIX, only the gaps that may have such keys are mended, each in its whole range.

It only shows what it would do, until you give --if-version. It refuses if the name has had
another write since that version, or if the keepers have not given up the lost part's hosts.`,
		Example: `  holdfast name mend mainnet-era --from 11
  holdfast name mend mainnet-era --from 11 --if-version 14`,
		Args: cobra.ExactArgs(1),
	}
	flags := addClientFlags(cmd)
	from := cmd.Flags().String("from", "", "fill the gaps from this `version`: N, N.ROOT or NAME@N")
	deletes := cmd.Flags().Bool("delete", false, "delete the keys in the gaps")
	ifVersion := cmd.Flags().Uint64("if-version", 0, "do it, if the name is still at the `version` that the plan showed")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *deletes == (*from != "") {
			return usagef("give either --from N or --delete; `holdfast ls NAME` shows the gaps")
		}
		return flags.run(cmd, func(ctx context.Context, c *client.Client) error {
			name, prefix, err := openName(c, args[0])
			if err != nil {
				return err
			} else if err := name.CheckWritable(); err != nil {
				return err
			}
			r := mendReport{Name: name.String()}
			var source *client.Snapshot
			if *from != "" {
				if source, err = openVersion(ctx, c, name, *from); err != nil {
					return err
				}
				r.From = source.Version()
			}
			plan, err := name.PlanMend(ctx, prefix, source)
			if err != nil {
				return err
			}
			if r.Version = plan.Version; cmd.Flags().Changed("if-version") {
				if err := plan.CheckVersion(*ifVersion); err != nil {
					return err
				} else if r.Version, err = plan.Apply(ctx); err != nil {
					return err
				}
			}
			return r.print(cmd, plan)
		})
	}
	return cmd
}

// openVersion reads the version that text gives, which may leave out the name.
func openVersion(ctx context.Context, c *client.Client, name *client.Name, text string) (*client.Snapshot, error) {
	if !strings.Contains(text, "@") {
		text = name.String() + "@" + text
	}
	pinned, err := c.OpenName(text)
	if err != nil {
		return nil, err
	}
	return pinned.Snapshot(ctx)
}

// mendReport is what `name mend` prints.
type mendReport struct {
	Name    string      `json:"name"`
	Version uint64      `json:"version"` // the latest now
	Mended  bool        `json:"mended"`
	From    uint64      `json:"from,omitempty"`
	Gaps    []mendedGap `json:"gaps"`
}

type mendedGap struct {
	keyRange
	Filled int        `json:"filled"`
	Left   []keyRange `json:"left,omitempty"`
}

// print fails if gaps are left after the mend, or the plan is of no use.
func (r mendReport) print(cmd *cobra.Command, plan *client.Mend) error {
	r.Mended, r.Gaps = r.Version != plan.Version, []mendedGap{}
	var text strings.Builder
	anyLeft := false
	for _, step := range plan.Steps {
		gap := mendedGap{keyRange: rangeOf(step.Gap), Filled: step.Filled}
		if r.From == 0 {
			fmt.Fprintf(&text, "Gap: %s\n  delete them\n", step.Gap.Keys())
		} else {
			fmt.Fprintf(&text, "Gap: %s\n  take %d keys from version %d\n", step.Gap.Keys(), step.Filled, r.From)
		}
		for _, left := range step.Left {
			gap.Left, anyLeft = append(gap.Left, rangeOf(left)), true
			fmt.Fprintf(&text, "  leave a gap for %s, which version %d cannot list in full either\n", left.Keys(), r.From)
		}
		r.Gaps = append(r.Gaps, gap)
	}
	switch {
	case len(plan.Steps) == 0:
		fmt.Fprintf(&text, "%s is at version %d, and has no gap to mend.\n", r.Name, r.Version)
	case r.Mended:
		fmt.Fprintf(&text, "%s is at version %d. Version %d stays as it was.\n", r.Name, r.Version, plan.Version)
	case !plan.ChangesNothing():
		fmt.Fprintf(&text, "Any other key that only the lost part had becomes absent. Later writes and deletions stay.\n"+
			"Nothing has been changed. To do this, run the same command with --if-version %d\n", plan.Version)
	}
	if err := printResult(cmd, r, "%s", text.String()); err != nil || !anyLeft || !r.Mended && !plan.ChangesNothing() {
		return err
	}
	return rpc.Errorf(rpc.Unavailable, "the name still has a gap that version %d cannot fill: try an earlier one, or --delete", r.From)
}
