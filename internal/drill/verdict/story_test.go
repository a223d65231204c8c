package verdict

import (
	"strings"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

// story writes the record of a small run: a deadline of 30 s and so a grace of
// 5 s, hosts a to e, keeper k, and one file in 2-of-3 slots. Times are seconds.
type story struct {
	record.Record
	placed map[string]record.Copy // the latest, by root
}

func at(seconds float64) record.Time { return record.Time((1000 + seconds) * float64(time.Second)) }

func span(from, to float64) record.Span { return record.Span{From: at(from), To: at(to)} }

const (
	end     = 150
	forGood = 1e6
)

var ok = record.Outcome{}

func failed(code string) record.Outcome { return record.Outcome{Code: code, Error: "no"} }

// newStory has the file stored on a, b and c at 10 s, and other work at the end.
func newStory() *story {
	s := &story{placed: map[string]record.Copy{}}
	s.Runs = []record.Run{{
		Span: span(0, end), K: 2, N: 3, Deadline: 30 * time.Second, Scrub: time.Hour,
		Least: record.Least{Deadlines: 5, Stores: 2, Fetches: 1},
	}}
	for _, host := range []string{"a", "b", "c", "d", "e", "x", "y", "z"} {
		s.Nodes = append(s.Nodes, record.Node{Name: host, Role: record.Host})
	}
	s.Nodes = append(s.Nodes, record.Node{Name: "k", Role: record.Keeper})
	s.place("file", "g", 10, "a", "b", "c")
	s.store("file", "", 10, ok)
	s.place("late", "h", 140, "x", "y", "z")
	s.store("late", "", 140, ok)
	s.fetch(11, ok)
	return s
}

func (s *story) place(root, group string, t float64, hosts ...string) {
	s.placed[root] = record.Copy{Group: group, Hosts: hosts}
	for i, host := range hosts {
		if host != "" {
			s.Sweeps = append(s.Sweeps, record.Sweep{Span: span(t-0.5, t-0.3), Host: host, Gained: []record.Slot{{Root: root, Group: group, Index: i}}})
		}
	}
}

// store is acknowledged, if at all, on the copy that was placed last.
func (s *story) store(cid string, manner record.Manner, t float64, o record.Outcome) *record.Store {
	s.Stores = append(s.Stores, record.Store{Span: span(t-1, t), Outcome: o, Manner: manner, CID: cid, Root: cid, Acked: cid, Copy: s.placed[cid]})
	return &s.Stores[len(s.Stores)-1]
}

// twoCopies has a new file sent twice and acknowledged on one copy. Then a host frees its slot 0.
func (s *story) twoCopies(acked int, host, group string) {
	s.place("new", "g", 19, "a", "b", "c")
	first := s.placed["new"]
	s.place("new", "other", 20, "x", "y", "z")
	s.store("new", "", 20, ok).Copy = []record.Copy{first, s.placed["new"]}[acked]
	s.Sweeps = append(s.Sweeps, record.Sweep{Span: span(25, 25.2), Host: host, Lost: []record.Slot{{Root: "new", Group: group}}})
	s.place("new", group, 30, "d")
}

// freedAndRebuilt has a free its slot of a new file at 22 s, and have it again at 24 s.
func (s *story) freedAndRebuilt(acked float64) {
	s.place("new", "g", 20, "a", "b", "c")
	s.store("new", "", acked, ok)
	s.Sweeps = append(s.Sweeps, record.Sweep{Span: span(21.8, 22), Host: "a", Lost: []record.Slot{{Root: "new", Group: "g"}}})
	s.place("new", "g", 24, "a")
}

// firstSeenInTrash has a new file acknowledged at 20 s. Its slot on c is not there at
// lastSweep, and at the next is on d, and in c's trash.
func (s *story) firstSeenInTrash(lastSweep float64) {
	s.place("new", "g", 20, "a", "b", "")
	s.store("new", "", 20, ok).Copy.Hosts = []string{"a", "b", "c"}
	slot := []record.Slot{{Root: "new", Group: "g", Index: 2}}
	s.Sweeps = append(s.Sweeps,
		record.Sweep{Span: span(20.1, 20.3), Host: "d", Gained: slot},
		record.Sweep{Span: span(lastSweep, 20.4), Host: "c", Trashed: slot})
}

func (s *story) fetch(t float64, o record.Outcome) *record.Fetch {
	f := record.Fetch{Span: span(t, t+0.5), Outcome: o, CID: "file", Length: 9}
	if o.OK() {
		f.Received = f.Length
	}
	s.Fetches = append(s.Fetches, f)
	return &s.Fetches[len(s.Fetches)-1]
}

// inParts has a file of three parts of 9 bytes acknowledged at some time, and its parts at 15 s. The second lies on x, y and z.
func (s *story) inParts(acked float64) *story {
	for _, part := range []string{"first", "second", "last"} {
		hosts := []string{"a", "b", "c"}
		if part == "second" {
			hosts = []string{"x", "y", "z"}
		}
		s.place(part, "of "+part, 14, hosts...)
		s.store(part, record.Part, 15, ok)
	}
	s.place("large", "of lists", 14, "a", "b", "c")
	file := s.store("large", record.InParts, acked, ok)
	file.Parts, file.PartSize = []string{"first", "second", "last"}, 9
	return s
}

// unreadableAt has a fetch of a part's worth of that file fail, while some hosts are down.
func (s *story) unreadableAt(offset int64, away ...string) {
	for _, host := range away {
		s.fault(host, 19, 22, down)
	}
	f := s.fetch(20, failed(record.Unavailable))
	f.CID, f.Offset = "large", offset
}

// forge has other bytes stored under the file's content ID.
func (s *story) forge(t float64, hosts ...string) *story {
	s.place("forgery", "forged", t, hosts...)
	s.store("file", record.Forged, t, ok)
	s.Stores[len(s.Stores)-1].Root = "forgery"
	return s
}

// junk has a stolen key add a file to a group's list.
func (s *story) junk(group string) {
	s.Faults = append(s.Faults, record.Fault{Span: span(15, forGood), Effects: []record.Effect{record.Junk}, Groups: []string{group}})
}

func (s *story) fault(node string, from, to float64, effects ...record.Effect) {
	f := record.Fault{Span: span(from, to), Kind: "test", Effects: effects}
	if node != "" {
		f.Nodes = []string{node}
	}
	s.Faults = append(s.Faults, f)
}

func (s *story) gain(host string, index int, t float64) {
	s.Sweeps = append(s.Sweeps, record.Sweep{Span: span(t-0.2, t), Host: host, Gained: []record.Slot{{Root: "file", Group: "g", Index: index}}})
}

// lose moves a slot to its host's trash.
func (s *story) lose(host string, index int, t float64) {
	slot := []record.Slot{{Root: "file", Group: "g", Index: index}}
	s.Sweeps = append(s.Sweeps, record.Sweep{Span: span(t-0.2, t), Host: host, Lost: slot, Trashed: slot})
}

// handOver has a's slot copied to d at 20 s, and dropped at 30 s.
func (s *story) handOver() *story {
	s.gain("d", 0, 20)
	s.lose("a", 0, 30)
	return s
}

// dropAfterErasure has b die, e rebuild its slot and have that erased at 60 s, and a hand its own slot over at some time.
func (s *story) dropAfterErasure(t float64) *story {
	s.fault("b", 20, forGood, down)
	s.gain("e", 1, 30)
	slot := record.Slot{Root: "file", Group: "g", Index: 1}
	s.eraseAt("e", 60, slot)
	s.Sweeps = append(s.Sweeps, record.Sweep{Span: span(59.9, 60), Host: "e", Lost: []record.Slot{slot}})
	s.gain("d", 0, 62)
	s.lose("a", 0, t)
	s.gain("x", 1, 88)
	return s
}

// overQuota has a store be taken beyond a quota.
func (s *story) overQuota() *story {
	s.Probes = []record.Probe{{Span: span(25, 26), Store: true}}
	return s
}

// lostWithTrash has a hand its slot over, and all three holders then be away for a time. The run lasts some deadlines.
func (s *story) lostWithTrash(from, to, deadlines float64) *story {
	for _, host := range []string{"b", "c", "d"} {
		s.fault(host, from, to, down)
	}
	if r := s.settle(30 * deadlines); to == forGood {
		r.GivenUp, r.Warnings = 3, []string{"a file has too few slots"}
	}
	return s.handOver()
}

// empty takes the slot that a has handed over out of its trash, some deadlines later.
func (s *story) empty(deadlines float64) {
	t := 30 + 30*deadlines
	s.Sweeps = append(s.Sweeps, record.Sweep{Span: span(t, t), Host: "a", Emptied: []record.Slot{{Root: "file", Group: "g"}}})
}

func (s *story) status(t float64) *record.Report {
	s.report(t, 0)
	return &s.Reports[len(s.Reports)-1]
}

func (s *story) warn(t float64) *record.Report {
	r := s.status(t)
	r.Stalled, r.Warnings = true, []string{"something is overdue"}
	return r
}

func (s *story) warnOfCharges(t float64) *record.Report {
	r := s.status(t)
	r.Untried, r.Warnings = true, []string{"a charge has no verdict"}
	return r
}

func (s *story) warnOfUntimed(t float64) *record.Report {
	r := s.status(t)
	r.Untimed, r.Warnings = 1, []string{"a shelf already lacked slots when the keepers started"}
	return r
}

// retire has a report count one copy as retired.
func retire(r *record.Report) { r.Retired, r.GivenUp = 1, 3 }

// settle ends the calm at t, and returns the last status.
func (s *story) settle(t float64) *record.Report {
	s.Runs[0].Calm = span(110, t)
	return s.status(t - 1)
}

// spoil has the drill destroy the slot that a host was first given.
func (s *story) spoil(host string, t float64, effects ...record.Effect) {
	s.fault(host, t-0.1, t, effects...)
	s.lose(host, int(host[0]-'a'), t)
}

// eraseAt has the drill erase one slot, and none of the others on its shelf.
func (s *story) eraseAt(host string, t float64, slot record.Slot) {
	s.fault(host, t-0.1, t, record.Erased)
	f := &s.Faults[len(s.Faults)-1]
	f.Groups, f.Slots = []string{slot.Group}, []record.Slot{slot}
}

func (s *story) seats(t float64, hosts ...string) *record.Seats {
	s.Seats = append(s.Seats, record.Seats{Span: span(t, t+0.01), CID: "file", Hosts: hosts})
	return &s.Seats[len(s.Seats)-1]
}

func (s *story) report(t float64, proofs int64, banned ...string) {
	s.Reports = append(s.Reports, record.Report{Span: span(t, t+0.01), Proofs: proofs, Banned: banned})
}

func (s *story) lies(host string, t float64, count int) {
	for range count {
		s.Lies = append(s.Lies, record.Lie{At: at(t), Host: host, Group: "g"})
	}
}

// trickles has a fail its readers from 20 s on, and keep its slot.
func (s *story) trickles() *story {
	s.fault("a", 20, forGood, record.NoReads, record.Dishonest)
	s.lies("a", 20, liesToNotice)
	return s
}

func (s *story) forgeries(host string, t float64) {
	s.fault(host, t, forGood, record.NoProofs, record.Dishonest)
	for i := range forgeriesToBan {
		s.Lies = append(s.Lies, record.Lie{At: at(t), Host: host, Group: string(rune('A' + i)), Proof: true})
	}
}

// crowdTwice has a crowd's first try go to some hosts, and its second to a, b and c.
func (s *story) crowdTwice(first ...string) {
	s.place("new", "other", 19.8, first...)
	s.place("new", "g", 20, "a", "b", "c")
	s.store("new", record.Crowd, 20, ok)
	s.store("new", record.Crowd, 20, ok)
}

// crowdAndLater has a crowd store a file on a, b and c, and one more client put it on others at 40 s.
func (s *story) crowdAndLater() *story {
	s.crowdTwice()
	s.place("new", "other", 40, "x", "y", "z")
	s.store("new", "", 40, ok)
	return s
}

// storedAgain has the file lose two of its hosts at 20 s, and be stored on others at 30 s.
func (s *story) storedAgain() *story {
	s.fault("a", 20, forGood, record.Down)
	s.fault("b", 20, forGood, record.Down)
	s.place("file", "again", 30, "x", "y", "z")
	s.store("file", "", 30, ok)
	return s
}

// plainKeeper adds keeper p, which runs no etcd.
func (s *story) plainKeeper() {
	s.Nodes = append(s.Nodes, record.Node{Name: "p", Role: record.Keeper, NoEtcd: true})
}

func (s *story) moreKeepers() {
	s.Nodes = append(s.Nodes, record.Node{Name: "l", Role: record.Keeper}, record.Node{Name: "m", Role: record.Keeper})
}

// halfStoredThenMoved has a store fail as its keeper dies, with a slot on every host.
func (s *story) halfStoredThenMoved(freedOnA, rebuilt bool) {
	s.place("half", "g", 12, "a", "b", "c")
	s.store("half", "", 12, failed(record.Busy))
	s.fault("k", 12, 13, down)
	if freedOnA {
		s.Sweeps = append(s.Sweeps, record.Sweep{Span: span(15, 15.2), Host: "a", Lost: []record.Slot{{Root: "half", Group: "g"}}})
	}
	if rebuilt {
		s.place("half", "g", 21, "d")
	}
	s.moved(21)
}

// lostAmongLiars has a die at 20 s, and never be replaced. Some other hosts cannot be trusted with a rebuild.
func (s *story) lostAmongLiars(liars ...string) {
	s.fault("a", 20, forGood, down)
	for _, host := range liars {
		s.fault(host, 15, forGood, dishonest)
	}
}

// lostInTurn has a die at 20 s, and b later.
func (s *story) lostInTurn(second float64) {
	s.fault("a", 20, forGood, down)
	s.fault("b", second, forGood, down)
}

// invited gives the hosts a to e, and x to z, each the invitation of its digit. That is its side too, unless all have the same. A dash is a guest.
func (s *story) invited(invitations string) *story {
	for i, digit := range strings.ReplaceAll(invitations, " ", "") {
		if digit != '-' {
			s.Nodes[i].Invitation = string(digit)
			if strings.Trim(invitations, "1- ") != "" {
				s.Nodes[i].Side = int(digit - '0')
			}
		}
	}
	return s
}

// stoodBy has d cover for a, which keeps its shelf, and has the seat again once d has been silent for some time.
func (s *story) stoodBy(silence float64) {
	s.seats(12, "a", "b", "c")
	s.fault("a", 20, 28, down)
	s.gain("d", 0, 26)
	s.seats(27, "d", "b", "c")
	if silence > 0 {
		s.fault("d", 70, 70+silence, down)
	}
	s.seats(78, "a", "b", "c")
}
