package cli

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/app/admin"
)

func newKeeperRemove() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove --dir DIR KEEPER",
		Short: "Take a keeper out of the network",
		Long: `Take a keeper out of the network. KEEPER is its folder's name, its address or its ID.

This signs a set of keepers without it, and tells the swarm, which then refuses its
key. If it is a member, the first plain keeper takes its place by itself.
If its key may have been stolen, see the runbook.

Under sums this begins a new epoch, in which the keepers read every file again.`,
		Example: "  holdfast keeper remove --dir network k2.example.org",
		Args:    cobra.ExactArgs(1),
	}
	// --destroyed spares the network weeks of Merkle proofs and a reading of every file. It is off because whoever has that folder
	// could go on hiding losses. Turn it on only if the folder and all its copies are known to be erased. See journal/sums.md.
	destroyed := cmd.Flags().Bool("destroyed", false, "under sums: its folder and every copy are erased, and were never stolen, so the epoch goes on")
	withTimeout, checkCurrent := addAnnounceTimeout(cmd), addOfflineFlag(cmd)
	return changeNetwork(cmd, func(network *admin.Network, args []string) error {
		remove, epoch := network.RemoveKeeper, network.Epoch()
		if *destroyed {
			remove = network.RemoveDestroyedKeeper
		}
		if i, err := network.FindKeeper(args[0]); err != nil {
			if _, cutOff := network.PendingRemoval(args[0]); !cutOff {
				return err
			}
		} else if err := checkCurrent(network); err != nil {
			return err
		} else if err := network.CheckHandedOver(cmd.Context(), i); err != nil {
			return err
		} else if err := remove(i); err != nil {
			return err
		}
		k, _ := network.PendingRemoval(args[0])
		removed := keeperLine{ID: k.ID, Addr: k.Addr, Dir: k.Dir, Member: k.Member}
		next := "The others share out its work within seconds, and need no change.\n"
		if network.MembersChanged() {
			next = describeChange(network)
		}
		if network.Epoch() != epoch {
			next += newEpochSteps
		}
		ctx, cancel := withTimeout()
		defer cancel()
		unheard := network.Announce(ctx)
		if err := printChange(cmd, network, map[string]any{"removed": removed, "keepers": keeperLines(network), "set": network.SetNumber(), "announced": unheard == nil},
			"Removed keeper %v at %s. Stop it, and erase its folder there and here.\n%s", removed.ID, removed.Addr, next); err != nil {
			return err
		}
		if errors.Is(unheard, admin.ErrNotAnnounced) {
			return fmt.Errorf("its key may still work: run `holdfast keeper announce` once the keepers are working: %w", unheard)
		}
		return unheard
	})
}

func newKeeperMembers() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "members --dir DIR [COUNT]",
		Short: "Show which keepers vote on the catalog, or change how many do",
		Long: `Show which keepers vote on the catalog, or change how many do: 1, 3 or 5. They are
always the earliest made. Three members survive the loss of one, and five of two.`,
		Example: "  holdfast keeper members --dir network 3",
		Args:    cobra.MaximumNArgs(1),
	}
	checkCurrent := addOfflineFlag(cmd)
	return changeNetwork(cmd, func(network *admin.Network, args []string) error {
		if len(args) > 0 {
			count, err := strconv.Atoi(args[0])
			if err != nil {
				return usagef("%q is no count of members: choose 1, 3 or 5", args[0])
			} else if err := checkCurrent(network); err != nil {
				return err
			}
			if offline, _ := cmd.Flags().GetBool("offline"); !offline {
				if err := network.CheckFewerMembers(cmd.Context(), count); err != nil {
					return err
				}
			}
			if err := network.SetMembers(count); err != nil {
				return err
			}
		}
		// The keepers have the set in their new settings, so it will do if none hears now.
		if len(args) > 0 || network.Pending() {
			if err := announceOnce(cmd, network); err != nil {
				return err
			}
		}
		return printChange(cmd, network, map[string]any{"keepers": keeperLines(network)}, "%s", describeChange(network))
	})
}

// reseating is what the admin must do after a change of members.
const reseating = `
The members have changed. The keepers follow by themselves, and stores wait under a minute for that.
The two ports after a new member's own must be open to the other keepers. Start any member that is down, old or new:
the new members get the catalog from a majority of the old, and status names those that are awaited.
`

func keeperLines(network *admin.Network) (lines []keeperLine) {
	for i := range network.Invitation().Keepers {
		lines = append(lines, keeperLineOf(network, i))
	}
	return lines
}

func describeKeepers(network *admin.Network) string {
	var text strings.Builder
	for _, k := range keeperLines(network) {
		kind := "plain"
		if k.Member {
			kind = "member"
		}
		fmt.Fprintf(&text, "%-6s  %s  %s  %s\n", kind, k.ID.Short(), k.Addr, k.Dir)
	}
	return text.String()
}
