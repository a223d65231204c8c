package volunteer

import (
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/unit"
	"github.com/ferrowood/holdfast/internal/host"
)

// why explains a standing, and what follows from it.
func why(a api.Account) string {
	grace := unit.Duration(a.Grace.Round(time.Second))
	switch {
	case a.Standing == api.Banned:
		return fmt.Sprintf("it gave wrong bytes %s. Test this machine's memory and disk, then join again in a new folder", count(a.Lies, "time", "times"))
	case a.Lies >= a.BanAt && a.BanAt > 0:
		return fmt.Sprintf("it gave wrong bytes %s, and the network's admin will decide whether it is banned. Test this machine's memory and disk", count(a.Lies, "time", "times"))
	case a.Standing == api.Gone && a.ShutOutFor > 0:
		return fmt.Sprintf("it kept failing its readers, so its shelves move to others. That is no ban: check its link and disk, and it may start afresh within %v", unit.Duration(a.ShutOutFor))
	case a.Standing == api.Gone:
		return fmt.Sprintf("it did not answer for %v, so its shelves move to others. That is no ban: once back, it keeps what has not moved", grace)
	case a.Standing == api.Silent:
		return fmt.Sprintf("the keepers cannot reach it. Nothing is taken from a host that is back within %v", grace)
	case a.Standing == api.Leaving && a.NeedsPublicAddr:
		return "its address is private, and readers outside its network cannot call that, so its shelves move to others. Give a public one with --advertise"
	case a.Standing == api.Leaving:
		return "you asked for its shelves to move to others"
	case a.Standing == api.Slow && a.FailedReads > 0:
		return "it lately failed its readers, so it gets fewer new shelves for a while"
	case a.Standing == api.Slow:
		return "it lately answered late or lost shelves, so it gets fewer new ones for a while. That never leads to a ban"
	}
	return "it answers the keepers in time"
}

// orLevelled ends each cause under which a host may note a seat that it lost only to levelling, since keepers do not say why.
const orLevelled = ", or else an emptier host took them back, which is no fault of this one"

var causes = map[host.Cause]string{
	host.AskedToLeave: "you asked to leave",
	host.OverSpace:    "it held more than --space",
	host.Damage:       "the disk had damaged them",
	host.Misconduct:   "it gave wrong bytes, or failed its readers" + orLevelled,
	host.Absence:      "it was off, asleep or out of reach for too long" + orLevelled,
	host.OtherCause:   "it answered late, another host rebuilt them sooner, or their files needed a wider spread" + orLevelled,
}

// warnings returns what the owner should act on.
func (r *Report) warnings() (all []string) {
	warn := func(when bool, format string, args ...any) {
		if when {
			all = append(all, fmt.Sprintf(format, args...))
		}
	}
	if a := r.Account; a != nil && a.Standing != api.Banned {
		warn(a.Lies > 0, "it has given wrong bytes %s lately, and is banned at %d. Faulty memory does that: test it, and run `holdfast inspect --dir %s`", count(a.Lies, "time", "times"), a.BanAt, r.Dir)
		warn(a.FailedReads > 0 && a.FailedReads < a.DismissAt, "it has failed its readers %s lately, and loses its shelves at %d, or sooner if it keeps failing. Set --up to what the link truly gives", count(a.FailedReads, "time", "times"), a.DismissAt)
		warn(a.NoSuccessors && a.Seats > 0, "too few other hosts may take its shelves. Keep it running until more join. If some have, ask the admin, as it may need invited ones")
	}
	if s := r.Running; s != nil {
		warn(s.Problem != "", "%s. What to do: %s", s.Problem, s.Advice)
		warn(r.Traffic > 0 && s.Month.Up+s.Month.Down > r.Traffic, "it has gone over --traffic in the last month, since it must serve what it holds. To hold less, lower --space")
		warn(r.Leaving && len(s.Unreached) > 0, "it cannot reach the successor that is to take a shelf: %s. The keepers draw another if that lasts, but only once. "+
			"If both are behind one router, turn on its NAT loopback", firstFew(s.Unreached))
		warn(s.NoHoles, "this file system has no sparse files, so the host could not keep to --space, and takes nothing new. Move its folder to another, or start it with --space 0 for no limit")
		warn(s.Unwritable, "it can make no file in its folder, and so takes nothing new. Check the disk, its inodes and quota, and who owns the folder")
		warn(s.Damaged > 0, "damage was found on %s, which others will rebuild. That is not held against you, but check the disk", count(s.Damaged, "shelf", "shelves"))
		warn(s.Overstayed > 0, "the trash keeps %s whose slots the swarm may lack, and that room takes no new shelves. They go once the keepers say so", count(s.Overstayed, "shelf", "shelves"))
	}
	warn(len(r.Unreadable) > 0, "%s cannot be opened: %s. Check the disk, and who owns the files", count(len(r.Unreadable), "shelf", "shelves"), firstFew(r.Unreadable))
	warn(r.Running == nil && !r.Safe, "the host is not running. Start it with `holdfast host --dir %s`", r.Dir)
	warn(r.Space > 0 && r.Used-r.Trash > r.Space && !r.Leaving, "it holds %s more than --space, so some shelves are moving to other hosts. Keep it running until they have", bytes(r.Used-r.Trash-r.Space))
	warn(r.Space > 0 && r.Used > r.Space && r.Used-r.Trash <= r.Space && !r.Leaving, "with its trash it takes %s more than --space, and has no room for new shelves until some of that has gone", bytes(r.Used-r.Space))
	return all
}

// Progress says how far leaving has come.
func (r Report) Progress() string {
	switch a := r.Account; {
	case r.Safe:
		return "It is safe to switch off: the swarm needs nothing that this host has. You may delete " + r.Dir
	case r.denied:
		return "The keepers refuse this host, so they cannot say when it is safe to switch off: " + r.Why +
			". Keep it running, and ask the network's admin whether its shelves have moved"
	case a == nil:
		return "Keep it running: " + r.Why
	case a.Seats > 0:
		return "Keep it running: " + count(a.Seats, "shelf has", "shelves have") + " yet to move"
	case a.Needed > 0 && !r.Stuck():
		return "Keep it running: " + count(a.Needed, "shelf has", "shelves have") + " moved to hosts that cannot yet serve every slot"
	case r.Stuck() && len(r.Unreadable) > 0:
		return count(len(r.Unreadable), "shelf", "shelves") + " cannot be opened, and so not handed over: " + firstFew(r.Unreadable) +
			". Repair those files if you can, or else delete them, and run this again"
	case r.Stuck() && a.Stranded > 0:
		return "Keep it running: " + count(a.Stranded, "shelf is", "shelves are") + " among the last of a group whose other hosts are gone, " +
			"and cannot be handed over until some of those are back. Tell the network's admin"
	case r.Stuck():
		return count(r.Shelves, "shelf", "shelves") + " cannot be handed over: " + firstFew(r.NotHandedOver) +
			". No other host can take some slots there, which are damaged, or of abandoned stores, or of files whose other hosts are away. " +
			"Keep it running, and ask the network's admin whether `holdfast purge` should free them"
	case a.Complete && r.Shelves == a.Superseded && a.Needed == 0:
		return "Keep it running: the keepers have yet to hear that it is leaving"
	case a.Complete:
		return "Keep it running: " + count(r.Shelves, "shelf has", "shelves have") + " yet to be handed over: " + firstFew(r.NotHandedOver)
	}
	return "Keep it running: the keepers are catching up, and cannot be sure yet"
}

func firstFew(names []string) string {
	const few = 5
	if len(names) > few {
		return fmt.Sprintf("%s and %d more, which `holdfast host status --json` lists", strings.Join(names[:few], ", "), len(names)-few)
	}
	return strings.Join(names, ", ")
}

// Describe returns the report for a person to read.
func (r Report) Describe(now time.Time) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	line := func(name, format string, args ...any) { fmt.Fprintf(table, name+"\t"+format+"\n", args...) }
	ago := func(t time.Time) unit.Duration { return unit.Duration(max(now.Sub(t), time.Second).Round(time.Second)) }

	s, standing := r.Running, api.Standing("unknown")
	if line("Host", "%s in %s", r.ID.Short(), r.Dir); s != nil && s.Problem == "" && !s.PingedAt.IsZero() {
		line("Address", "%s, where a keeper reached it %v ago", s.Addr, ago(s.PingedAt))
	} else if s != nil && s.Addr != "" {
		line("Address", "%s, not reached", s.Addr)
	}
	if r.Account != nil {
		standing = r.Account.Standing
	}
	line("Standing", "%s: %s", standing, r.Why)
	line("Joined", "%s", r.Admission.describe())
	line("Holds", "%s", r.holdings())
	line("Space", "%s", r.space())
	if s != nil {
		hedge := ""
		if s.Estimated {
			hedge = "at most about "
		}
		line("Upload", "%s%s in the last %v; %s", hedge, bytes(s.Up.Total), ago(s.StartedAt), pace(s.Up))
		line("Download", "%s%s in the last %v; %s", hedge, bytes(s.Down.Total), ago(s.StartedAt), pace(s.Down))
		line("Month", "%s%s", hedge, r.month())
		for _, m := range s.Moved {
			line("Moved", "%s to other hosts, the last %v ago, because %s", count(m.Shelves, "shelf", "shelves"), ago(m.Last), causes[m.Cause])
		}
	}
	if r.Leaving {
		line("Leaving", "%s", r.Progress())
	}
	for _, warning := range r.Warnings {
		line("WARNING", "%s", warning)
	}
	table.Flush()
	return text.String()
}

func (r Report) holdings() string {
	text := count(r.Shelves, "shelf", "shelves")
	if r.Running != nil && r.Running.Building > 0 {
		text += fmt.Sprintf(", %d of them still being rebuilt", r.Running.Building)
	}
	if a := r.Account; a != nil && a.Standbys > 0 { // Most are in the trash, and so not among the shelves.
		text += fmt.Sprintf("; it has %s, and %s for seats that it once had", count(a.Seats, "seat", "seats"), count(a.Standbys, "standby", "standbys"))
	}
	return text
}

func (r Report) space() string {
	text := bytes(r.Used) + " used"
	if r.Space > 0 {
		text += " of " + unit.Size(r.Space).String()
	}
	if r.Trash > 0 {
		text += ", of which " + bytes(r.Trash) + " is trash that goes within a week unless the swarm needs it"
	}
	if r.Running != nil && !r.Leaving {
		text += "; room for " + bytes(r.Running.Free) + " more"
		if r.Running.FreeByBudget {
			text += ", to keep to --traffic"
		}
	}
	return text
}

func (r Report) month() string {
	m := r.Running.Month
	text := bytes(m.Up + m.Down)
	if r.Traffic > 0 {
		text += " of " + unit.Size(r.Traffic).String()
	}
	return fmt.Sprintf("%s since %s: %s up and %s down", text, m.Since.UTC().Format(time.DateOnly), bytes(m.Up), bytes(m.Down))
}

func pace(f host.Flow) string {
	if f.Limit == 0 {
		return "no limit given, or met yet"
	}
	return fmt.Sprintf("now at %.0f%% of %.4gmbit", 100*f.Busy, float64(f.Limit)*8/1e6)
}

// bytes uses powers of ten, as disks and providers do.
func bytes(n int64) string {
	size, units := float64(n), []string{"B", "kB", "MB", "GB", "TB", "PB"}
	for ; size >= 999.5 && len(units) > 1; size /= 1000 {
		units = units[1:]
	}
	return fmt.Sprintf("%.3g%s", size, units[0])
}

func count(n int, one, many string) string {
	if n == 1 {
		return "1 " + one
	}
	return fmt.Sprint(n, " ", many)
}
