package field

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/load"
)

// Usage is what one machine's processes have cost since the last sample.
type Usage struct {
	Machine string          `json:"machine"`
	Span    time.Duration   `json:"span"`
	Roles   map[string]Cost `json:"roles"` // by command; "machine" is the whole, the kernel included
}

// Cost is that of all the processes in one role.
type Cost struct {
	Count   int     `json:"n"`
	CPU     float64 `json:"cpu"`    // seconds
	Memory  int64   `json:"memory"` // anonymous, in all
	Largest int64   `json:"largest"`
}

// process is a reading of one process, or of the whole machine.
type process struct {
	role   string
	cpu    float64 // since it started
	memory int64
}

// Sample records this machine's usage until ctx ends.
func Sample(ctx context.Context, machine string, every time.Duration, record *Recorder) error {
	before, err := readProcesses()
	for last := time.Now(); err == nil && load.Sleep(ctx, every) == nil; {
		var now map[int]process
		if now, err = readProcesses(); err == nil {
			record.add(Event{Usage: &Usage{machine, time.Since(last), costs(before, now)}})
			before, last = now, time.Now()
		}
	}
	return err
}

func costs(before, now map[int]process) map[string]Cost {
	roles := map[string]Cost{}
	for pid, p := range now {
		c := roles[p.role]
		roles[p.role] = Cost{c.Count + 1, c.CPU + p.cpu - before[pid].cpu, c.Memory + p.memory, max(c.Largest, p.memory)}
	}
	return roles
}

// PrintUsage writes what a process of each role cost between two times.
func PrintUsage(w io.Writer, events []Event, from, to time.Time) {
	type sum struct {
		cpu, busiest, memory, seconds float64
		largest                       int64
		counts                        map[string]int // the most, by machine
	}
	sums := map[string]sum{}
	for _, e := range events {
		if e.Usage == nil || e.At.Add(-e.Usage.Span).Before(from) || e.At.After(to) {
			continue
		}
		for role, c := range e.Usage.Roles {
			if role == wholeMachine {
				role += " of " + e.Usage.mainRole() + "s"
			}
			s, span := sums[role], e.Usage.Span.Seconds()
			if s.counts == nil {
				s.counts = map[string]int{}
			}
			s.cpu, s.busiest, s.seconds = s.cpu+c.CPU, max(s.busiest, c.CPU/span/float64(c.Count)), s.seconds+span*float64(c.Count)
			s.memory, s.largest = s.memory+float64(c.Memory)*span, max(s.largest, c.Largest)
			s.counts[e.Usage.Machine] = max(s.counts[e.Usage.Machine], c.Count)
			sums[role] = s
		}
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "  role\tcount\t% of a core\tbusiest\tMiB\tlargest")
	for _, role := range slices.Sorted(maps.Keys(sums)) {
		s, count := sums[role], 0
		for _, n := range s.counts {
			count += n
		}
		fmt.Fprintf(table, "  %s\t%d\t%.2f\t%.1f\t%.1f\t%.1f\n", role, count, 100*s.cpu/s.seconds, 100*s.busiest, s.memory/s.seconds/(1<<20), float64(s.largest)/(1<<20))
	}
}

const wholeMachine = "machine"

func (u *Usage) mainRole() string {
	for _, role := range []string{"host", "keeper"} {
		if u.Roles[role].Count > 0 {
			return role
		}
	}
	return "client"
}
