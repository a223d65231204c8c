package cli

import (
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/app/plan"
	"github.com/ferrowood/holdfast/internal/app/plan/outages"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/unit"
	"github.com/ferrowood/holdfast/internal/keeper/forecast"
)

// designedFor is the network that Holdfast is designed for, but for its settings.
var designedFor = plan.Network{
	Hosts: 40_000, Link: (100 * unit.Mbit).BytesPerSecond(), Spread: 1, Disk: 150e6, Bytes: 2e15, FileSize: 33_333_333, Churn: 0.1, Storms: 12,
}

func newPlan() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "plan",
		Short: "Work out what a network would cost, and how safe its files would be",
		Long: `Plan works out a network's heal time, its volunteers' traffic, the keepers that it
needs and its odds of losing a file. It asks no network. The defaults are the size
that Holdfast is designed for: 2 PB in 60 million files, on 40,000 hosts.

The heal time and the room are those of a network whose first hosts have been
replaced. A young one admits more, and may then heal late once it has aged.`,
		Example: `  holdfast plan --hosts 500 --link 50mbit --bytes 10TB --outages home`,
		Args:    cobra.NoArgs,
	}
	n, settings, mix := designedFor, config.DefaultSettings, "none"
	link, disk, bytes, fileSize := unit.Rate(8*n.Link), unit.Size(n.Disk), unit.Size(n.Bytes), unit.Size(n.FileSize)
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.IntVar(&n.Hosts, "hosts", n.Hosts, "number of hosts")
	flags.Var(&link, "link", "of the average host, up or down, whichever is slower")
	flags.Float64Var(&n.Spread, "spread", n.Spread, "links lie within so many `doublings` of their middle; 0 if all are alike")
	flags.Var(&disk, "disk-speed", "what a host's disk reads in a second")
	flags.Var(&bytes, "bytes", "of all files, before redundancy")
	flags.Var(&fileSize, "file-size", "of the average file")
	flags.Float64Var(&n.Churn, "churn", n.Churn, "`share` of the hosts that leave each day")
	flags.StringVar(&mix, "outages", mix, "how often hosts go away and come back, as a `mix`: "+outages.Names())
	flags.Float64Var(&n.Storms, "storms", n.Storms, "`times` a year that 5% of the hosts go at once")
	addSettingsFlags(flags, &settings)

	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if n.Network, err = settings.Network(); err != nil {
			return usagef("%v", err)
		}
		if n.Outages, err = outages.Named(mix); err != nil {
			return usagef("%v", err)
		}
		n.Link, n.Disk, n.Bytes, n.FileSize = link.BytesPerSecond(), int64(disk), int64(bytes), int64(fileSize)
		n.Sums = settings.Proofs == config.Sums
		figures, err := n.Figures()
		if err != nil {
			return usagef("%v; see `holdfast plan --help`", err)
		}
		return printResult(cmd, figures, "%s", describePlan(n, figures))
	}
	return cmd
}

func describePlan(n plan.Network, f plan.Figures) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	row := func(format string, args ...any) { fmt.Fprintf(table, format+"\n", args...) }
	size := func(bytes float64) string { return humanize.SIWithDigits(bytes, 1, "B") }

	row("files\t%s in %s groups, %v", humanize.Comma(f.Files), humanize.Comma(f.Groups), n.Code)
	row("a host holds\t%s", size(float64(f.HostBytes)))
	row("and keeps empty\t%s, for repairs; stores stop at hosts that cannot", size(float64(f.HostReserve)))
	if f.HostSpace > f.HostBytes+f.HostReserve {
		row("and should offer\t%s, for its trash and standbys too; with less it has more traffic", size(float64(f.HostSpace)))
	} else {
		row("and should offer\t%s", size(float64(f.HostSpace)))
	}
	row("its traffic a month\t%s up and %s down, besides readers'", size(f.RepairBytes+f.ProofBytes), size(f.RepairBytes))
	row("keepers\t%d, each taking in %s of proofs (%s a second in all)",
		f.Keepers, humanize.SIWithDigits(8*f.KeeperLink, 1, "bit/s"), humanize.Comma(int64(f.Proofs)))
	if n.Sums {
		row("in a new epoch\t%d keepers, until they have read every file, which takes %.1f days", f.KeepersUntagged, f.TaggingTime/(24*time.Hour).Seconds())
	}
	row("their index\t%s of each one's disk", size(float64(f.IndexBytes)))
	row("links\t%.0f%% can help in a storm, once the first hosts have been replaced", 100*f.Usable)
	row("heal time\t%v, when 5%% of the hosts leave at once", unit.Duration(time.Duration(f.StormHeal)*time.Second))
	if f.IndexBinds && !f.Admitted {
		row("too much\tthe keepers' index is full at %s, whatever the hosts; %s", size(float64(f.MostBytes)), forecast.PackAdvice)
	} else if f.IndexBinds {
		row("room\tstores are admitted up to %s, when the keepers' index is full", size(float64(f.MostBytes)))
	} else if f.Admitted {
		row("room\tstores are admitted up to %s", size(float64(f.MostBytes)))
	} else {
		row("too much\tover %.0f%% of the deadline of %v, so stores are refused from %s on; add hosts, or faster links or disks",
			100*forecast.AdmitShare, unit.Duration(n.Deadline), size(float64(f.MostBytes)))
	}
	row("any loss in a year\t%s, from churn and %g storms", odds(f.YearlyLoss), n.Storms)
	row("\nGONE AT ONCE\tANY FILE IS LOST\tA GIVEN FILE IS LOST")
	for _, loss := range f.AtOnce {
		row("%.0f%%\t%s\t%s", 100*loss.Share, odds(loss.Any), odds(loss.Each))
	}
	table.Flush()
	return text.String()
}

func odds(p float64) string {
	switch {
	case p == 0:
		return "never"
	case p > 0.995:
		return "certain"
	case p >= 0.01:
		return fmt.Sprintf("%.0f%%", 100*p)
	case p > 1e-6:
		return "1 in " + humanize.Comma(int64(1/p))
	}
	return fmt.Sprintf("1 in %.0e", 1/p)
}
