package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/app/admin"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// strikeLine is what `purge --absent` would strike out, or has struck out, of one group's list.
type strikeLine struct {
	Group  group.ID         `json:"group"`
	CIDs   []slot.ContentID `json:"cids"`
	Struck bool             `json:"struck"`
	*failure
}

func strikeLineOf(s api.Strike) strikeLine {
	line := strikeLine{Group: s.Group}
	for _, place := range s.Files {
		line.CIDs = append(line.CIDs, place.Entry.CID)
	}
	return line
}

func (l strikeLine) String() string {
	var text strings.Builder
	fmt.Fprint(&text, "group ", l.Group)
	for _, cid := range l.CIDs {
		fmt.Fprint(&text, "\n  ", cid)
	}
	return text.String()
}

func showStrike(ctx context.Context, cmd *cobra.Command, network *admin.Network, groups []group.ID, junk []string) error {
	req := api.AbsentRequest{Groups: groups, Junk: make([]slot.ContentID, len(junk))}
	for i, text := range junk {
		if err := req.Junk[i].UnmarshalText([]byte(text)); err != nil {
			return usagef("--junk: %v", err)
		}
	}
	plan, err := network.PlanStrike(ctx, req)
	if err != nil {
		return err
	}
	for _, item := range plan.Items {
		line := strikeLineOf(item)
		if err := printResult(cmd, line, "%v\n", line); err != nil {
			return err
		}
	}
	if plan.Omitted > 0 {
		fmt.Fprintf(cmd.ErrOrStderr(), "%d more groups could not be looked at now: run this again later.\n", plan.Omitted)
	}
	if len(plan.Unheard) > 0 {
		fmt.Fprintf(cmd.ErrOrStderr(), "Some files stay listed because these hosts may have them, and do not answer: %v\n", plan.Unheard)
	}
	if len(plan.Suspects) > 0 {
		fmt.Fprintf(cmd.ErrOrStderr(), "These files lie beyond the end of any shelf, and stay listed only because revoked hosts prove them: %v\n"+
			"If no operator has stored one of them, run this again and name it with --junk.\n", plan.Suspects)
	}
	if len(plan.Items) == 0 {
		fmt.Fprintln(cmd.ErrOrStderr(), "There is nothing to strike out.")
	} else {
		fmt.Fprintln(cmd.ErrOrStderr(), "Nothing has changed. To strike out exactly these, run the command again with --yes.\n"+
			"They may have been acknowledged, so after that an unknown file is unavailable for good, and never not_found.")
	}
	return nil
}

func carryOutStrike(ctx context.Context, cmd *cobra.Command, network *admin.Network) error {
	items, errs, err := network.Strike(ctx)
	var failed failures
	for i, item := range items {
		line, outcome := strikeLineOf(item), "struck out"
		if line.Struck = errs[i] == nil; !line.Struck {
			line.failure, outcome = new(failureOf(errs[i])), fmt.Sprintf("kept (%v)", errs[i])
			failed.add(line.Group.String(), errs[i])
		}
		if err := printResult(cmd, line, "%s: %v\n", outcome, line); err != nil {
			return failed.stoppedBy(err)
		}
	}
	if failed.count > 0 {
		return itemized{failed.stoppedBy(fmt.Errorf("%d of %d groups are as they were: run this without --yes to see what is left", failed.count, len(items)))}
	}
	return err
}
