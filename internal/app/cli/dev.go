package cli

import (
	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/app/devswarm"
)

func newDev() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "dev --dir DIR",
		Short: "Run a whole swarm on this machine",
		Long: `Run a whole swarm on this machine: keepers, hosts and a gateway, a process each.

Once it can take stores, or is too full to, DIR/swarm.json lists them.
A node that dies stays dead.
Run on the same DIR again, it resumes that swarm, changed by any flags given.
Its hosts are invited. DIR/network has both invitations, for more hosts.`,
		Example: "  holdfast dev --dir swarm --deadline 1m",
		Args:    cobra.NoArgs,
	}
	dir, o := addDirFlag(cmd, "the swarm's `folder`"), devswarm.DefaultOptions
	cmd.Flags().IntVar(&o.Hosts, "hosts", o.Hosts, "hosts to run")
	cmd.Flags().IntVar(&o.Keepers, "keepers", o.Keepers, "keepers to run")
	cmd.Flags().IntVar(&o.Regions, "regions", o.Regions, "regions to spread the hosts over")
	cmd.Flags().Var(&o.Link, "link", "each host's upload and download limit (default none)")
	cmd.Flags().Var(&o.HostSpace, "host-space", "the most disk that each host takes (default no limit)")
	addSettingsFlags(cmd.Flags(), &o.Settings)
	addTermsFlag(cmd, &o.Terms)
	open := addOpenFlag(cmd)

	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		saved, err := devswarm.LoadOptions(*dir)
		if err != nil {
			return usagef("%v", err)
		}
		applySavedFlags(cmd, func() { o = saved })
		o.Open = *open
		log := newLog(cmd)
		return devswarm.Run(cmd.Context(), *dir, o, log, func(swarm devswarm.Listing) {
			log.Info("ready; interrupt to stop", "gateway", swarm.Gateway, "dashboard", swarm.Dashboard)
			printResult(cmd, swarm, "export %s=%q\n", configVariable, swarm.Config)
		})
	}
	return cmd
}
