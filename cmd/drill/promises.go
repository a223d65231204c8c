package main

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/drill/netns"
	"github.com/ferrowood/holdfast/internal/drill/promises"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/drill/verdict"
)

func newPromises(c *common) *cobra.Command {
	o := promises.Full()
	batch := promises.Batch{Parallel: 1}
	var list, short, inside bool
	var seeds, faults string
	cmd := &cobra.Command{
		Use:   "promises",
		Short: "Check every promise while nodes crash, lie, stall and forget",
		Long: `Promises loads a swarm, injects faults from a seed, records what clients sent and
got and what lay on the hosts' disks, and judges the record against each promise.
It keeps the record and the nodes' logs of a seed that fails.

Without root or user namespaces it leaves out the faults that need them, and says so.`,
		Example: `  drill promises --list
  drill promises --seeds 1-50 --parallel 10
  drill promises --seed 7 --faults liar-stall,keeper-kill`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if list {
				return listPromises(cmd.OutOrStdout())
			}
			if short {
				rebase(cmd.Flags(), func() { o = promises.Short() })
			}
			if faults != "" {
				if o.Faults, err = promises.Choose(strings.Split(faults, ",")); err != nil {
					return err
				}
			}
			if inside {
				return runSeed(cmd, c, o)
			}
			batch.Dir, batch.Args, batch.Seeds = c.dir, os.Args[1:], []uint64{c.seed}
			if seeds != "" {
				if batch.Seeds, err = promises.ParseSeeds(seeds); err != nil {
					return err
				}
			}
			return batch.Run(cmd.Context(), cmd.OutOrStdout())
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	// --list shows what --faults takes. It is off because it runs nothing. Turn it on to choose faults. The gain was not
	// measured. See journal/promise-check.md.
	f.BoolVar(&list, "list", false, "print the promises and the faults")
	// --short ends in a minute on two cores. It is off because it leaves out most faults. Turn it on for a quick check, as make
	// test does. See journal/promise-check.md.
	f.BoolVar(&short, "short", false, "start from a small swarm and a few faults, for a minute, instead of the defaults shown")
	f.StringVar(&seeds, "seeds", "", "run these `seeds`, such as 1-50,77, instead of --seed")
	f.IntVar(&batch.Parallel, "parallel", batch.Parallel, "seeds at once; each takes about two cores and 1 GB of disk")
	// --keep lets a seed that passed be studied. It is off because the records fill the disk. Turn it on to compare a pass with
	// a failure. The gain was not measured. No journal entry covers it.
	f.BoolVar(&batch.Keep, "keep", false, "keep the records of seeds that pass, too")
	f.StringVar(&faults, "faults", "", "inject only these `kinds`, or families such as liar (default: the usual ones; see --list)")
	f.IntVar(&o.Swarm.Hosts, "hosts", o.Swarm.Hosts, "number of hosts")
	f.IntVar(&o.Swarm.Keepers, "keepers", 0, "number of keepers (default: one for every fourth seed, else three)")
	f.DurationVar(&o.Swarm.Deadline, "deadline", o.Swarm.Deadline, "the swarm's repair deadline")
	f.StringVar(&o.Swarm.Code, "code", "", "rs, msr or lanes (default: the product's, to which an odd seed changes from msr)")
	f.IntVar(&o.Swarm.K, "k", o.Swarm.K, "slots that give a file back")
	f.IntVar(&o.Swarm.N, "n", o.Swarm.N, "slots of a file")
	addLoadFlags(cmd, &o)
	// These two are not for users: the drill sets them on its own child, to say which namespaces it has. They gain nothing by
	// themselves, and no journal entry covers them.
	f.BoolVar(&inside, promises.InsideFlag, false, "")
	f.BoolVar(&o.OwnMounts, promises.MountsFlag, false, "")
	f.MarkHidden(promises.InsideFlag)
	f.MarkHidden(promises.MountsFlag)
	cmd.AddCommand(newPromisesLoad(c), newPromisesWatch(c), newPromisesJudge(), newPromisesFlood())
	return cmd
}

// newPromisesFlood is the process that a run starts for its flood.
func newPromisesFlood() *cobra.Command {
	var path string
	cmd := &cobra.Command{
		Use:         promises.FloodCommand,
		Hidden:      true,
		Annotations: withoutHoldfast,
		Args:        cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return recording(path, func(w *record.Writer) error {
				return promises.ServeFlood(cmd.Context(), cmd.InOrStdin(), cmd.OutOrStdout(), w)
			})
		},
	}
	cmd.Flags().StringVar(&path, "record", "", "append the record to this `file`")
	return cmd
}

func addLoadFlags(cmd *cobra.Command, o *promises.Options) {
	cmd.Flags().IntVar(&o.Least.Deadlines, "deadlines", o.Least.Deadlines, "how long the load lasts")
	cmd.Flags().Float64Var(&o.Stores, "stores", o.Stores, "stores a second")
	cmd.Flags().Float64Var(&o.Fetches, "fetches", o.Fetches, "fetches a second")
}

// runSeed is the process that a batch starts for one seed.
func runSeed(cmd *cobra.Command, c *common, o promises.Options) (err error) {
	if o.Network, err = netns.Enter(); err != nil && !errors.Is(err, netns.ErrUnsupported) {
		return err
	}
	o.Seed, o.Swarm.Holdfast, o.Swarm.Dir, o.Log = c.seed, c.holdfast, c.dir, slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
	return recording(filepath.Join(c.dir, promises.RecordFile), func(w *record.Writer) error {
		o.Record = w
		return promises.Run(cmd.Context(), o)
	})
}

func recording(path string, write func(*record.Writer) error) error {
	w, err := record.Append(path)
	if err != nil {
		return err
	}
	return errors.Join(write(w), w.Close())
}

func listPromises(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "Promises (internal/drill/verdict/doc.go says when each applies):")
	for _, p := range verdict.Promises {
		fmt.Fprintf(table, "  %s\t%s\n", p.Name, p.Text)
	}
	fmt.Fprintln(table, "\nFaults, and whether they run in the simulator, on processes or on both:")
	for _, kind := range promises.Kinds {
		fmt.Fprintf(table, "  %s\t%s\t%s\n", kind.Name, kind.Where(), kind.Text)
	}
	return table.Flush()
}
