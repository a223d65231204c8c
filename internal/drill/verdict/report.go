package verdict

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

// Summary returns the verdict in one line.
func (v *Verdict) Summary() string {
	outcome := "kept every promise"
	if broken := v.Broken(); len(broken) > 0 {
		outcome = "BROKE " + strings.Join(broken, ", ")
	}
	repaired := v.Findings[slices.IndexFunc(v.Findings, func(f Finding) bool { return f.Name == "repaired" })]
	summary := fmt.Sprintf("%s: %d stores and %d fetches in %v, %d faults, %d slots lost, the slowest back in %v",
		outcome, v.Stores, v.Fetches, v.Run.Length().Round(time.Second), len(gathered(v.Faults)), repaired.Checked, repaired.Longest.Round(100*time.Millisecond))
	if v.Late > 0 {
		summary += fmt.Sprintf("; the drill's own timers were up to %v late", v.Late.Round(time.Millisecond))
	}
	return summary
}

// Explain writes the whole verdict, with up to most violations of each promise.
func (v *Verdict) Explain(w io.Writer, most int) {
	fmt.Fprintf(w, "%s\nTimes count from %s. The repair clock stood still for all slots for %v.\n\n",
		v.Summary(), time.Unix(0, int64(v.Run.From)).UTC().Format("2006-01-02 15:04:05.000 MST"), v.Stopped.Round(time.Second))
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "promise\tchecked\tbroken\tlongest")
	for _, f := range v.Findings {
		longest := ""
		if f.Longest > 0 {
			longest = f.Longest.Round(time.Millisecond).String()
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\n", f.Name, f.Checked, len(f.Violations), longest)
	}
	fmt.Fprintln(table, "\nfault\tfrom\tto\tnodes")
	for _, f := range gathered(v.Faults) {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", f.Kind, stamp(v.Run.From, f.From), stamp(v.Run.From, f.To), few(f.Nodes))
	}
	table.Flush()

	for _, f := range v.Findings {
		if len(f.Violations) > 0 {
			fmt.Fprintf(w, "\n%s: %s\n", f.Name, f.Text)
		}
		for _, broken := range f.Violations[:min(most, len(f.Violations))] {
			fmt.Fprintf(w, "  %s to %s: %s\n    faults in force: %s\n",
				stamp(v.Run.From, broken.From), stamp(v.Run.From, broken.To), broken.Account, v.inForce(broken.Span))
		}
		if more := len(f.Violations) - most; more > 0 {
			fmt.Fprintf(w, "  and %d more\n", more)
		}
	}
}

// gathered joins the parts of a fault that struck its nodes one by one.
func gathered(faults []record.Fault) (joined []record.Fault) {
	for _, f := range faults {
		i := slices.IndexFunc(joined, func(o record.Fault) bool {
			return o.Kind == f.Kind && f.Length() < time.Second && o.Widen(0, time.Second).Touches(f.Span)
		})
		if i >= 0 {
			joined[i].To, joined[i].Nodes = max(joined[i].To, f.To), slices.Compact(slices.Concat(joined[i].Nodes, f.Nodes))
		} else {
			joined = append(joined, f)
		}
	}
	return joined
}

func (v *Verdict) inForce(when record.Span) string {
	var kinds []string
	for _, f := range v.Faults {
		if f.Touches(when) && !slices.Contains(kinds, f.Kind) {
			kinds = append(kinds, f.Kind)
		}
	}
	if len(kinds) == 0 {
		return "none"
	}
	return strings.Join(kinds, " ")
}

func few(names []string) string {
	const most = 4
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], " "), len(names)-most)
	}
	return strings.Join(names, " ")
}
