package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/drill/links"
	"github.com/ferrowood/holdfast/internal/drill/netns"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

func newLinks(c *common) *cobra.Command {
	p := links.Params{Swarm: swarm.Options{Link: 100 * unit.Mbit}, Bulk: 128 * unit.MiB, Popular: 16 * unit.MiB, Big: 256 * unit.MiB}
	var mtu int
	cmd := &cobra.Command{
		Use:   "links",
		Short: "Time stores and fetches over capped links with a real round trip",
		Long: `Links times bulk stores and restores, single fetches, slow and dying hosts, a
popular file, a duplicate, silent machines and a flood of stores, in a network of
its own. cmd/drill/doc.go has the cases.`,
		Example: `  drill links
  drill links --cases popular --link 10mbit
  drill links --cases silent-hosts --calm 10s --for 20s`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			for _, name := range p.Cases {
				if !slices.Contains(links.Cases(), name) {
					return fmt.Errorf("there is no case %q; choose from %v", name, links.Cases())
				}
			}
			if p.Swarm.Link <= 0 || min(p.RoundTrip, p.Calm, p.For) <= 0 || min(p.Bulk, p.Popular, p.Big) < 1 || min(p.Samples, p.Readers) < 1 || p.Readers > 200 {
				return fmt.Errorf("sizes, counts, times and --link must be above zero, and --readers at most 200")
			}
			if mtu < 1500 || mtu > 65000 || p.OperatorLink < 0 || p.Timeline < 0 {
				return fmt.Errorf("--mtu must be from 1500 to 65000, and --operator-link and --timeline cannot be negative")
			}
			network, err := netns.Enter()
			if err != nil {
				return err
			}
			network.MTU = mtu
			p.Swarm.Holdfast, p.Swarm.Dir, p.Seed = c.holdfast, c.dir, c.seed
			cmd.PrintErrf("%d hosts, %v, %v round trip, seed %d\n", p.Swarm.Hosts, p.Swarm.Link, p.RoundTrip, p.Seed)
			return links.Run(cmd.Context(), network, p, cmd.OutOrStdout())
		},
	}
	usual := []string{"restore", "store", "duplicate", "trips", "dying", "slow"}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringSliceVar(&p.Cases, "cases", usual, "which to run; there are also silent-hosts, silent-keeper, paused-keeper, unreachable, flood, damaged, get-big, get-small, big, big-pipe, big-gateway, big-package, aws-cli, bad-relay, and popular, for which one machine needs a slow --link")
	f.IntVar(&p.Swarm.Hosts, "hosts", 40, "number of hosts")
	f.Var(&p.Swarm.Link, "link", "of each host and operator, both ways")
	f.Var(&p.OperatorLink, "operator-link", "of each operator, if it differs")
	f.IntVar(&mtu, "mtu", 1500, "largest packet; the drill can delay gigabits only in larger ones")
	f.DurationVar(&p.RoundTrip, "round-trip", 60*time.Millisecond, "between any two machines")
	f.StringVar(&p.Swarm.Code, "code", "", "rs, msr or lanes (default: the product's)")
	f.DurationVar(&p.Calm, "calm", 30*time.Second, "how long a case with a silent machine or a flood measures before it begins")
	f.DurationVar(&p.For, "for", 100*time.Second, "and how long after")
	f.Var(&p.Bulk, "bulk", "of files in the bulk store and in get-small; the restore has three times as much")
	f.Var(&p.Big, "big", "size of the file in the cases that store or get one")
	f.IntVar(&p.Samples, "samples", 200, "files behind each p99 with slow hosts")
	f.IntVar(&p.Readers, "readers", 100, "operators who want the popular file")
	f.Var(&p.Popular, "popular", "size of that file")
	f.DurationVar(&p.Timeline, "timeline", 0, "in the cases that store or get a big file, and get-small, print how busy the links were in steps of this length")
	return cmd
}
