package main

import (
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ferrowood/holdfast/internal/app/plan/outages"
	"github.com/ferrowood/holdfast/internal/drill/netns"
	"github.com/ferrowood/holdfast/internal/drill/promises"
	"github.com/ferrowood/holdfast/internal/drill/simrun"
)

func newStorm(c *common) *cobra.Command {
	p := promises.QuickStorm()
	var trueWeight, target, readers, simulated bool
	cmd := &cobra.Command{
		Use:   "storm",
		Short: "Time the healing of a lost region, under load, on links that the kernel caps",
		Long: `Storm fills a swarm, slows its links, and silences some hosts while operators
restore, fetch and store. It times every lost slot until a new host holds it.
It runs in a network namespace of its own, and needs ip, tc and nft.

With --dir the filled swarm is kept, and the next storm there reuses it.

The commands below are the same storm in pieces, for a swarm on many machines.`,
		Example: `  drill storm
  drill storm --true-weight --dir full
  drill storm --target --random 0.05 --over 0
  drill storm --outages home --sim`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if readers {
				rebase(cmd.Flags(), func() { p = promises.ReadersStorm() })
			} else if p.Outages != "" {
				rebase(cmd.Flags(), func() { p = promises.OutageStorm() })
			} else if target {
				rebase(cmd.Flags(), func() { p = promises.TargetStorm() })
			} else if trueWeight {
				rebase(cmd.Flags(), func() { p = promises.TrueWeightStorm() })
			}
			p.Holdfast, p.Dir, p.Seed = c.holdfast, c.dir, c.seed
			if simulated {
				return simrun.Storm(cmd.Context(), p, cmd.OutOrStdout(), cmd.ErrOrStderr())
			}
			network, err := netns.Enter()
			if err != nil {
				return err
			}
			report, err := p.Run(cmd.Context(), network, newLog(cmd))
			if report != nil {
				report.Print(cmd.OutOrStdout())
			}
			return err
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	// --true-weight loads the links as the target's storm would. It is off because it takes several deadlines and over 20 GB of
	// disk. Turn it on to measure heal time after a change to repair. See journal/healing-a-region.md. That has its figures.
	f.BoolVar(&trueWeight, "true-weight", false, "start from the target's storm instead of the defaults shown: 100 hosts, 3m, 1500kbit, weight 6.7, mean 2MiB (23 GB of disk)")
	// --target is the storm of record. It is off for the same reasons. See journal/the-targets-storm.md.
	f.BoolVar(&target, "target", false, "like --true-weight with 2m, 2mbit, --large-share 0.95, --scaled, --slow-untold and --liar (26 GB of disk)")
	// --readers shows what a storm costs small fetches. It is off for the same reasons. Turn it on after a change to how
	// repair shares links and disks. See journal/test-beds-for-healing.md.
	f.BoolVar(&readers, "readers", false, "like --target with 60 hosts, 4m, weight 3, files of 20 to 70 MB, 4 restores, 6 reboots and no liar (15 GB of disk)")
	// --outages shows whether repair feeds itself when hosts come back. It is off because it takes 25 minutes and four cores. Turn it
	// on after a change to repair, offences or the sharing of links. See journal/repair-must-not-feed-itself.md.
	f.StringVar(&p.Outages, "outages", "", "in place of one loss, hosts keep going away as this `mix` says: "+outages.Names()+
		". It starts from 60 hosts, 3 keepers, 40s, 1500kbit, --queue 0, and a --liar that starves its readers (5 GB of disk)")
	f.Float64Var(&p.Hours, "hours", promises.OutageStorm().Hours, "of --outages; an hour is two deadlines")
	// --sim gives the same figures for a seed however busy the machine is, in about a minute of one core and 2.4 GB. It is off
	// because it is no guide to hosts that must find their own limits. Turn it on to compare two rules. See
	// journal/one-drill.md.
	f.BoolVar(&simulated, "sim", false, "play it in the simulator, with the disks in memory. That needs only Go, and must be run in the repository")

	f.IntVar(&p.Hosts, "hosts", p.Hosts, "number of hosts")
	f.IntVar(&p.Keepers, "keepers", p.Keepers, "number of keepers")
	f.IntVar(&p.Regions, "regions", p.Regions, "number of regions")
	f.DurationVar(&p.Deadline, "deadline", p.Deadline, "the swarm's repair deadline")
	f.StringVar(&p.Code, "code", p.Code, "rs, msr or lanes (default: the product's)")
	f.IntVar(&p.K, "k", p.K, "slots that give a file back")
	f.IntVar(&p.N, "n", p.N, "slots of a file")
	f.IntVar(&p.Helpers, "helpers", p.Helpers, "slots that one is rebuilt from (default: the code's)")
	f.Float64Var(&p.Weight, "weight", p.Weight, "n/k of all files is what all links could send in this many `deadlines`")
	f.Var(&p.MinSize, "min-size", "of a file")
	f.Var(&p.MeanSize, "mean-size", "of a file")
	f.Float64Var(&p.LargeShare, "large-share", p.LargeShare, "`share` of the bytes that lies in further, large files")
	f.Var(&p.LargeMin, "large-min", "of those files; 0 is 8MiB")
	f.Var(&p.LargeMax, "large-max", "of those files; 0 is 16MiB")
	// --scaled keeps audits from taking many times their share of slow links. It is off so that a storm runs under the
	// default settings. Turn it on to learn what the target would do. See journal/the-targets-storm.md.
	f.BoolVar(&p.Scaled, "scaled", p.Scaled, "give proofs and probes the target's share of a link, and round trips its share of the deadline")
	// --aged shows what a storm waits for once old hosts hold more than young ones. It is off so that figures compare with
	// earlier ones. Turn it on after a change to placement. See journal/test-beds-for-healing.md.
	f.BoolVar(&p.Aged, "aged", p.Aged, "fill the hosts as a month of churn leaves them in \"drill model\"")
	f.Var(&p.ShelfSize, "shelf-size", "at which a group is full; 0 is in proportion to the target's")

	f.Var(&p.Space, "space", "that each host offers; 0 is its whole disk")

	f.Var(&p.Link, "link", "of each host and each restore, up and down")
	f.DurationVar(&p.RoundTrip, "round-trip", 0, "to add between any two machines")
	f.Var(&p.Queue, "queue", "that a link buffers before it drops; with 0, only the hosts themselves keep to --link")
	// --unconfigured tests hosts that must find their own limits. It is off so that a storm measures repair alone. Turn it on
	// after a change to how links are shared, and not with --sim, which gave 6.74 wire bytes a lost byte where processes gave
	// 2.56. See journal/one-drill.md and journal/sharing-a-link.md.
	f.BoolVar(&p.Unconfigured, "unconfigured", p.Unconfigured, "do not tell the hosts their limits")
	f.Float64Var(&p.SlowShare, "slow-share", p.SlowShare, "`share` of the hosts that are slow")
	f.Float64Var(&p.SlowSpeed, "slow-speed", p.SlowSpeed, "their `share` of the usual link")
	f.BoolVar(&p.SlowUntold, "slow-untold", p.SlowUntold, "tell them that they have the usual link")

	// --liar shows that a storm heals though a helper lies. It is off because it leaves a banned host, so that the swarm cannot
	// be used again. Turn it on for the figures of record. The gain was not measured. See journal/one-drill.md.
	f.BoolVar(&p.Liar, "liar", p.Liar, "one host sends rebuilders wrong shares (needs a holdfast that speaks this drill's protocol)")

	f.Float64Var(&p.Calm, "calm", p.Calm, "`deadlines` of calm before the first loss")
	f.Float64Var(&p.Random, "random", p.Random, "lose this `share` of the hosts, drawn at random, instead of a region")
	f.Float64Var(&p.Over, "over", p.Over, "`deadlines` over which they leave; 0 is at once")
	f.IntVar(&p.Reboots, "reboots", p.Reboots, "`hosts` that stay, and are each off for a third of the grace in the storm")
	f.Float64Var(&p.GiveUp, "give-up", p.GiveUp, "`deadlines` after which to stop waiting")

	f.IntVar(&p.Restores, "restores", p.Restores, "operators who restore throughout")
	f.Float64Var(&p.FetchShare, "fetch-share", p.FetchShare, "`share` of the swarm's upload that Zipf fetches take")
	f.Float64Var(&p.StoreShare, "store-share", p.StoreShare, "`share` of its download that stores are offered at")
	f.Var(&p.FetchMax, "fetch-max", "of a file that the Zipf fetches ask for")
	f.Var(&p.StoreMax, "store-max", "of a file that is stored meanwhile")
	cmd.MarkFlagsMutuallyExclusive("outages", "target")
	cmd.MarkFlagsMutuallyExclusive("outages", "readers")
	cmd.MarkFlagsMutuallyExclusive("outages", "true-weight")
	cmd.AddCommand(newStormFill(c), newStormPlay(c), newStormWatch(c), newStormSample(), newStormLie(c), newStormJudge())
	return cmd
}

// rebase calls preset, which overwrites the flags' variables, and then applies
// the flags that were given once more.
func rebase(flags *pflag.FlagSet, preset func()) {
	given := map[*pflag.Flag]string{}
	flags.Visit(func(f *pflag.Flag) { given[f] = f.Value.String() })
	preset()
	for f, text := range given {
		f.Value.Set(text) // It has just been printed by the same value.
	}
}
