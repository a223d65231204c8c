package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
)

const platform = runtime.GOOS + "/" + runtime.GOARCH

func newVersion() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			line := map[string]any{"version": client.Release, "build": api.ThisVersion().Build, "protocol": rpc.ThisProtocol, "go": runtime.Version(), "platform": platform}
			return printResult(cmd, line, "%s\n", describeRelease())
		},
	}
}

func describeRelease() string {
	return fmt.Sprintf("holdfast %s (build %s, %s, %s), protocol %d", client.Release, cmp.Or(api.ThisVersion().Build, "unknown"), runtime.Version(), platform, rpc.ThisProtocol)
}

// describeVersions counts the keepers and the hosts that run each version. It leaves out those that have not been heard.
func describeVersions(w io.Writer, r client.SwarmReport) {
	type count struct{ keepers, hosts int }
	counts := map[string]count{}
	add := func(v api.Version, keepers, hosts int) {
		if c := counts[v.String()]; v.Protocol != 0 {
			counts[v.String()] = count{c.keepers + keepers, c.hosts + hosts}
		}
	}
	for _, keeper := range r.KeeperVersions {
		add(keeper.Version, 1, 0)
	}
	for _, host := range r.Hosts {
		add(host.Version, 0, 1)
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nVERSION\tKEEPERS\tHOSTS")
	for _, version := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(table, "%s\t%d\t%d\n", version, counts[version].keepers, counts[version].hosts)
	}
	table.Flush()
}
