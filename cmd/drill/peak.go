package main

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/drill/netns"
	"github.com/ferrowood/holdfast/internal/drill/peak"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

func newPeak(c *common) *cobra.Command {
	p := peak.Params{Swarm: swarm.Options{Keepers: 3}, Size: 64 * unit.KiB}
	cmd := &cobra.Command{
		Use:   "peak",
		Short: "Time the slowest requests: in a flood of stores, and when a node goes silent",
		Long: `Peak runs each case on a new swarm with three keepers, in a network of its own. Each figure
is printed with its bar. A miss is not an error, but wrong bytes are, and so is a call
that fails, unless it is a store of the flood that is refused as busy.

  flood      several operators store as fast as they can, then at half that rate, at three
             times it, and at half again. One of their gateways serves fetches all along, and
             one more operator stores a file each second. Only processors limit the swarm
  hosts      a host is paused, again and again, under stores through a gateway and S3
  leader     likewise the keeper that leads etcd
  follower   likewise another keeper
  trips      lone stores of 1 kB, and S3 PUTs from 32 writers; give it --round-trip 60ms`,
		Example: `  drill peak --cases flood
  drill peak --cases hosts,leader,follower,trips --round-trip 60ms`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			for _, name := range p.Cases {
				if !slices.Contains(peak.Cases(), name) {
					return fmt.Errorf("there is no case %q; choose from %v", name, peak.Cases())
				}
			}
			if min(p.Swarm.Hosts, p.Operators, p.Pauses) < 1 || p.Size < 1 || p.For <= 0 || p.Fetches <= 0 || p.Peak < 0 || p.Plain < 0 || p.RoundTrip < 0 || p.Operators > 200 {
				return errors.New("sizes, counts, rates and times must be above zero, and --operators at most 200")
			}
			network, err := netns.Enter()
			if err != nil {
				return err
			}
			p.Swarm.Holdfast, p.Swarm.Dir, p.Seed = c.holdfast, c.dir, c.seed
			cmd.PrintErrf("%d hosts, %v round trip, seed %d\n", p.Swarm.Hosts, p.RoundTrip, p.Seed)
			return peak.Run(cmd.Context(), network, p, cmd.OutOrStdout())
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringSliceVar(&p.Cases, "cases", []string{"flood", "hosts", "leader", "follower"}, "which to run")
	f.IntVar(&p.Swarm.Hosts, "hosts", 40, "number of hosts")
	f.IntVar(&p.Plain, "plain", 0, "number of plain keepers, besides the three members")
	f.DurationVar(&p.RoundTrip, "round-trip", 0, "between any two machines; hosts then have links of 100 Mbit/s")
	f.Var(&p.Size, "size", "of each file, but in trips")
	f.DurationVar(&p.For, "for", 15*time.Second, "how long each phase of the flood lasts, and each part of trips")
	f.IntVar(&p.Operators, "operators", 4, "who flood, each with a key and a gateway")
	f.Float64Var(&p.Peak, "peak", 0, "stores a second, to give two builds the same flood (default: measure it)")
	f.Float64Var(&p.Fetches, "fetches", 50, "a second, in the flood")
	f.IntVar(&p.Pauses, "pauses", 4, "how often a node is paused, for 12 s each time")
	return cmd
}
