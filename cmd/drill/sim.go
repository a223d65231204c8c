package main

import (
	"cmp"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/drill/promises"
	"github.com/ferrowood/holdfast/internal/drill/simrun"
)

func newSim(c *common) *cobra.Command {
	batch := simrun.Batch{Parallel: runtime.GOMAXPROCS(0)}
	var seeds, faults, known, planFile string
	var schedule uint64
	cmd := &cobra.Command{
		Use:   "sim",
		Short: "Check every promise in the simulator, where each seed replays exactly",
		Long: `Sim runs the real keepers, hosts and clients in memory, at the true deadline, under
the load, the faults and the judge of "drill promises". A seed draws the swarm's
shape, its code and its faults. It needs Go, and must be run in the repository.`,
		Example: `  drill sim --seeds 1-1000
  drill sim --seeds 7 --keep --dir /tmp/seven
  drill sim --plan /tmp/seven/seed-7/plan.json --schedule 3`,
		Args:        cobra.NoArgs,
		Annotations: withoutHoldfast,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if batch.Plans, err = choosePlans(seeds, faults, planFile); err != nil {
				return err
			}
			if cmd.Flags().Changed("schedule") {
				for i := range batch.Plans {
					batch.Plans[i].Schedule = schedule
				}
			}
			if known != "" {
				if batch.Known, err = simrun.LoadKnown(known); err != nil {
					return err
				}
			}
			batch.Dir = cmp.Or(c.dir, filepath.Join(os.TempDir(), "holdfast-sim"))
			return batch.Run(cmd.Context(), cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	f := cmd.Flags()
	f.StringVar(&seeds, "seeds", "1", "run these `seeds`, such as 1-50,77")
	f.IntVar(&batch.Parallel, "parallel", batch.Parallel, "seeds at once")
	f.IntVar(&batch.Replays, "replays", 0, "run the first `N` seeds twice, and fail any that ends differently")
	f.StringVar(&known, "known", "", "a `folder` of saved plans, each of which must still show its bug")
	f.StringVar(&planFile, "plan", "", "run the plan saved in this `file`, instead of seeds")
	f.Uint64Var(&schedule, "schedule", 0, "run the same faults under the `N`th other order of goroutines, and other keys")
	// --keep lets a seed that passed be studied. It is off because the traces fill the disk, and a seed can be replayed. Turn
	// it on to compare two runs. The gain was not measured. See journal/a-simulator-that-replays.md.
	f.BoolVar(&batch.Keep, "keep", false, "keep the traces of seeds that pass, too")
	f.StringVar(&faults, "faults", "", "inject these `kinds` instead of those that each seed draws")
	// --profile shows where a seed's processor time goes. It is off because it writes a profile for each seed. Turn it on when
	// the simulator has become slow. The gain was not measured. See journal/a-faster-simulator.md.
	f.BoolVar(&batch.Profile, "profile", false, "profile each seed's use of the processor")
	cmd.MarkFlagsMutuallyExclusive("plan", "seeds")
	cmd.MarkFlagsMutuallyExclusive("plan", "faults")
	return cmd
}

func choosePlans(seedList, faults, planFile string) (plans []simrun.Plan, _ error) {
	if planFile != "" {
		p, err := simrun.LoadPlan(planFile)
		return []simrun.Plan{p}, err
	}
	seeds, err := promises.ParseSeeds(seedList)
	if err != nil {
		return nil, err
	}
	var named []promises.Kind
	if faults != "" {
		if named, err = promises.Choose(strings.Split(faults, ",")); err != nil {
			return nil, err
		}
	}
	for _, seed := range seeds {
		plans = append(plans, simrun.Plan{Simulation: promises.Draw(seed, named...)})
	}
	return plans, nil
}
