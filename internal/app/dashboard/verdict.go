package dashboard

import (
	"fmt"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
)

// tone is how worried to be. Each is a class in the style sheet.
type tone string

const (
	safe    tone = "safe"
	healing tone = "healing"
	danger  tone = "danger"
	unknown tone = "unknown"
)

// verdict is the answer at the top of a page.
type verdict struct {
	Tone     tone
	Headline string
	Reason   string
}

// toneOf judges a file by how many of its n-k spare slots it still has. The
// line is drawn lower than the one at which repair puts a group first: that is
// routine in a storm, and this is for waking people.
func toneOf(spare, full int) tone {
	switch {
	case spare >= full:
		return safe
	case 3*spare < full:
		return danger
	}
	return healing
}

// routine is the share of slots that may await repair in a calm. A large network
// is never without some: a tenth of the hosts a day, for ten minutes each, is 0.07%.
const routine = 0.005

// judge says whether the history is safe. The worst news comes first.
func judge(o api.SwarmOverview) verdict {
	least, deadline := o.Weakest(), time.Duration(o.Settings.Deadline)
	backlog := o.Now.Lost + o.Now.AtRisk
	weakest := fmt.Sprintf("The weakest file could lose %s.", counted(least, "more slot"))
	switch {
	case o.Report.KeepersFailing && len(o.Report.Warnings) > 0: // What follows is by their account, and would blame the hosts.
		return verdict{danger, "Repair may have stopped", sentence(o.Report.Warnings[0])}
	case !o.Report.Complete && o.Report.Files == 0:
		return verdict{unknown, "Too soon to say", "The keepers are still asking the hosts what they hold."}
	case o.Unreadable > 0:
		return verdict{danger, counted(o.Unreadable, "file") + " cannot be read now",
			"Too few of their slots are in reach. Bring back any silent or gone hosts that can be: repair resumes by itself."}
	case least >= 0 && toneOf(least, o.WhenWhole(least)) == danger:
		return verdict{danger, "Some files are close to loss", weakest + " They are being rebuilt first. Bring back any hosts that can be."}
	case o.Now.Oldest > deadline:
		return verdict{danger, "Repair is late",
			fmt.Sprintf("Every file can be read, but the oldest loss is %s old, and the deadline is %s. %s", span(o.Now.Oldest), span(deadline), weakest)}
	case inSeconds(o.Report.OldestUnproved) > o.Settings.Deadline.ProofLimit():
		return verdict{danger, "Slots are going unproved",
			fmt.Sprintf("Proofs on %s are overdue by up to %s, so these figures may miss losses.", counted(o.Report.HostsOverdue, "host"), span(inSeconds(o.Report.OldestUnproved)))}
	case o.Report.BansWaiting > 0:
		return verdict{danger, "Bans are waiting for the admin",
			fmt.Sprintf("So many hosts were banned within a day that the fault may be the keepers'. Repair goes on, and %s must wait for holdfast ban or holdfast unban.", counted(o.Report.BansWaiting, "more ban"))}
	case !o.Report.Complete:
		return verdict{unknown, "Too soon to say", "The catalog is catching up with the hosts, so these figures may be low."}
	case o.Report.FilesUnprotected > 0:
		return verdict{unknown, counted(o.Report.FilesUnprotected, "file") + " may be unprotected",
			"Hosts say that they keep them, but they are in no packing list. Store them again: the warnings above name them."}
	case o.Report.ComplaintsOverdue > 0:
		return verdict{unknown, "Some hosts may be failing their readers",
			fmt.Sprintf("The keepers are late with a verdict on %s, so these figures may miss losses. %s", counted(o.Report.ComplaintsOverdue, "complaint"), weakest)}
	case least < 0:
		return verdict{unknown, "Nothing is stored yet", "Store a file with holdfast put, and it will show here."}
	case float64(backlog) > routine*float64(o.Slots):
		return verdict{healing, "The history is safe, and healing",
			fmt.Sprintf("%s lost or on silent hosts, with %s of the deadline left. %s", counted(backlog, "slot"), span(deadline-o.Now.Oldest), weakest)}
	case backlog > 0:
		return verdict{safe, "The history is safe", fmt.Sprintf("Routine repair has %s in hand. %s", counted(backlog, "slot"), weakest)}
	}
	return verdict{safe, "The history is safe", fmt.Sprintf("Every file has all its slots, and could lose any %d of them.", least)}
}

// unread is for a copy that keepers have only had proved. Any operator can store other bytes under a content ID.
const unread = " Only reading it shows that it has the bytes that this ID names, as holdfast stat does."

func judgeFile(f api.FileReport) verdict {
	held := 0
	for _, s := range f.Slots {
		if s.State == "held" {
			held++
		}
	}
	reason := fmt.Sprintf("%d of its %d slots are held, and any %d give it back.", held, f.N, f.K)
	copyIs := "This copy is safe"
	if f.Term.IsTemporary() {
		copyIs = "This copy is temporary"
		reason += fmt.Sprintf(" It was stored for a term of %v, and may be gone after %s.", f.Term, f.Ends.Format(time.RFC3339))
	}
	switch t := toneOf(held-f.K, f.N-f.K); {
	case len(f.Roots) == 1 && (held >= f.K || f.State == api.FileRepairing):
		return verdict{unknown, "This content ID may have other roots", "Only reading this one tells whether it is the file's, as holdfast stat does. " + reason}
	case len(f.Roots) > 1:
		return verdict{unknown, "This content ID has several roots",
			fmt.Sprintf("Only reading them tells which of the %d is the file's, as holdfast stat does. This is the one that is worst off. %s", len(f.Roots)+f.MoreRoots, reason)}
	case held < f.K && f.State == api.FileRepairing:
		return verdict{danger, "This file can be read, but its slots are in doubt",
			"Its end has just been read, so a keeper may be cut off from its hosts. By the keeper's count, " + reason}
	case held < f.K:
		return verdict{danger, "This file cannot be read now", reason + " Bring back any of its hosts that can be."}
	case t == danger:
		return verdict{t, "This file is close to loss", reason}
	case t == healing:
		return verdict{t, copyIs + ", and healing", reason + unread}
	case f.Term.IsTemporary():
		return verdict{unknown, copyIs, reason + unread}
	}
	return verdict{safe, copyIs, reason + unread}
}

var hostVerdicts = map[api.Standing]verdict{
	api.Good:    {safe, "This host is in good standing", "It answers its pings and its challenges in time."},
	api.Slow:    {healing, "This host is slow", "It answers late or has lost a complaint lately, so it gets fewer new stores. Nothing is taken from it."},
	api.Leaving: {healing, "This host is leaving", "It asked for its shelves to move, or answers only over IPv6 or at a private address. It serves them until they have moved."},
	api.Silent:  {healing, "This host is silent", "If it is back within the grace it keeps its shelves. After that they move."},
	api.Gone:    {danger, "This host is gone", "Its shelves move to others. If it returns and proves those that have not moved yet, it keeps them."},
	api.Banned:  {danger, "This host is banned", "It was caught lying more than once. Its shelves move, and it gets no more."},
}
