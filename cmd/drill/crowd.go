package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/drill/crowd"
	"github.com/ferrowood/holdfast/internal/drill/netns"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

func newCrowd(c *common) *cobra.Command {
	p := crowd.Params{Swarm: swarm.Options{Link: unit.Mbit / 2, PartSize: 2 * unit.MiB}, ReaderLink: 5 * unit.Mbit}
	cmd := &cobra.Command{
		Use:   "crowd",
		Short: "Have many operators fetch one file in parts at once, over capped links",
		Long: `Crowd shows how much of the whole swarm's upload the readers of one file can use, in
a network of its own. It fails if a fetch does, or if a host is taken for silent.`,
		Example: `  drill crowd
  drill crowd --ways file,pipe,gateway`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			for _, way := range p.Ways {
				if !slices.Contains(crowd.Ways(), way) {
					return fmt.Errorf("there is no way %q; choose from %v", way, crowd.Ways())
				}
			}
			if min(p.Swarm.Link, p.ReaderLink) <= 0 || p.RoundTrip < 0 || p.Swarm.PartSize < 1 || p.Swarm.Hosts < 1 || p.Parts < 2 || p.Readers < 1 || p.Readers > 250 {
				return errors.New("sizes, rates and --hosts must be above zero, --parts at least 2, and --readers from 1 to 250")
			}
			network, err := netns.Enter()
			if err != nil {
				return err
			}
			p.Swarm.Holdfast, p.Swarm.Dir, p.Seed = c.holdfast, c.dir, c.seed
			cmd.PrintErrf("%d hosts at %v, readers at %v, %v round trip, seed %d\n", p.Swarm.Hosts, p.Swarm.Link, p.ReaderLink, p.RoundTrip, p.Seed)
			return crowd.Run(cmd.Context(), network, p, cmd.OutOrStdout())
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringSliceVar(&p.Ways, "ways", []string{"file"}, "of reading: file is get -o, pipe is get, and gateway gives each reader one")
	f.IntVar(&p.Swarm.Hosts, "hosts", 200, "number of hosts")
	f.Var(&p.Swarm.Link, "link", "of each host, both ways")
	f.IntVar(&p.Readers, "readers", 48, "operators who want the file")
	f.Var(&p.ReaderLink, "reader-link", "of each; together they must be able to take what the hosts can send")
	// --round-trip delays every packet. It is off because that takes a quarter of the processor, and a slow link's own
	// queue is ten times as long as a real delay. Turn it on with fast links. See journal/a-crowd-on-one-file.md.
	f.DurationVar(&p.RoundTrip, "round-trip", 0, "between any two machines, besides their links' queues")
	f.IntVar(&p.Parts, "parts", 16, "in the file")
	f.Var(&p.Swarm.PartSize, "part-size", "of each")
	f.StringVar(&p.Swarm.Code, "code", "", "rs, msr or lanes (default: the product's)")
	return cmd
}
