package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/drill/netns"
	"github.com/ferrowood/holdfast/internal/drill/scale"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

func newScale(c *common) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "scale",
		Short: "Time the target's counts: proofs, files, moves and slots",
		Long: `Each of these makes a folder under --dir, and removes it. They need Linux, and a
holdfast of the drill's own version. docs/performance.md has the results.`,
	}
	cmd.AddCommand(newScaleProofs(c), newScaleSums(c), newScaleKeepers(c), newScaleCatalog(c), newScaleStorm(c), newScaleMirrors(c), newScaleMember(c), newScaleHost(c))
	cmd.AddCommand(newScaleJoins(c), newScaleSwarm(c), newScaleGrowth(c))
	cmd.AddCommand(newScalePack(c), newScaleFollow(c), newScaleFind(c), newScaleOperate(c), newScaleSeats(c))
	return cmd
}

type benchmark interface {
	Run(context.Context, scale.Bench) ([]scale.Figure, error)
}

func benchmarkCommand(c *common, use, short string, b benchmark) *cobra.Command {
	return &cobra.Command{
		Use: use, Short: short, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			bench := scale.Bench{Holdfast: c.holdfast, Dir: c.dir, Seed: c.seed, Log: newLog(cmd)}
			bench.Log.Printf("seed %d", c.seed)
			figures, err := b.Run(cmd.Context(), bench)
			for _, f := range figures {
				fmt.Fprintln(cmd.OutOrStdout(), f)
			}
			return err
		},
	}
}

func addProofFlags(cmd *cobra.Command, p *scale.Proofs) {
	f := cmd.Flags()
	f.IntVar(&p.Hosts, "hosts", p.Hosts, "for each keeper, at least 24")
	f.IntVar(&p.Groups, "groups", p.Groups, "for each keeper")
	f.IntVar(&p.Files, "files", p.Files, "in a group")
	f.Var(&p.Size, "size", "of each file")
	f.DurationVar(&p.Deadline, "deadline", p.Deadline, "every shelf is challenged in each 120th of it")
	f.DurationVar(&p.For, "for", p.For, "how long to time a swarm")
}

func newScaleProofs(c *common) *cobra.Command {
	p := &scale.Proofs{Hosts: 48, Groups: 16, Files: 60, Size: unit.MiB, Deadline: time.Minute, For: 30 * time.Second}
	cmd := benchmarkCommand(c, "proofs", "Have real shelves proved to one keeper (3.5 GB)", p)
	addProofFlags(cmd, p)
	return cmd
}

func newScaleSums(c *common) *cobra.Command {
	p := &scale.Sums{Proofs: scale.Proofs{Hosts: 48, Groups: 16, Files: 60, Size: unit.MiB, Deadline: time.Minute, For: 30 * time.Second}}
	cmd := benchmarkCommand(c, "sums", "Have one swarm proved by Merkle proofs, and then by sums (3.5 GB)", p)
	cmd.PreRunE = func(*cobra.Command, []string) (err error) {
		p.Network, err = netns.Enter()
		return err
	}
	addProofFlags(cmd, &p.Proofs)
	cmd.Flags().DurationVar(&p.Period, "period", 0, "between two challenges of a shelf (default: a 120th of the deadline)")
	cmd.Flags().Var(&p.KeeperLink, "keeper-link", "then cap the keeper's download at this, and remove a stolen keeper")
	return cmd
}

func newScaleKeepers(c *common) *cobra.Command {
	p := &scale.Keepers{Proofs: scale.Proofs{Hosts: 72, Groups: 12, Files: 60, Size: 128 * unit.KiB, Deadline: time.Minute, For: 30 * time.Second}}
	cmd := benchmarkCommand(c, "keepers", "Saturate one keeper with proofs, and then several (3 GB, 6 cores)", p)
	addProofFlags(cmd, &p.Proofs)
	cmd.Flags().IntVar(&p.Keepers, "keepers", 8, "number of keepers in the second swarm")
	cmd.Flags().IntVar(&p.Members, "members", 1, "how many of them are members of etcd; with none, it runs in the drill")
	cmd.Flags().Float64Var(&p.Share, "share", 0.07, "of a core, for each keeper")
	return cmd
}

func addSizeFlags(cmd *cobra.Command, size *scale.Size) {
	cmd.Flags().IntVar(&size.Hosts, "hosts", 40_000, "number of hosts, at least 100")
	cmd.Flags().IntVar(&size.Groups, "groups", 1_000_000, "number of groups, of 60 files each")
}

func newScaleCatalog(c *common) *cobra.Command {
	p := &scale.Catalog{}
	cmd := benchmarkCommand(c, "catalog", "Give a keeper 60 million files to index and find, and then a storm (12 GB)", p)
	addSizeFlags(cmd, &p.Size)
	cmd.Flags().IntVar(&p.Lookups, "lookups", 500_000, "files to look up in batches; a quarter as many are looked up alone")
	return cmd
}

func newScaleStorm(c *common) *cobra.Command {
	p := &scale.Storm{}
	cmd := benchmarkCommand(c, "storm", "Plan and commit the moves for a twentieth of the hosts (5 GB)", p)
	cmd.Annotations = withoutHoldfast
	addSizeFlags(cmd, &p.Size)
	cmd.Flags().IntVar(&p.Members, "members", 3, "of etcd")
	return cmd
}

func newScaleMirrors(c *common) *cobra.Command {
	p := &scale.Mirrors{}
	cmd := benchmarkCommand(c, "mirrors", "Time a store's calls to a full catalog, while many keepers write a storm's moves (20 GB of memory)", p)
	cmd.Annotations = withoutHoldfast
	addSizeFlags(cmd, &p.Size)
	f := cmd.Flags()
	f.IntVar(&p.Keepers, "keepers", 8, "that each mirror the catalog, and write their share of the moves")
	f.Float64SliceVar(&p.Rates, "moves", []float64{1800, 3600}, "a second, in each step")
	f.DurationVar(&p.For, "for", 30*time.Second, "how long a step lasts")
	f.StringSliceVar(&p.Cores, "member-cores", nil, "of each of the three members, such as 0-3,4-7,8-11. Each step is then repeated while other programs fill those")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		drill, err := os.Executable()
		p.MemberArgv = []string{drill, "scale", "member"}
		return err
	}
	return cmd
}

func newScaleMember(c *common) *cobra.Command {
	cmd := newPiece("member --dir KEEPER", "Run a keeper's member of etcd and nothing else, until interrupted")
	cmd.Hidden = true
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return scale.RunMember(cmd.Context(), c.dir) }
	return cmd
}

func newScaleHost(c *common) *cobra.Command {
	p := &scale.Idle{Size: 512 * unit.KiB}
	cmd := benchmarkCommand(c, "host", "Watch an idle host that holds the target's slots (3 GB)", p)
	f := cmd.Flags()
	f.IntVar(&p.Slots, "slots", 36_000, "that it holds")
	f.Var(&p.Size, "size", "of each file")
	f.DurationVar(&p.For, "for", 3*time.Minute, "how long to watch it")
	return cmd
}
