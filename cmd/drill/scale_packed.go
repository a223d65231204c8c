package main

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/drill/scale"
)

// These are the benchmarks that run real hosts, many to a process, and their pieces for many machines.

func newScaleJoins(c *common) *cobra.Command {
	p := &scale.Joins{}
	cmd := benchmarkCommand(c, "joins", "Start 40,000 hosts at once, packed into a few processes (15 GB of memory)", p)
	cmd.Flags().IntVar(&p.Hosts, "hosts", 40_000, "number of hosts, a multiple of 40")
	addJoinFlags(cmd, p)
	return cmd
}

func newScaleSwarm(c *common) *cobra.Command {
	p := &scale.Swarm{}
	cmd := benchmarkCommand(c, "swarm", "Have packed hosts refill a lost catalog, and then lose a region and a keeper", p)
	addSwarmFlags(cmd, p, "hosts")
	return cmd
}

func newScaleGrowth(c *common) *cobra.Command {
	p := &scale.Growth{}
	cmd := benchmarkCommand(c, "growth", "Run swarm and catalog at a quarter of the size and at the whole, and compare them", p)
	addSizeFlags(cmd, &p.Catalog)
	addSwarmFlags(cmd, &p.Swarm, "real-hosts")
	return cmd
}

func addSwarmFlags(cmd *cobra.Command, p *scale.Swarm, hostsFlag string) {
	cmd.Flags().IntVar(&p.Hosts, hostsFlag, 4_000, "number of real hosts, a multiple of 160; a thousand need about three cores and 8 GB")
	cmd.Flags().IntVar(&p.Shelves, "shelves", 600, "on each of them")
	cmd.Flags().IntVar(&p.Files, "files", 1, "in each group")
	cmd.Flags().DurationVar(&p.Deadline, "deadline", 30*time.Minute, "of their network; a run takes about one")
	addJoinFlags(cmd, &p.Joins)
}

// addJoinFlags is for the benchmarks that start this program again, as packs of hosts.
func addJoinFlags(cmd *cobra.Command, p *scale.Joins) {
	cmd.Flags().IntVar(&p.Keepers, "keepers", 8, "number of keepers that the hosts join; each needs two open files for each of its hosts")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		drill, err := os.Executable()
		p.PackArgv = []string{drill, "scale", "pack"}
		return err
	}
}

// withLayout has cmd run with the layout and the network that its flags name.
func withLayout(cmd *cobra.Command, c *common, run func(network string, l scale.Layout) error) *cobra.Command {
	var l scale.Layout
	f := cmd.Flags()
	network := f.String("network", "", "the `folder` that holdfast init made")
	f.IntVar(&l.Hosts, "hosts", 40_000, "in the whole swarm, a multiple of 40")
	f.IntVar(&l.Shelves, "shelves", 600, "on each host")
	f.IntVar(&l.Files, "files", 1, "in each group")
	f.IntVar(&l.Stuck, "stuck", 0, "groups whose rebuilds all hang, so that their lost seats never heal")
	f.StringSliceVar(&l.Machines, "machines", nil, "the IP `addresses` of those that run the hosts, in equal shares (default: loopback)")
	f.Uint8Var(&l.Subnet, "subnet", 100, "second byte of the hosts' loopback addresses")
	cmd.MarkFlagRequired("network")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if l.Seed = c.seed; !cmd.Flags().Changed("seed") {
			return errors.New("name the swarm's shelves with --seed: the same on every machine")
		}
		return run(*network, l)
	}
	return cmd
}

func newScalePack(c *common) *cobra.Command {
	var p scale.Pack
	cmd := newPiece("pack", "Run some of a swarm's hosts in this process, until interrupted")
	cmd.Flags().IntVar(&p.First, "first", 0, "number of the first host")
	cmd.Flags().IntVar(&p.Count, "count", 1, "number of hosts")
	cmd.Flags().DurationVar(&p.After, "after", 0, "wait so long once the keepers work, to start packs in waves")
	cmd.Flags().BoolVar(&p.Trash, "trash", false, "have each host ask all keepers about its trash once a grace, as in a full swarm")
	return withLayout(cmd, c, func(network string, l scale.Layout) error {
		p.Network, p.Layout = network, l
		return p.Run(cmd.Context(), newLog(cmd))
	})
}

func withObserver(cmd *cobra.Command, c *common, run func(*scale.Observer) error) *cobra.Command {
	return withLayout(cmd, c, func(network string, l scale.Layout) error {
		o, err := scale.Observe(network, l)
		if err != nil {
			return err
		}
		defer o.Close()
		return run(o)
	})
}

func newScaleFollow(c *common) *cobra.Command {
	cmd := newPiece("follow", "Sum up the status of a swarm of packs at every beat, until interrupted")
	keeper := cmd.Flags().Int("keeper", 1, "the one to ask, counting from 1")
	return withObserver(cmd, c, func(o *scale.Observer) error { return o.Follow(cmd.Context(), *keeper-1, newLog(cmd)) })
}

func newScaleFind(c *common) *cobra.Command {
	cmd := newPiece("find", "Wait until the keepers can say where every file of a swarm of packs is")
	return withObserver(cmd, c, func(o *scale.Observer) error { return o.Find(cmd.Context(), newLog(cmd)) })
}

func newScaleOperate(c *common) *cobra.Command {
	var t scale.Traffic
	cmd := newPiece("operate", "Store and fetch in a swarm of packs until interrupted, and print a line for each request")
	cmd.Flags().Float64Var(&t.Stores, "stores", 10, "a second, of new files")
	cmd.Flags().Float64Var(&t.Fetches, "fetches", 100, "a second, of the packs' files by Zipf's law")
	return withObserver(cmd, c, func(o *scale.Observer) error {
		figures, err := o.Operate(cmd.Context(), t, cmd.OutOrStdout())
		for _, f := range figures {
			newLog(cmd).Print(f)
		}
		return err
	})
}

func newScaleSeats(c *common) *cobra.Command {
	cmd := newPiece("seats", "Count the seats that packed hosts have kept, and those that have moved")
	keepers := cmd.Flags().Int("keepers", 1, "how many to ask, from the first on")
	return withObserver(cmd, c, func(o *scale.Observer) error {
		seats, err := o.Seats(cmd.Context(), max(1, *keepers))
		if err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "%d kept, %d healed, %d robbed, %d missing; %d still in region-0, and %d more that are stuck\n",
				seats.Kept, seats.Healed, seats.Robbed, seats.Missing, seats.Waiting, seats.Stuck)
			for _, example := range seats.Examples {
				fmt.Fprintln(cmd.OutOrStdout(), example)
			}
		}
		return err
	})
}
