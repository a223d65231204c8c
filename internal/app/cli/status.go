package cli

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

func newStatus() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the health of the swarm",
		Example: `  holdfast status
  holdfast status --json | jq '.hosts[] | select(.standing != "good")'`,
		Args: cobra.NoArgs,
	}
	configFlag := addConfigFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := openClient(configFlag)
		if err != nil {
			return err
		}
		defer c.Close()
		report, err := c.Status(cmd.Context())
		if err != nil {
			return err
		}
		if report.Hosts == nil {
			report.Hosts = []client.HostReport{} // Scripts expect a list, and not null.
		}
		return printResult(cmd, report, "%s%s", describeSwarm(report), describeStaleHosts(hostsIn(configFlag), report.Hosts))
	}
	return cmd
}

func describeSwarm(r client.SwarmReport) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Files\t%d (%s)\n", r.Files, humanize.IBytes(uint64(r.Bytes)))
	fmt.Fprintf(table, "Groups\t%d\n", r.Groups)
	fmt.Fprintf(table, "Slots lost\t%d, of which %d cannot be rebuilt now; %d shelves are moving\n", r.SlotsLost, r.Holes, r.Moving)
	if r.OldestLoss > 0 {
		fmt.Fprintf(table, "Oldest loss\t%v old\n", roundSeconds(r.OldestLoss))
	}
	fmt.Fprintf(table, "Oldest unproved slot\thas waited %v for its proof\n", roundSeconds(r.OldestUnproved))
	if r.SlotsUnlisted > 0 {
		fmt.Fprintf(table, "Unlisted slots\t%d, kept by their hosts and in no packing list\n", r.SlotsUnlisted)
	}
	if r.TemporaryBytes > 0 {
		fmt.Fprintf(table, "Temporary\t%s of the files have a term\n", humanize.Bytes(uint64(r.TemporaryBytes)))
	}
	if r.FilesPastTerm > 0 {
		fmt.Fprintf(table, "Past their term\t%d files that a recovery has listed again, and that are no loss\n", r.FilesPastTerm)
	}
	if r.SlotsWrittenOff > 0 {
		fmt.Fprintf(table, "Written off\t%d wrongly encoded slots\n", r.SlotsWrittenOff)
	}
	if r.CopiesRetired > 0 {
		fmt.Fprintf(table, "Lost copies\t%d, of files that are whole elsewhere\n", r.CopiesRetired)
	}
	if r.Strays > 0 || r.StuckStrays > 0 || r.Trashed > 0 {
		fmt.Fprintf(table, "Stray shelves\t%d, of which %d cannot be handed over; %d went to the trash within a day\n", r.Strays, r.StuckStrays, r.Trashed)
	}
	fmt.Fprintf(table, "A lost region\twould heal in about %v, and the deadline is %v\n", roundSeconds(r.StormHeal), roundSeconds(r.Deadline))
	fmt.Fprintf(table, "Proofs checked\t%d\n", r.ProofsChecked)
	if r.TaggedShare != nil {
		fmt.Fprintf(table, "Sums\t%.0f%% of the files are tagged; %d of those proofs were in sums, and %d sums were wrong\n", math.Floor(*r.TaggedShare*100), r.ProofsSummed, r.WrongSums)
	}
	fmt.Fprintf(table, "Keepers\t%d\n", r.Keepers)
	fmt.Fprintf(table, "Hosts\t%s\n", describeHostCount(r.Hosts))
	if name := largestInvitation(r.Hosts); r.Sides > 0 {
		fmt.Fprintf(table, "Invitations\tare on %d sides; groups that one could still destroy: %d\n", r.Sides, r.GroupsExposed)
	} else if name != "" && !r.Open {
		fmt.Fprintf(table, "Invitations\thave no sides, so whoever has one, such as %q, could destroy files\n", name)
	}
	if r.Storing {
		fmt.Fprintln(table, "Stores\tare taken")
	} else {
		fmt.Fprintln(table, "Stores\tare refused for now")
	}
	fmt.Fprintf(table, "Room\t%s offered, %s used, %s free\n", humanize.IBytes(uint64(r.BytesOffered)), humanize.IBytes(uint64(r.BytesUsed)), humanize.IBytes(uint64(r.BytesFree)))
	if r.LimitedBy != "" {
		fmt.Fprintf(table, "Would take\t%s more of files, limited by the %s %s\n", humanize.IBytes(uint64(r.BytesAdmissible)), r.LimitedBy.Owner(), r.LimitedBy)
	}
	fmt.Fprintf(table, "Full\t%s\n", describeFullIn(r.FullIn))
	if r.CatalogLost {
		fmt.Fprintln(table, "Unknown IDs\tare unavailable, and never not_found, since the catalog was once lost")
	}
	table.Flush()
	describeRegions(&text, r.Hosts)
	describeVersions(&text, r)
	if !r.Complete {
		fmt.Fprintln(&text, "Warning: these figures may be low or stale: the network is new, the keepers are catching up, or some are down.")
	}
	if r.Open {
		fmt.Fprintln(&text, "Warning: the network is open, so a stranger with many hosts could destroy files. The admin can close it with `holdfast invitation hosts --close`.")
	}
	if r.NamesAtRisk != "" {
		fmt.Fprintf(&text, "Warning: %s.\n", r.NamesAtRisk)
	}
	for _, warning := range r.Warnings {
		fmt.Fprintln(&text, "Warning:", warning)
	}
	return text.String()
}

// largestInvitation returns the name of the invitation that has the most hosts, if any host is invited.
func largestInvitation(hosts []client.HostReport) (name string) {
	sizes, most := map[identity.InvitationID]int{}, 0
	for _, host := range hosts {
		if host.InvitationID != 0 && isInService(host) {
			if sizes[host.InvitationID]++; sizes[host.InvitationID] > most {
				name, most = host.Invitation, most+1
			}
		}
	}
	return name
}

func isInService(host client.HostReport) bool {
	return host.Standing == api.Good || host.Standing == api.Slow || host.Standing == api.Silent
}

// hostsIn returns the hosts that a config itself names, without those that its client has learned since.
func hostsIn(flag *configFlag) []rpc.Peer {
	path, _ := flag.path()
	cfg, _ := config.LoadClient(path) // It has just been opened.
	return cfg.Hosts
}

// describeStaleHosts warns while a copy of a config that lies unused can still be replaced.
func describeStaleHosts(named []rpc.Peer, hosts []client.HostReport) string {
	left := 0
	for _, host := range hosts {
		if isInService(host) && slices.ContainsFunc(named, func(p rpc.Peer) bool { return p.ID == host.ID && p.Addr == host.Addr }) {
			left++
		}
	}
	if 2*left >= len(named) {
		return ""
	}
	return fmt.Sprintf("Warning: only %d of the %d hosts that this config names are still there, and with no keeper a new reader needs one. "+
		"The admin should run `holdfast invitation refresh`, and hand the files out again.\n", left, len(named))
}

// describeHostCount keeps hosts that are away from passing for working ones.
func describeHostCount(hosts []client.HostReport) string {
	good := 0
	for _, host := range hosts {
		if host.Standing == api.Good {
			good++
		}
	}
	if good == len(hosts) {
		return fmt.Sprint(good)
	}
	return fmt.Sprintf("%d, of which %d are good", len(hosts), good)
}

func describeFullIn(seconds *float64) string {
	const day, atThisRate = 24 * 60 * 60, ", at the present rate"
	switch {
	case seconds == nil:
		return "not in sight" + atThisRate
	case *seconds == 0:
		return "now"
	case *seconds < 2*day:
		return fmt.Sprint("in about ", roundSeconds(*seconds), atThisRate)
	}
	return fmt.Sprintf("in about %.0f days%s", *seconds/day, atThisRate)
}

func roundSeconds(s float64) time.Duration { return time.Duration(s+0.5) * time.Second }

// describeRegions counts hosts by region and standing.
func describeRegions(w io.Writer, hosts []client.HostReport) {
	standings := []api.Standing{api.Good, api.Slow, api.Silent, api.Gone, api.Leaving, api.Banned}
	regions := map[string]map[api.Standing]int{}
	for _, host := range hosts {
		if regions[host.Region] == nil {
			regions[host.Region] = map[api.Standing]int{}
		}
		regions[host.Region][host.Standing]++
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "\nREGION")
	for _, standing := range standings {
		fmt.Fprint(table, "\t", strings.ToUpper(string(standing)))
	}
	for _, region := range slices.Sorted(maps.Keys(regions)) {
		// A host chooses its label, which must not steer the terminal.
		fmt.Fprint(table, "\n", strings.Trim(fmt.Sprintf("%q", region), `"`))
		for _, standing := range standings {
			fmt.Fprint(table, "\t", regions[region][standing])
		}
	}
	fmt.Fprintln(table)
	table.Flush()
}
