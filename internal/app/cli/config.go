package cli

import (
	"cmp"
	"os"

	"github.com/spf13/cobra"
)

const configVariable = "HOLDFAST_CONFIG"

// configFlag is how a client's command finds its swarm.
type configFlag struct{ given string }

func addConfigFlag(cmd *cobra.Command) *configFlag {
	c := new(configFlag)
	cmd.Flags().StringVar(&c.given, "config", "", "the client's config `file`, or an invitation to read with (default $"+configVariable+")")
	return c
}

func (c *configFlag) path() (string, error) {
	if path := cmp.Or(c.given, os.Getenv(configVariable)); path != "" {
		return path, nil
	}
	return "", usagef("no swarm is named: give --config FILE, or set %s", configVariable)
}
