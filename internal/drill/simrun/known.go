package simrun

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	// maxKnown keeps saved failures from becoming the usual way to pass.
	maxKnown = 10
	// knownSchedules is how many schedules a known failure gets to show its bug.
	knownSchedules = 16
)

// neverExcused are the promises whose breach is a lost file or a wrong answer.
var neverExcused = []string{"placed", "true-bytes", "readable", "no-quorum", "no-keeper", "remembered", "kept", "names"}

// LoadKnown reads the plans in a folder. Each is expected to fail, by a bug that is still open.
func LoadKnown(dir string) (known []Plan, _ error) {
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, file := range files {
		path := filepath.Join(dir, file.Name())
		if filepath.Ext(path) != ".json" {
			continue
		}
		switch p, err := LoadPlan(path); {
		case err != nil:
			return nil, err
		case p.Bug == "" || len(p.Breaks) == 0:
			return nil, fmt.Errorf("%s must name its bug, and the promises that it breaks", path)
		case slices.ContainsFunc(p.Breaks, func(name string) bool { return slices.Contains(neverExcused, name) }):
			return nil, fmt.Errorf("%s cannot be an expected failure: none may break any of %v", path, neverExcused)
		case slices.ContainsFunc(known, func(other Plan) bool { return other.Seed == p.Seed }):
			return nil, fmt.Errorf("%s is a second plan of seed %d", path, p.Seed)
		default:
			known = append(known, p)
		}
	}
	if len(known) > maxKnown {
		return nil, fmt.Errorf("%s has %d expected failures, and the limit is %d", dir, len(known), maxKnown)
	}
	return known, nil
}

// showBug runs a known failure under one schedule after another, from the saved one,
// until it fails. It passes only if it then breaks just the promises that it is known to.
func showBug(p Plan, run func(Plan) outcome) outcome {
	var cpu time.Duration
	for range knownSchedules {
		o := run(p)
		cpu += o.cpu
		if !o.passed {
			o.cpu = cpu
			return excuse(p, o)
		}
		p.Schedule++
	}
	return outcome{cpu: cpu, line: fmt.Sprintf("seed %d FAILED to show %s under %d schedules: delete its saved plan", p.Seed, p.Bug, knownSchedules)}
}

// excuse passes a failed run of a known failure, if it broke just the expected promises.
func excuse(known Plan, o outcome) outcome {
	if !o.passed && slices.Equal(o.broken(), known.Breaks) {
		o.line = strings.Replace(o.line, "FAILED", "expected failure "+known.Bug, 1)
		o.passed, o.expected = true, true
	}
	return o
}
