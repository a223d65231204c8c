package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/app/admin"
	"github.com/ferrowood/holdfast/internal/config"
)

func newCode() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "code --dir DIR [rs|msr|lanes]",
		Short: "Show the network's erasure code, or change it for new files",
		Long: `Show the network's erasure code, or change it for new files.

This signs a set with the new code, and tells the swarm. No node needs a restart. Files
that are stored already keep their code: they are read and repaired under it, and are not
sent again. "holdfast plan --code" shows what each code costs.`,
		Example: "  holdfast code --dir network lanes",
		Args:    cobra.MaximumNArgs(1),
	}
	var shape config.Settings
	cmd.Flags().IntVar(&shape.K, "k", 0, "slots that give a file back (default: as now)")
	cmd.Flags().IntVar(&shape.N, "n", 0, "slots of a file in all (default: as now)")
	cmd.Flags().IntVar(&shape.Helpers, "helpers", 0, "slots that one is rebuilt from (default: the code's usual number)")
	withTimeout, checkCurrent := addAnnounceTimeout(cmd), addOfflineFlag(cmd)
	return changeNetwork(cmd, func(network *admin.Network, args []string) error {
		if len(args) == 0 && shape != (config.Settings{}) {
			return usagef("name the code too: rs, msr or lanes")
		} else if len(args) == 0 {
			return printCodes(cmd, network)
		}
		now, _ := network.Codes()
		wanted := config.DefaultSettings
		wanted.Code, wanted.K, wanted.N, wanted.Helpers = args[0], cmp.Or(shape.K, now.K), cmp.Or(shape.N, now.N), shape.Helpers
		settings, err := wanted.Network()
		if err != nil {
			return usagef("%v", err)
		} else if err := checkCurrent(network); err != nil {
			return err
		} else if err := network.SetCode(settings.Code); err != nil {
			return err
		}
		ctx, cancel := withTimeout()
		defer cancel()
		if err := network.Announce(ctx); errors.Is(err, admin.ErrNotAnnounced) {
			return fmt.Errorf("the swarm may still use the old code: run `holdfast keeper announce` once the keepers are working: %w", err)
		} else if err != nil {
			return err
		}
		return printCodes(cmd, network)
	})
}

func printCodes(cmd *cobra.Command, network *admin.Network) error {
	current, earlier := network.Codes()
	names, text := []string{}, fmt.Sprintf("New files are stored as %v.\n", current)
	for _, code := range earlier {
		names = append(names, code.String())
	}
	if len(names) > 0 {
		text += fmt.Sprintf("Older ones may be %s.\n", strings.Join(names, ", or "))
	}
	return printResult(cmd, map[string]any{"current": current.String(), "earlier": names, "set": network.SetNumber()}, "%s", text)
}
