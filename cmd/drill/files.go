package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/files"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

// filesDrill holds the flags of `drill files`.
type filesDrill struct {
	*common
	listing, via              string
	options                   swarm.Options
	small, lone, large, giant files.Case
	huge                      bool
	hugeSize                  unit.Size
}

func newFiles(c *common) *cobra.Command {
	d := filesDrill{
		common:   c,
		small:    files.Case{Name: "small", Size: 256 * unit.KiB},
		lone:     files.Case{Name: "lone", AtOnce: 1},
		large:    files.Case{Name: "large", Size: 256 * unit.MiB, AtOnce: 1},
		giant:    files.Case{Name: "giant", Size: 2 * unit.GiB, AtOnce: 1},
		hugeSize: 4 * unit.GiB,
	}
	cmd := &cobra.Command{
		Use:   "files",
		Short: "Time storing and fetching many small files and a few large ones",
		Long: `Files stores fresh files in a swarm, fetches them and checks every byte. CPU is
that of all the product's processes together, and the drill's too if it runs a part itself.

--via says how the files go:
  gateway   through the swarm's gateway
  package   through the Go package that this drill was built with
  floor     to no swarm: a large file's slots are only sent, hashed and synced
  a URL     to an S3 bucket that anyone may write to, for comparison`,
		Example: `  drill files
  drill files --keepers 3 --giant 1 --holdfast old/holdfast
  drill files --huge
  drill files --swarm my-swarm/swarm.json --large 0`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			results, err := d.run(cmd.Context(), newLog(cmd))
			for _, r := range results {
				fmt.Fprintln(cmd.OutOrStdout(), r)
			}
			return err
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&d.listing, "swarm", "", "use the running swarm of this `swarm.json` instead of starting one")
	f.StringVar(&d.via, "via", "gateway", "gateway, package, floor or a bucket's URL")
	f.IntVar(&d.options.Hosts, "hosts", 40, "number of hosts")
	f.IntVar(&d.options.Keepers, "keepers", 1, "number of keepers")
	f.StringVar(&d.options.Code, "code", "", "rs, msr or lanes (default: the product's)")
	f.IntVar(&d.small.Count, "small", 2000, "number of small files")
	f.Var(&d.small.Size, "small-size", "of each")
	f.IntVar(&d.small.AtOnce, "at-once", 32, "small files in flight")
	f.IntVar(&d.lone.Count, "lone", 200, "number of small files that are then sent one at a time")
	f.IntVar(&d.large.Count, "large", 4, "number of large files, sent one at a time")
	f.Var(&d.large.Size, "large-size", "of each")
	f.IntVar(&d.giant.Count, "giant", 0, "number of files of several parts, sent one at a time")
	f.Var(&d.giant.Size, "giant-size", "of each")
	// --huge shows that memory does not grow with the file: 4 GiB peaked at 64 MiB in and 82 MiB out. It is off because it
	// needs 17 GB of disk. Turn it on after a change to how the client buffers. See journal/when-a-client-stops-waiting.md.
	f.BoolVar(&d.huge, "huge", false, "instead, put and get one file, and show the client's peak memory (takes four times its size on disk)")
	f.Var(&d.hugeSize, "huge-size", "of that file")
	return cmd
}

func (d filesDrill) run(ctx context.Context, log *log.Logger) (results []files.Result, err error) {
	if d.small.AtOnce < 1 || min(d.small.Size, d.large.Size, d.giant.Size, d.hugeSize) < 1 {
		return nil, errors.New("--at-once and the sizes must be above zero")
	} else if d.huge && d.via != "gateway" {
		return nil, errors.New("--huge goes through the commands, so it takes no --via")
	}
	log.Printf("seed %d", d.seed)
	switch {
	case strings.HasPrefix(d.via, "http"):
		return d.time(ctx, log, files.Bucket(d.via))
	case d.via == "floor":
		floor, err := files.StartFloor(d.dir)
		if err != nil {
			return nil, err
		}
		defer floor.Close()
		return d.time(ctx, log, floor.Target())
	case d.via != "gateway" && d.via != "package":
		return nil, fmt.Errorf("--via %s: choose gateway, package, floor or a bucket's URL", d.via)
	}
	s, err := d.swarm(ctx)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	if d.huge {
		return files.Huge(ctx, s, load.NewRand(d.seed, 0), d.hugeSize)
	} else if d.via == "gateway" {
		return d.time(ctx, log, files.Gateway(s))
	}
	c, err := client.Open(s.Config)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	return d.time(ctx, log, files.Package(s, c))
}

func (d filesDrill) time(ctx context.Context, log *log.Logger, target files.Target) (results []files.Result, _ error) {
	rng := load.NewRand(d.seed, 0)
	d.lone.Size = d.small.Size
	for _, c := range []files.Case{d.small, d.lone, d.large, d.giant} {
		if c.Count <= 0 {
			continue
		}
		log.Printf("%s: %v", c.Name, c)
		some, err := c.Run(ctx, target, rng)
		if err != nil {
			return results, err
		}
		results = append(results, some...)
	}
	return results, nil
}

func (d filesDrill) swarm(ctx context.Context) (*swarm.Swarm, error) {
	if d.listing != "" {
		return swarm.Attach(d.holdfast, d.listing)
	}
	os.Unsetenv(cacheVar) // Each file is read once, so the cache only costs, as it would an operator.
	d.options.Holdfast, d.options.Dir = d.holdfast, d.dir
	return swarm.Start(ctx, d.options)
}
