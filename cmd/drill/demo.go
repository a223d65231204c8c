package main

import (
	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/drill/demo"
)

func newDemo(c *common) *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Watch a swarm lose a region, catch a cheat and heal, in about a minute",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return demo.Run(cmd.Context(), c.holdfast, c.dir, c.seed, cmd.OutOrStdout())
		},
	}
}
