// Package usage samples the processor time and memory of each role on a machine.
package usage

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/record"
)

// process is a reading of one process, or of the whole machine.
type process struct {
	role   string
	cpu    float64 // since it started
	memory int64
}

// Sample records this machine's usage until ctx ends.
func Sample(ctx context.Context, machine string, every time.Duration, out *record.Writer) error {
	before, err := readProcesses()
	for last := record.Now(); err == nil && load.Sleep(ctx, every) == nil; {
		var now map[int]process
		if now, err = readProcesses(); err == nil {
			out.Write(record.Record{Usage: []record.Usage{{Span: record.Since(last), Machine: machine, Roles: costs(before, now)}}})
			before, last = now, record.Now()
		}
	}
	return err
}

func costs(before, now map[int]process) map[string]record.Cost {
	roles := map[string]record.Cost{}
	for pid, p := range now {
		c := roles[p.role]
		roles[p.role] = record.Cost{Count: c.Count + 1, CPU: c.CPU + p.cpu - before[pid].cpu, Memory: c.Memory + p.memory, Largest: max(c.Largest, p.memory)}
	}
	return roles
}

// Print writes what a process of each role cost, by the samples within a span.
func Print(w io.Writer, samples []record.Usage, within record.Span) {
	type sum struct {
		cpu, busiest, memory, seconds float64
		largest                       int64
		counts                        map[string]int // the most, by machine
	}
	sums := map[string]sum{}
	for _, u := range samples {
		if u.From < within.From || u.To > within.To {
			continue
		}
		for role, c := range u.Roles {
			if role == record.WholeMachine {
				role += " of " + mainRole(u) + "s"
			}
			s, span := sums[role], u.Length().Seconds()
			if s.counts == nil {
				s.counts = map[string]int{}
			}
			s.cpu, s.busiest, s.seconds = s.cpu+c.CPU, max(s.busiest, c.CPU/span/float64(c.Count)), s.seconds+span*float64(c.Count)
			s.memory, s.largest = s.memory+float64(c.Memory)*span, max(s.largest, c.Largest)
			s.counts[u.Machine] = max(s.counts[u.Machine], c.Count)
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

func mainRole(u record.Usage) string {
	for _, role := range []string{"host", "keeper"} {
		if u.Roles[role].Count > 0 {
			return role
		}
	}
	return "client"
}
