package simrun

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/promises"
)

// A replay collects garbage more often than the first run, so that whatever depends on
// the collector, on addresses or on preemption has the best chance to differ.
const usualGC, replayGC = "GOGC=400", "GOGC=70"

// fullGC is for a full swarm, whose heap is mostly its disks.
const fullGC = "GOGC=120"

// Batch is some plans to run.
type Batch struct {
	Plans    []Plan
	Known    []Plan // are run too, and must still show their bugs
	Parallel int
	Replays  int    // how many of Plans are run twice, and must end alike
	Dir      string // gets a folder for each run
	Keep     bool   // the folders of runs that pass
	Profile  bool
}

// simulator runs one plan in a folder, with a setting of the garbage collector.
type simulator func(ctx context.Context, p Plan, dir, gc string) outcome

// Run prints a line for each plan as it ends, and tells of the failures on log.
// It must be called inside the repository.
func (b Batch) Run(ctx context.Context, out, log io.Writer) error {
	work, err := os.MkdirTemp("", "holdfast-sim-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(work)
	program, err := build(ctx, work)
	if err != nil {
		return err
	}
	return b.runWith(ctx, out, log, func(ctx context.Context, p Plan, dir, gc string) outcome {
		return simulate(ctx, program, p, dir, gc, b.Profile)
	})
}

func (b Batch) runWith(ctx context.Context, out, log io.Writer, run simulator) error {
	var mu sync.Mutex
	var failed []uint64
	var expected int
	var used time.Duration
	began := time.Now()
	all := slices.Concat(b.Known, b.Plans) // Known failures may take many runs, so they start first.
	err := load.Each(ctx, all, b.Parallel, func(ctx context.Context, i int, p Plan) error {
		var o outcome
		dir := filepath.Join(b.Dir, fmt.Sprint("seed-", p.Seed))
		if i < len(b.Known) {
			dir += "-known"
			o = showBug(p, func(p Plan) outcome { return run(ctx, p, dir, usualGC) })
		} else {
			o = b.runPlan(ctx, run, p, dir, i-len(b.Known) < b.Replays)
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		mu.Lock()
		defer mu.Unlock()
		used += o.cpu
		if fmt.Fprintln(out, o.line); !o.passed {
			failed = append(failed, p.Seed)
			fmt.Fprintf(log, "  see %s; repeat it with: drill sim --plan %s\n", dir, filepath.Join(dir, PlanFile))
			return nil
		} else if o.expected {
			expected++
		}
		if !b.Keep {
			return os.RemoveAll(dir)
		}
		return nil
	})
	if err != nil {
		return err
	}
	took := time.Since(began)
	fmt.Fprintf(log, "sim: %d passed, %d failed\n", len(all)-len(failed)-expected, len(failed))
	if expected > 0 {
		fmt.Fprintf(log, "%d more failed as expected, by bugs that are still open.\n", expected)
	}
	fmt.Fprintf(log, "That took %v: %.0f seeds an hour, at %.1f s of processor each.\n",
		took.Round(time.Second), float64(len(all))/took.Hours(), used.Seconds()/float64(len(all)))
	if len(failed) > 0 {
		return fmt.Errorf("seeds %v failed", failed)
	}
	return nil
}

// runPlan runs a plan, and its replay beside it. A failure is excused only if that very
// plan is a known failure. It is never excused for its seed alone.
func (b Batch) runPlan(ctx context.Context, run simulator, p Plan, dir string, replay bool) outcome {
	var again outcome
	var replaying sync.WaitGroup
	replayDir := dir + "-again"
	if replay {
		replaying.Go(func() { again = run(ctx, p, replayDir, replayGC) })
	}
	gc := usualGC
	if p.Past != (promises.Past{}) {
		gc = fullGC
	}
	o := run(ctx, p, dir, gc)
	if replaying.Wait(); replay && again.line != o.line {
		return outcome{cpu: o.cpu, line: fmt.Sprintf("seed %d FAILED to replay: %q, and then %q", p.Seed, o.line, again.line)}
	}
	_ = os.RemoveAll(replayDir) // It holds nothing that dir lacks.
	for _, known := range b.Known {
		if known.hasFaultsOf(p) {
			return excuse(known, o)
		}
	}
	return o
}
