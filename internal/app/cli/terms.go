package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/app/admin"
	"github.com/ferrowood/holdfast/internal/format/settings"
)

func newTerms() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "terms --dir DIR [TIME... | none]",
		Short: "Show the terms for which writers may store files, or change them",
		Long: fmt.Sprintf(`Show the terms for which writers may store files, or change them.

A file is stored for good, unless its writer chooses one of these with --keep. Up to %d may
be allowed. The times given replace the earlier ones, and "none" allows none. A file that
is stored already keeps its term.

Choose terms that are over twice as long as the slowest upload. Whoever steals a keeper's
key can end temporary files early, but no others.

This signs a set, and tells the swarm. No node needs a restart.`, settings.MaxTerms),
		Example: "  holdfast terms --dir network 7d 30d",
	}
	withTimeout, checkCurrent := addAnnounceTimeout(cmd), addOfflineFlag(cmd)
	return changeNetwork(cmd, func(network *admin.Network, args []string) error {
		var terms settings.Terms
		if len(args) == 0 {
			return printTerms(cmd, network)
		} else if err := terms.Set(strings.Join(args, ",")); err != nil {
			return usagef("%v", err)
		} else if err := checkCurrent(network); err != nil {
			return err
		} else if err := network.SetTerms(terms); err != nil {
			return err
		}
		ctx, cancel := withTimeout()
		defer cancel()
		if err := network.Announce(ctx); errors.Is(err, admin.ErrNotAnnounced) {
			return fmt.Errorf("the swarm may still go by the old terms: run `holdfast keeper announce` once the keepers are working: %w", err)
		} else if err != nil {
			return err
		}
		return printTerms(cmd, network)
	})
}

func printTerms(cmd *cobra.Command, network *admin.Network) error {
	terms := append(settings.Terms{}, network.Terms()...)
	result := map[string]any{"terms": terms, "set": network.SetNumber()}
	if len(terms) == 0 {
		return printResult(cmd, result, "No term is allowed: every file is stored for good.\n")
	}
	return printResult(cmd, result, "Writers may choose these terms: %v\n", terms)
}

func addTermsFlag(cmd *cobra.Command, terms *settings.Terms) {
	cmd.Flags().Var(terms, "terms", "the terms that writers may choose with --keep, or none")
}
