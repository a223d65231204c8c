package cli

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

// explainDeadline shows what a new network's deadline costs beside others, while the network can still be made again.
func explainDeadline(w io.Writer, chosen settings.Network) {
	n := designedFor
	n.Network, n.Hosts = chosen, max(60, 2*chosen.Code.N)
	fmt.Fprintf(w, "The deadline for repair is %v, and cannot be changed later. It limits what hosts can hold:\n", unit.Duration(chosen.Deadline))
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "  DEADLINE\tA HOST MAY BE AWAY\t%d HOSTS ON 100 MBIT/S HOLD\n", n.Hosts)
	deadlines := []settings.Deadline{chosen.Deadline, settings.DefaultDeadline, settings.Deadline(6 * time.Hour)}
	slices.Sort(deadlines)
	for _, n.Deadline = range slices.Compact(deadlines) {
		if figures, err := n.Figures(); err == nil {
			fmt.Fprintf(table, "  %v\t%v\t%s\n", unit.Duration(n.Deadline), unit.Duration(n.Deadline.Grace()), humanize.SIWithDigits(float64(figures.MostBytes), 1, "B"))
		}
	}
	table.Flush()
	fmt.Fprint(w, "A longer one raises the odds of a loss: see `holdfast plan`. To choose another, remove the\nfolder before you use it, and give --deadline.\n\n")
}
