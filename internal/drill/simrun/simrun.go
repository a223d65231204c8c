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
	"time"

	"github.com/ferrowood/holdfast/internal/drill/promises"
	"github.com/ferrowood/holdfast/internal/sim/seeded/overlay"
)

// TraceFile has the nodes' logs and the faults, in the order in which they happened.
const TraceFile = "trace.log"

// onlyTestSeed keeps the package's own tests from running in the simulator's program.
const onlyTestSeed = "-test.run=^TestSeed$"

// longestRun is the real time after which a seed is taken to hang. Most take seconds.
const longestRun = 20 * time.Minute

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
	cmd := exec.CommandContext(ctx, program, onlyTestSeed, "-test.timeout", "0", "-seed", fmt.Sprint(p.Seed), "-dir", dir, "-storm", string(params))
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

// outcome is how a run ended.
type outcome struct {
	line     string // "seed N ok CHECKSUM", or "seed N FAILED ..."
	passed   bool
	expected bool // it passed only as a known failure
	cpu      time.Duration
}

// broken returns the promises that the run broke. A crash breaks none.
func (o outcome) broken() []string {
	_, after, found := strings.Cut(o.line, " BROKE ")
	if !found {
		return nil
	}
	names, _, _ := strings.Cut(after, ":")
	return strings.Split(names, ", ")
}

// simulate runs a plan in a process of its own. It empties dir first, and leaves
// the plan there, with the promises that it broke.
func simulate(ctx context.Context, program string, p Plan, dir, gc string, profile bool) (o outcome) {
	planPath := filepath.Join(dir, PlanFile)
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o755), p.save(planPath)); err != nil {
		return outcome{line: fmt.Sprintf("seed %d FAILED %v", p.Seed, err)}
	}
	cmd := exec.CommandContext(ctx, program, onlyTestSeed, "-test.timeout", longestRun.String(),
		"-seed", fmt.Sprint(p.Seed), "-schedule", fmt.Sprint(p.Schedule), "-dir", dir, fmt.Sprint("-profile=", profile))
	cmd.Env = slices.Concat(os.Environ(), overlay.Env, []string{gc})
	said, err := cmd.CombinedOutput()
	if ended := cmd.ProcessState; ended != nil {
		o.cpu = ended.UserTime() + ended.SystemTime()
	}
	o.line, _, _ = strings.Cut(string(said), "\n")
	if !strings.HasPrefix(o.line, fmt.Sprint("seed ", p.Seed, " ")) {
		_ = os.WriteFile(filepath.Join(dir, "crash.txt"), said, 0o644) // Its first line is printed anyway.
		o.line = fmt.Sprintf("seed %d FAILED %s", p.Seed, cmp.Or(o.line, fmt.Sprint(err)))
		return o
	}
	if o.passed = err == nil; !o.passed {
		p.Breaks = o.broken()
		_ = p.save(planPath) // The line names those promises too.
	}
	return o
}
