package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/app/admin"
)

// finishingChanges has a command also finish a change of keepers that an earlier one left when it was cut off.
// A command that itself changes the keepers does that along with its own change, and ends with [printChange].
func finishingChanges(cmd *cobra.Command, run func(*admin.Network, []string) error) func(*admin.Network, []string) error {
	return func(network *admin.Network, args []string) error {
		if err := network.FinishWrites(); err != nil {
			return err
		} else if err := run(network, args); err != nil || !network.Pending() {
			return err
		} else if err := announceOnce(cmd, network); err != nil {
			return err
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "An earlier change of keepers was cut off. These are now the keepers:\n%s", describeChange(network))
		return network.EndChange()
	}
}

// announceOnce tells the swarm of the folder's set. If no keeper confirms it, that is said, and is no error.
func announceOnce(cmd *cobra.Command, network *admin.Network) error {
	err := network.AnnounceOnce(cmd.Context())
	if errors.Is(err, admin.ErrNotAnnounced) {
		fmt.Fprintln(cmd.ErrOrStderr(), "No keeper has confirmed the change. Run `holdfast keeper announce` once the keepers are working.")
		return nil
	}
	return err
}

// describeChange lists the keepers, and says what to do if the pending change has changed the members.
func describeChange(network *admin.Network) string {
	if network.MembersChanged() {
		return describeKeepers(network) + reseating
	}
	return describeKeepers(network)
}

// printChange is [printResult] for a change of keepers, which is pending until its result has been printed.
func printChange(cmd *cobra.Command, network *admin.Network, result any, format string, args ...any) error {
	if err := printResult(cmd, result, format, args...); err != nil {
		return err
	}
	return network.EndChange()
}
