package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/drill/files"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

// filesDrill holds the flags of `drill files`.
type filesDrill struct {
	*common
	listing      string
	options      swarm.Options
	small, large files.Case
	huge         bool
	hugeSize     unit.Size
}

func newFiles(c *common) *cobra.Command {
	d := filesDrill{
		common:   c,
		small:    files.Case{Name: "small", Size: 256 * unit.KiB},
		large:    files.Case{Name: "large", Size: 256 * unit.MiB, AtOnce: 1},
		hugeSize: 4 * unit.GiB,
	}
	cmd := &cobra.Command{
		Use:   "files",
		Short: "Time storing and fetching many small files and a few large ones",
		Long: `Files stores fresh files through a swarm's gateway, fetches them and checks
every byte. CPU is that of all the product's processes together.`,
		Example: `  drill files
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
	f.IntVar(&d.options.Hosts, "hosts", 40, "number of hosts")
	f.IntVar(&d.options.Keepers, "keepers", 1, "number of keepers")
	f.StringVar(&d.options.Code, "code", "", "rs, msr or lanes (default: the product's)")
	f.IntVar(&d.small.Count, "small", 2000, "number of small files")
	f.Var(&d.small.Size, "small-size", "of each")
	f.IntVar(&d.small.AtOnce, "at-once", 32, "small files in flight")
	f.IntVar(&d.large.Count, "large", 4, "number of large files, sent one at a time")
	f.Var(&d.large.Size, "large-size", "of each")
	// --huge shows that memory does not grow with the file: 4 GiB peaked at 64 MiB in and 82 MiB out. It is off because it
	// needs 17 GB of disk. Turn it on after a change to how the client buffers. See journal/when-a-client-stops-waiting.md.
	f.BoolVar(&d.huge, "huge", false, "instead, put and get one file, and show the client's peak memory (takes four times its size on disk)")
	f.Var(&d.hugeSize, "huge-size", "of that file")
	return cmd
}

func (d filesDrill) run(ctx context.Context, log *log.Logger) (results []files.Result, err error) {
	if d.small.AtOnce < 1 || min(d.small.Size, d.large.Size, d.hugeSize) < 1 {
		return nil, errors.New("--at-once and the sizes must be above zero")
	}
	s, err := d.swarm(ctx)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	log.Printf("%d hosts, seed %d", len(s.Hosts()), d.seed)
	rng := load.NewRand(d.seed, 0)
	if d.huge {
		return files.Huge(ctx, s, rng, d.hugeSize)
	}
	for _, c := range []files.Case{d.small, d.large} {
		if c.Count <= 0 {
			continue
		}
		log.Printf("%s: %v", c.Name, c)
		some, err := c.Run(ctx, s, rng)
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
