package main

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/drill/promises"
	"github.com/ferrowood/holdfast/internal/drill/simrun"
)

func newSim(c *common) *cobra.Command {
	batch := simrun.Batch{Parallel: runtime.GOMAXPROCS(0)}
	var seeds, faults, known string
	var profile bool
	cmd := &cobra.Command{
		Use:   "sim",
		Short: "Check every promise in the simulator, where each seed replays exactly",
		Long: `Sim runs the real keepers, hosts and clients in memory, at the true deadline, under
the load, the faults and the judge of "drill promises". A seed draws the swarm's
shape, its code and its faults. It needs Go, and must be run in the repository.`,
		Example: `  drill sim --seeds 1-1000
  drill sim --seeds 7 --keep --dir /tmp/seven`,
		Args:        cobra.NoArgs,
		Annotations: withoutHoldfast,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if batch.Seeds, err = promises.ParseSeeds(seeds); err != nil {
				return err
			}
			if known != "" {
				text, err := os.ReadFile(known)
				if err != nil {
					return err
				} else if batch.Known, err = simrun.ParseKnown(string(text)); err != nil {
					return err
				}
			}
			batch.Dir = cmp.Or(c.dir, filepath.Join(os.TempDir(), "holdfast-sim"))
			batch.Args = []string{"-faults", faults, fmt.Sprint("-profile=", profile)}
			return batch.Run(cmd.Context(), cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	f := cmd.Flags()
	f.StringVar(&seeds, "seeds", "1", "run these `seeds`, such as 1-50,77")
	f.IntVar(&batch.Parallel, "parallel", batch.Parallel, "seeds at once")
	f.IntVar(&batch.Replays, "replays", 0, "run the first `N` seeds twice, and fail any that ends differently")
	f.StringVar(&known, "known", "", "a `file` of the seeds that are expected to fail, and how")
	// --keep lets a seed that passed be studied. It is off because the traces fill the disk, and a seed can be replayed. Turn
	// it on to compare two runs. The gain was not measured. See journal/a-simulator-that-replays.md.
	f.BoolVar(&batch.Keep, "keep", false, "keep the traces of seeds that pass, too")
	f.StringVar(&faults, "faults", "", "inject these `kinds` instead of those that each seed draws")
	// --profile shows where a seed's processor time goes. It is off because it writes a profile for each seed. Turn it on when
	// the simulator has become slow. The gain was not measured. See journal/a-faster-simulator.md.
	f.BoolVar(&profile, "profile", false, "profile each seed's use of the processor")
	return cmd
}
