// Package simrun builds the simulator with a seeded runtime, and runs seeds of it,
// each in a process of its own.
package simrun

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/promises"
	"github.com/ferrowood/holdfast/internal/sim/seeded/overlay"
)

// TraceFile has the nodes' logs and the faults, in the order in which they happened.
const TraceFile = "trace.log"

// longestRun is the real time after which a seed is taken to hang. Most take seconds.
const longestRun = 20 * time.Minute

// A replay collects garbage more often than the first run, so that whatever depends on
// the collector, on addresses or on preemption has the best chance to differ.
const usualGC, replayGC = "GOGC=400", "GOGC=70"

// Batch is some seeds to run.
type Batch struct {
	Seeds    []uint64
	Parallel int
	Replays  int      // how many of the seeds are run twice, and must end alike
	Args     []string // for each run, beside its seed and folder
	Dir      string   // gets a folder for each seed
	Keep     bool     // the folders of seeds that pass
	Known    map[uint64]Known
}

// Run prints a line for each seed as it ends, and tells of the failures on log.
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
	var mu sync.Mutex
	var failed []uint64
	var expected int
	var used time.Duration
	began := time.Now()
	err = load.Each(ctx, b.Seeds, b.Parallel, func(ctx context.Context, i int, seed uint64) error {
		dir := filepath.Join(b.Dir, fmt.Sprint("seed-", seed))
		line, ok, cpu := b.runSeed(ctx, program, seed, dir, usualGC)
		again := line
		if i < b.Replays {
			again, _, _ = b.runSeed(ctx, program, seed, filepath.Join(dir, "again"), replayGC)
		}
		known, isKnown := b.Known[seed]
		if again != line {
			line, ok = fmt.Sprintf("seed %d FAILED to replay: %q, and then %q", seed, line, again), false
		} else if isKnown {
			line, ok = known.judge(seed, line, ok)
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		mu.Lock()
		defer mu.Unlock()
		used += cpu
		if fmt.Fprintln(out, line); !ok {
			failed = append(failed, seed)
			fmt.Fprintf(log, "  see %s; repeat it with: make sim SEEDS=%d\n", dir, seed)
			return nil
		} else if isKnown {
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
	fmt.Fprintf(log, "sim: %d passed, %d failed\n", len(b.Seeds)-len(failed)-expected, len(failed))
	if expected > 0 {
		fmt.Fprintf(log, "%d more failed as expected, by bugs that are still open.\n", expected)
	}
	fmt.Fprintf(log, "That took %v: %.0f seeds an hour, at %.1f s of processor each.\n",
		took.Round(time.Second), float64(len(b.Seeds))/took.Hours(), used.Seconds()/float64(len(b.Seeds)))
	if len(failed) > 0 {
		return fmt.Errorf("seeds %v failed", failed)
	}
	return nil
}

// Storm plays a storm in the simulator, and prints its figures on out. It must be
// called inside the repository. If p.Dir is set, that gets the record and the trace.
func Storm(ctx context.Context, p promises.Storm, out, log io.Writer) error {
	work, err := os.MkdirTemp("", "holdfast-sim-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(work)
	program, errBuild := build(ctx, work)
	params, errParams := json.Marshal(p)
	dir := cmp.Or(p.Dir, work)
	if err := errors.Join(errBuild, errParams, os.MkdirAll(dir, 0o755)); err != nil {
		return err
	}
	cmd := exec.CommandContext(ctx, program, "-test.timeout", "0", "-seed", fmt.Sprint(p.Seed), "-dir", dir, "-storm", string(params))
	cmd.Env = slices.Concat(os.Environ(), overlay.Env, []string{"GOGC=50"}) // The heap is mostly the disks.
	cmd.Stdout, cmd.Stderr = out, log
	return cmd.Run()
}

func build(ctx context.Context, dir string) (program string, _ error) {
	env, err := exec.CommandContext(ctx, "go", "env", "GOROOT", "GOVERSION").Output()
	if err != nil {
		return "", fmt.Errorf("the simulator is built with Go: %w", err)
	}
	root, version, _ := strings.Cut(strings.TrimSpace(string(env)), "\n")
	patches, err := overlay.Write(dir, strings.TrimSpace(root), version)
	if err != nil {
		return "", err
	}
	program = filepath.Join(dir, "sim.exe")
	cmd := exec.CommandContext(ctx, "go", "test", "-c", "-vet=off", "-tags=seeded", "-overlay="+patches, "-o", program, "github.com/ferrowood/holdfast/internal/drill/simrun")
	cmd.Env = append(os.Environ(), "CGO_ENABLED=0")
	if said, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build the simulator: %w\n%s", err, said)
	}
	return program, nil
}

// runSeed returns the seed's line, and the processor time that it took.
func (b Batch) runSeed(ctx context.Context, program string, seed uint64, dir, gc string) (line string, ok bool, cpu time.Duration) {
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o755)); err != nil {
		return fmt.Sprintf("seed %d FAILED %v", seed, err), false, 0
	}
	cmd := exec.CommandContext(ctx, program, append([]string{"-test.timeout", longestRun.String(), "-seed", fmt.Sprint(seed), "-dir", dir}, b.Args...)...)
	cmd.Env = slices.Concat(os.Environ(), overlay.Env, []string{gc})
	said, err := cmd.CombinedOutput()
	if ended := cmd.ProcessState; ended != nil {
		cpu = ended.UserTime() + ended.SystemTime()
	}
	line, _, _ = strings.Cut(string(said), "\n")
	if !strings.HasPrefix(line, fmt.Sprint("seed ", seed, " ")) {
		_ = os.WriteFile(filepath.Join(dir, "crash.txt"), said, 0o644) // Its first line is printed anyway.
		return fmt.Sprintf("seed %d FAILED %s", seed, cmp.Or(line, fmt.Sprint(err))), false, cpu
	}
	return line, err == nil, cpu
}
