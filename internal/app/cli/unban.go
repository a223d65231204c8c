package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/app/admin"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

func newUnban() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "unban --dir DIR (--all | HOST-ID...)",
		Short: "Lift the bans of hosts",
		Long: `Lift the bans of hosts, whether in force or waiting, and their dismissals, and wipe
their offences. Each host that is still running gets back the shelves that have not
moved yet, as soon as it has proved them. holdfast status --json lists the hosts' IDs.`,
		Example: "  holdfast unban --dir network --all",
	}
	return runOnBans(cmd, "all", "every host that is banned or dismissed, or whose ban waits", "unbanned", (*admin.Network).Unban)
}

func newBan() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "ban --dir DIR (--waiting | HOST-ID...)",
		Short: "Let bans that wait for the admin go ahead",
		Long: `Let bans that wait for the admin go ahead. Once hosts with a twentieth of the bytes
have been banned within a day, keepers ban no more by themselves. holdfast status --json
marks the hosts that they would have banned with ban_waits, and only those can be
banned here. To shut out any other key, use holdfast operator revoke.`,
		Example: "  holdfast ban --dir network --waiting",
	}
	return runOnBans(cmd, "waiting", "every host whose ban waits", "banned", (*admin.Network).ConfirmBans)
}

// runOnBans has cmd apply change to the hosts that are named, or to all under
// allFlag, and print each one that it changed.
func runOnBans(cmd *cobra.Command, allFlag, allUsage, done string, change func(*admin.Network, context.Context, api.HostChoice) ([]identity.ID, error)) *cobra.Command {
	// The flag spares the admin naming each host. It is off because it would also free liars, or ban honest hosts. Turn it on
	// when one cause explains all the bans. The gain was not measured. See journal/a-pause-in-bans.md.
	all, timeout := cmd.Flags().Bool(allFlag, false, allUsage), unit.Duration(time.Minute)
	cmd.Flags().Var(&timeout, "timeout", "how long to try for")
	return runOnNetwork(cmd, func(network *admin.Network, args []string) error {
		if *all == (len(args) > 0) {
			return usagef("give either --%s or some hosts' IDs", allFlag)
		}
		choice := api.HostChoice{All: *all}
		for _, arg := range args {
			id, err := identity.ParseID(arg)
			if err != nil {
				return usagef("%q is no host's ID; holdfast status --json lists them", arg)
			}
			choice.Hosts = append(choice.Hosts, id)
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), time.Duration(timeout))
		defer cancel()
		changed, err := change(network, ctx, choice)
		if err != nil {
			return err
		}
		if len(changed) == 0 {
			fmt.Fprintf(cmd.ErrOrStderr(), "No host was left to be %s.\n", done)
		}
		var text strings.Builder
		for _, id := range changed {
			fmt.Fprintln(&text, done, id)
		}
		return printResult(cmd, map[string]any{done: append([]identity.ID{}, changed...)}, "%s", text.String())
	})
}
