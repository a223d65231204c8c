package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/app/admin"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

func newPurge() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "purge --dir DIR [--absent [--junk CID]] [GROUP... | --yes]",
		Short: "Free the slots that no handover can",
		Long: `Free the slots that hosts have proved and no packing list names, in some groups or in
all. Most are of stores that were abandoned. Without --yes this only shows them, and
with it, it frees exactly what it last showed.

They go to their hosts' trash for a day to a week, and ` + "`untrash`" + ` brings them back.
Check that no operator needs the content IDs shown, and never purge while you suspect
a keeper: the list is the keepers' word.

With --absent it frees nothing, and instead strikes out of the packing lists the files
that the hosts do not have, such as those that a stolen key made up. A file that was
truly lost looks the same, so the catalog then counts as lost: an unknown file is
unavailable for good, and never not_found.`,
		Example: `  holdfast purge --dir network
  holdfast purge --dir network --yes`,
	}
	// --yes frees the space that the last run showed. It is off so that the admin sees what would go before it does. Turn it on
	// after reading that run. The gain was not measured. See journal/the-trash-and-the-ways-out.md.
	yes := cmd.Flags().Bool("yes", false, "free what the last run showed")
	// --absent ends the stalled repairs and refused stores that made-up files cause. It is off because a file that was truly
	// lost looks the same, so it ends not_found for good. Turn it on after a stolen key's removal, as the runbook says. The gain was
	// not measured. See journal/bugs/b89-false-records-outlast-a-key.md.
	absent := cmd.Flags().Bool("absent", false, "strike out the listed files that the hosts do not have")
	junk := cmd.Flags().StringSlice("junk", nil, "with --absent: a content `ID` to strike out though revoked hosts prove it")
	withTimeout := addTimeoutFlag(cmd, 5*time.Minute, "how long to try for")
	return changeNetwork(cmd, func(network *admin.Network, args []string) (err error) {
		ctx, cancel := withTimeout()
		defer cancel()
		if *yes && len(args) > 0 {
			return usagef("--yes frees what was last shown: name the groups in that run")
		} else if len(*junk) > 0 && (*yes || !*absent) {
			return usagef("--junk goes with --absent, in the run without --yes")
		} else if *yes && *absent {
			return carryOutStrike(ctx, cmd, network)
		} else if *yes {
			return carryOutPurge(ctx, cmd, network)
		}
		groups := make([]group.ID, len(args))
		for i, arg := range args {
			if groups[i], err = group.ParseID(arg); err != nil {
				return usagef("%v", err)
			}
		}
		if *absent {
			return showStrike(ctx, cmd, network, groups, *junk)
		}
		return showPurge(ctx, cmd, network, groups)
	})
}

// purgeLine is what a purge would free, or has freed, on one shelf.
type purgeLine struct {
	Host   identity.ID      `json:"host"`
	Group  group.ID         `json:"group"`
	Index  int              `json:"index"`
	Stray  bool             `json:"leftover"` // the shelf has no seat, and goes to the trash
	CIDs   []slot.ContentID `json:"cids"`
	Bytes  int64            `json:"bytes"` // of those slots
	Purged bool             `json:"purged"`
	*failure
}

func purgeLineOf(p api.Purge) purgeLine {
	line := purgeLine{Host: p.Label.Host, Group: p.Label.Shelf.Group, Index: p.Label.Shelf.Index, Stray: p.Stray}
	for _, place := range p.Slots {
		line.CIDs, line.Bytes = append(line.CIDs, place.Entry.CID), line.Bytes+place.End()-place.Offset
	}
	return line
}

func (l purgeLine) String() string {
	var text strings.Builder
	kind := "shelf"
	if l.Stray {
		kind = "stray shelf"
	}
	fmt.Fprintf(&text, "host %s, %s %v-%d: %d bytes", l.Host.Short(), kind, l.Group, l.Index, l.Bytes)
	for _, cid := range l.CIDs {
		fmt.Fprint(&text, "\n  ", cid)
	}
	return text.String()
}

func showPurge(ctx context.Context, cmd *cobra.Command, network *admin.Network, groups []group.ID) error {
	plan, err := network.PlanPurge(ctx, groups)
	if err != nil {
		return err
	}
	for _, item := range plan.Items {
		line := purgeLineOf(item)
		if err := printResult(cmd, line, "%v\n", line); err != nil {
			return err
		}
	}
	if plan.Omitted > 0 {
		fmt.Fprintf(cmd.ErrOrStderr(), "%d more shelves could not be looked at now: run this again later.\n", plan.Omitted)
	}
	if len(plan.Items) == 0 {
		fmt.Fprintln(cmd.ErrOrStderr(), "There is nothing to purge.")
	} else {
		fmt.Fprintln(cmd.ErrOrStderr(), "Nothing has been freed. To free exactly this, run the command again with --yes.")
	}
	return nil
}

func carryOutPurge(ctx context.Context, cmd *cobra.Command, network *admin.Network) error {
	items, errs, err := network.Purge(ctx)
	var failed failures
	for i, item := range items {
		line, outcome := purgeLineOf(item), "purged"
		if line.Purged = errs[i] == nil; !line.Purged {
			line.failure, outcome = new(failureOf(errs[i])), fmt.Sprintf("kept (%v)", errs[i])
			failed.add(line.Host.Short(), errs[i])
		}
		if err := printResult(cmd, line, "%s: %v\n", outcome, line); err != nil {
			return failed.stoppedBy(err)
		}
	}
	if failed.count > 0 {
		return itemized{failed.stoppedBy(fmt.Errorf("%d of %d shelves were not purged: run this without --yes to see what is left", failed.count, len(items)))}
	}
	return err
}
