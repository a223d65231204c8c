package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/app/admin"
	"github.com/ferrowood/holdfast/internal/config"
)

// priceOfSums is what an admin accepts by signing for them.
const priceOfSums = `Sums take a twentieth of the traffic of Merkle proofs, at this price:
  - Every keeper's folder has one secret. A host that is given it can pass with no data. So from
    a theft until you remove that keeper, losses can be hidden, and may not be repaired in time.
  - Removing a keeper begins a new epoch. Until the groups are tagged again, which can take
    weeks, the network needs as many keepers as Merkle proofs do. ` + "`holdfast plan --proofs sums`" + `
    says how many, and for how long.
  - Keepers read every file once in each epoch, and hosts keep 0.4% more.
docs/runbook.md has the steps. To go back, run ` + "`holdfast proofs merkle`.\n"

func newProofs() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "proofs --dir DIR [merkle|sums]",
		Short: "Show how hosts answer routine challenges, or change it",
		Long: `Show how hosts answer routine challenges, or change it. This signs a set, and tells the
swarm. No node needs a restart. With merkle, the default, a host sends a proof for each
slot. With sums it sends one sum for a whole shelf, once the keepers have tagged that.

` + priceOfSums,
		Example: "  holdfast proofs --dir network sums",
		Args:    cobra.MaximumNArgs(1),
	}
	newEpoch := cmd.Flags().Bool("new-epoch", false, "with sums: replace the secret, as if a keeper had been removed")
	withTimeout, checkCurrent := addAnnounceTimeout(cmd), addOfflineFlag(cmd)
	return changeNetwork(cmd, func(network *admin.Network, args []string) error {
		var wanted config.Proofs
		if len(args) > 0 {
			if err := wanted.Set(args[0]); err != nil {
				return usagef("%v", err)
			}
		}
		if *newEpoch && wanted != config.Sums {
			return usagef("only sums have epochs: run `holdfast proofs sums --new-epoch`")
		} else if len(args) == 0 {
			return printProofs(cmd, network)
		} else if err := checkCurrent(network); err != nil {
			return err
		}
		warnOfSums(cmd, wanted)
		if err := network.SetProofs(wanted, *newEpoch); err != nil {
			return err
		}
		ctx, cancel := withTimeout()
		defer cancel()
		if err := network.Announce(ctx); errors.Is(err, admin.ErrNotAnnounced) {
			return fmt.Errorf("the swarm may still prove as before: run `holdfast keeper announce` once the keepers are working: %w", err)
		} else if err != nil {
			return err
		}
		return printProofs(cmd, network)
	})
}

func warnOfSums(cmd *cobra.Command, proofs config.Proofs) {
	if proofs == config.Sums {
		fmt.Fprint(cmd.ErrOrStderr(), priceOfSums)
	}
}

func printProofs(cmd *cobra.Command, network *admin.Network) error {
	result := map[string]any{"proofs": network.Proofs(), "set": network.SetNumber()}
	if network.Proofs() == config.Merkle {
		return printResult(cmd, result, "Proofs are merkle: hosts prove each slot with Merkle paths.\n")
	}
	result["epoch"] = fmt.Sprintf("%016x", network.Epoch())
	return printResult(cmd, result, "Proofs are sums, in epoch %s. `holdfast status` shows how much is tagged.\n", result["epoch"])
}

// newEpochSteps is what the admin must know after a removal has ended an epoch.
const newEpochSteps = `A new epoch of sums has begun. Every slot needs a Merkle proof until its group is tagged again:
add keepers if status says that they are behind.
`
