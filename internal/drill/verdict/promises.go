package verdict

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

// Promise is something that the project's documents say is so.
type Promise struct {
	Name  string
	Text  string
	check func(*history, *Finding)
}

// Promises lists all that is checked. The first five are those of the README.
var Promises = []Promise{
	{"placed", "A store is acknowledged only after every slot is held by a distinct host that has passed a first proof.", checkPlaced},
	{"true-bytes", "A read returns bytes that hash to the requested content ID, or an explicit error.", checkTrueBytes},
	{"readable", "An acknowledged file stays readable while at most n-k of its hosts are gone or lying.", checkReadable},
	{"repaired", "Once at least k slots survive, lost slots are rebuilt onto new hosts within the deadline.", checkRepaired},
	{"overload", "Under overload, new stores are refused or delayed. Redundancy is never lowered.", checkOverload},

	{"remembered", "An acknowledged content ID is never said to be not_found.", checkRemembered},
	{"no-quorum", "A keeper without a quorum still serves the files that it knows.", checkNoQuorum},
	{"no-keeper", "A file stays readable when no keeper runs, or none that knows it.", checkNoKeeper},
	{"kept", "The system itself never takes an acknowledged file nearer to loss.", checkKept},
	{"trash", "What a host drops lies in its trash for a week, or for a day if its disk is full.", checkTrash},
	{"not-banned", "No honest host is banned, however slow, silent or unlucky.", checkNotBanned},
	{"not-robbed", "No honest host loses a slot for a silence or lateness shorter than the grace.", checkNotRobbed},
	{"liars-caught", "A liar's shelves move within the deadline, and one that keeps giving wrong proofs is banned.", checkLiarsCaught},
	{"one-copy", "A file that many store at once is kept once.", checkOneCopy},
	{"not-blocked", "Neither a false file under its content ID nor its own loss keeps a file from being stored.", checkNotBlocked},
	{"space-back", "The space of a store whose client vanished comes back.", checkSpaceBack},
	{"expired", "The space of a temporary file comes back after its term.", checkExpired},
	{"bounded", "Memory stays bounded and proofs go on, even in a flood.", checkBounded},
	{"denied", "Storing needs an operator's key, within its quota and not revoked; hosts and etcd obey keepers only.", checkDenied},
	{"counted", "Status counts every lost slot that there has been time to notice, or warns that it is behind.", checkCounted},
	{"warned", "Status warns of a loss before it outlasts the deadline, and of no stall in a calm swarm.", checkWarned},
	{"names", "A name keeps every acknowledged path, no reader of it goes back, and a conditional write has one winner.", checkNames},
	{"settled", "Once faults stop, repairs end, stray shelves are counted, and every file with k slots is fetched.", checkSettled},
	{"progress", "The swarm does its work, and takes stores again once the faults are over.", checkProgress},
}

// Finding is the verdict on one promise.
type Finding struct {
	Promise
	Checked    int           // the cases to which it applied
	Longest    time.Duration // for promises of time, the worst case
	Violations []Violation   // earliest first
}

// Violation is one case in which a promise was broken.
type Violation struct {
	record.Span
	Account string
}

func (f *Finding) violate(when record.Span, format string, args ...any) {
	f.Violations = append(f.Violations, Violation{Span: when, Account: fmt.Sprintf(format, args...)})
}

// Verdict is the judgement of one run.
type Verdict struct {
	Run      record.Run
	Faults   []record.Fault
	Findings []Finding
	// Stores were acknowledged, and Fetches answered with the right bytes.
	Stores, Fetches int
	// Stopped is how long the repair clock stood still for every slot, since no keeper could give an order.
	Stopped time.Duration
	// Late is the most that the drill's own timers were late by; zero in the simulator.
	Late time.Duration
}

// Judge checks a record against every promise. Skew is the most that the
// times in it may be off by, as when several machines wrote it.
func Judge(r *record.Record, skew time.Duration) (*Verdict, error) {
	if len(r.Runs) == 0 {
		return nil, errors.New("the record has no finished run: include the file that the load wrote")
	}
	h := newHistory(r, skew)
	if len(h.hosts) == 0 || len(h.keepers) == 0 {
		return nil, errors.New("the record lacks hosts or keepers: include every watch's file, and a timeline with a keepers line")
	}
	v := &Verdict{Run: h.run, Faults: h.Faults, Stopped: h.run.Length() - h.keepersTime(h.run.Span)}
	v.Stores, v.Fetches = h.served()
	for _, d := range r.Delays {
		v.Late = max(v.Late, d.Late)
	}
	for _, p := range Promises {
		f := Finding{Promise: p}
		p.check(h, &f)
		slices.SortFunc(f.Violations, func(a, b Violation) int {
			return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.Account, b.Account))
		})
		v.Findings = append(v.Findings, f)
	}
	return v, nil
}

// Broken returns the names of the promises that were broken.
func (v *Verdict) Broken() (names []string) {
	for _, f := range v.Findings {
		if len(f.Violations) > 0 {
			names = append(names, f.Name)
		}
	}
	return names
}
