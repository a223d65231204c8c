package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/app/admin"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// sidesLine is the outcome of `invitation sides`.
type sidesLine struct {
	Sides         []admin.Side `json:"sides"`
	Signed        bool         `json:"signed"` // those sides, or that there are none
	Proposed      []admin.Side `json:"proposed,omitempty"`
	*admin.Census              // nil unless a change was asked for, and a keeper answered
}

func newInvitationSides() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sides --dir DIR [NAME,... NAME,...]",
		Short: "Divide the invitations into sides, so that no one of them can take a file",
		Long: `Divide the private invitations into sides, so that no one of them can take a file.

With two sides, each has k seats of every file (8 at 8 of 24), and so can keep the file alone.
Clients and hosts check that for themselves. Each side needs k hosts, with room for those
seats, or stores are refused. A code that can spare under half of its slots needs more sides.

With no names, the command shows the sides, or proposes some. Otherwise each argument
lists one side's invitations. Any that is not named, or is added later, is on the first side.
It first shows what would follow. If stores would stop, it changes nothing unless it is
given --yes. Shelves in another side's seats then move, and give way to repair.`,
		Example: `  holdfast invitation sides --dir network
  holdfast invitation sides --dir network default,lab university`,
	}
	// --none lets stores go on with any mix of invited hosts. It is off because whoever has one invitation can then destroy files.
	// Turn it on while no second side would have k hosts. See journal/signed-sides.md.
	none := cmd.Flags().Bool("none", false, "sign that there are no sides")
	yes := cmd.Flags().Bool("yes", false, "sign even if stores would stop")
	dryRun := cmd.Flags().Bool("dry-run", false, "only show what would follow")
	cmd.MarkFlagsMutuallyExclusive("yes", "dry-run")
	checkCurrent, withTimeout := addOfflineFlag(cmd), addAnnounceTimeout(cmd)
	return changeNetwork(cmd, func(network *admin.Network, args []string) error {
		if *none && len(args) > 0 {
			return usagef("--none takes no names")
		} else if err := checkCurrent(network); err != nil {
			return err
		}
		ctx, cancel := withTimeout()
		defer cancel()
		hosts, unknown := network.Hosts(ctx)
		if !*none && len(args) == 0 {
			if unknown != nil {
				return unknown
			}
			return showSides(ctx, cmd, network, hosts)
		} else if unknown != nil && !*yes && !*none {
			return fmt.Errorf("nothing has changed, since nothing shows what would stop; --yes signs all the same: %w", unknown)
		}
		var sides identity.Sides
		if !*none {
			var err error
			if sides, err = network.FindSides(splitEach(args), hosts); err != nil {
				return err
			}
		}
		census, err := network.PlanSides(ctx, sides, hosts)
		if err != nil {
			return err
		}
		line := sidesLine{Sides: network.DescribeSides(sides, hosts)}
		if unknown == nil {
			line.Census = &census
			fmt.Fprint(cmd.ErrOrStderr(), describeSides(line.Sides), describeCensus(census))
		}
		if *dryRun {
			return printResult(cmd, line, "Nothing has changed.\n")
		} else if !*yes && !*none && len(census.Stops) > 0 {
			return usagef("nothing has changed. %s Invite more hosts first, or give --yes", census.Stops[0])
		} else if err := network.SetSides(sides); err != nil {
			return err
		}
		ctx, cancel = withTimeout()
		defer cancel()
		if err := network.Announce(ctx); errors.Is(err, admin.ErrNotAnnounced) {
			return fmt.Errorf("the folder has signed this, but the swarm may not know: run this again: %w", err)
		} else if err != nil {
			return err
		}
		line.Signed = true
		noteIfOpen(cmd, network)
		return printResult(cmd, line, "Signed. Have each operator run `holdfast status`, so that their client learns of it.\n")
	})
}

func splitEach(lists []string) (names [][]string) {
	for _, list := range lists {
		names = append(names, strings.Split(list, ","))
	}
	return names
}

// showSides prints the sides that are signed, or else a command that would sign some.
func showSides(ctx context.Context, cmd *cobra.Command, network *admin.Network, hosts []api.HostReport) error {
	noteIfOpen(cmd, network)
	line := sidesLine{Sides: network.DescribeSides(network.Sides(), hosts), Signed: !network.SilentOnSides()}
	text := describeSides(line.Sides)
	if len(line.Sides) > 0 {
		return printResult(cmd, line, "%s", text)
	}
	command := "  holdfast invitation sides --dir " + cmd.Flag("dir").Value.String()
	if line.Proposed = network.DescribeSides(network.ProposeSides(ctx, hosts), hosts); len(line.Proposed) == 0 {
		text += "No division was found under which stores would go on. Add hosts with another invitation.\n"
	} else {
		text += "These would do:\n" + describeSides(line.Proposed) + "To sign them:\n" + command
		for _, side := range line.Proposed {
			text += " " + strings.Join(side.Invitations, ",")
		}
		text += "\n"
	}
	return printResult(cmd, line, "%sTo go without:\n%s --none\n", text, command)
}

func describeSides(sides []admin.Side) (text string) {
	for _, side := range sides {
		text += fmt.Sprintf("Side %s: %s. It has %d seats of each file, and %d hosts that can take one.\n",
			side.Letter, cmp.Or(strings.Join(side.Invitations, ", "), "no invitation in force"), side.Seats, side.Hosts)
	}
	return cmp.Or(text, "With no sides, whoever has a private invitation could destroy files.\n")
}
