package verdict

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

// liesToNotice is how many bad reads of one shelf count as its loss. A reader
// that has enough from other hosts may hang up on one or two without looking.
const liesToNotice = 3

// history is a record, arranged so that checks can ask what was so when.
type history struct {
	*record.Record
	run   record.Run
	grace time.Duration
	skew  time.Duration
	end   record.Time // of the load, or of the calm if that is later

	hosts, keepers []string
	members        []string // the keepers that run etcd
	faultsOf       map[string][]record.Fault
	swaps          map[seat][]record.Swap
	noticed        map[shelf]record.Time             // when a liar had given liesToNotice bad reads
	outages        map[shelf]outages                 // a cache
	trashStays     func() map[heldSlot][]record.Span // [history.readTrash], read once

	noQuorum  record.Spans // no majority of etcd's members could act, or it had only just become able
	unwatched record.Spans // that, or every keeper was blind
	unordered record.Spans // that, or the catalog refused writes: no keeper could order a move
	groupless record.Spans // that, or fewer than n hosts were fit: no new group could be made
	storeless record.Spans // that, or fewer than n were fit and prompt, or too few of them invited: no store could be taken

	rooms rooms

	placings map[string][]*placing // by root
	made     map[shelf][]making    // earliest first
	acks     []ack                 // earliest first
	acksOf   map[string][]ack      // by content ID
}

// shelf is one host's part in one group.
type shelf struct{ host, group string }

// outages are when a shelf was no use, whatever lay on the disk.
type outages struct {
	unproved record.Spans // it surely could not pass a proof
	lost     record.Spans // it perhaps could not, or readers had found it out
	unread   record.Spans // it perhaps could not, or would have lied to a reader
}

func newHistory(r *record.Record, skew time.Duration) *history {
	h := &history{Record: r, run: r.Runs[0], skew: skew, faultsOf: map[string][]record.Fault{}, outages: map[shelf]outages{}}
	for _, run := range r.Runs {
		h.run.From, h.run.To = min(h.run.From, run.From), max(h.run.To, run.To)
	}
	h.grace, h.end = h.run.Deadline/6, max(h.run.To, h.run.Calm.To)
	h.hosts, h.keepers = h.named(record.Host), h.named(record.Keeper)
	h.members = slices.DeleteFunc(slices.Clone(h.keepers), func(k string) bool {
		return slices.ContainsFunc(r.Nodes, func(n record.Node) bool { return n.Name == k && n.NoEtcd })
	})

	slices.SortStableFunc(r.Faults, func(a, b record.Fault) int { return cmp.Compare(a.From, b.From) })
	slices.SortStableFunc(r.Seats, func(a, b record.Seats) int { return cmp.Compare(a.From, b.From) })
	slices.SortStableFunc(r.Reports, func(a, b record.Report) int { return cmp.Compare(a.From, b.From) })
	slices.SortStableFunc(r.Lies, func(a, b record.Lie) int { return cmp.Compare(a.At, b.At) })
	for _, f := range r.Faults {
		for _, node := range f.Nodes {
			h.faultsOf[node] = append(h.faultsOf[node], f)
		}
	}
	h.swaps = map[seat][]record.Swap{}
	for _, s := range r.Swaps {
		h.swaps[seat{s.Group, s.Index}] = append(h.swaps[seat{s.Group, s.Index}], s)
	}
	h.noteLies()
	h.noteStops()
	h.readLedger()
	h.matchAcks()
	h.readRooms()
	h.trashStays = sync.OnceValue(h.readTrash)
	return h
}

func (h *history) named(role record.Role) (names []string) {
	for _, node := range h.Nodes {
		if node.Role == role {
			names = append(names, node.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (h *history) noteLies() {
	h.noticed = map[shelf]record.Time{}
	told := map[shelf]int{}
	for _, lie := range h.Lies {
		if s := (shelf{lie.Host, lie.Group}); !lie.Proof {
			if told[s]++; told[s] == liesToNotice {
				h.noticed[s] = lie.At
			}
		}
	}
}

// under returns when a node was under any of some effects.
func (h *history) under(node string, effects ...record.Effect) record.Spans {
	var spans []record.Span
	for _, f := range h.faultsOf[node] {
		if f.Has(effects...) {
			spans = append(spans, f.Span)
		}
	}
	return record.Union(spans...)
}

func (h *history) outagesOf(s shelf) outages {
	t, ok := h.outages[s]
	if ok {
		return t
	}
	for _, f := range h.faultsOf[s.host] {
		switch {
		case !f.Covers(s.group):
		case f.Has(record.Down, record.NoProofs):
			t.unproved = append(t.unproved, f.Sure().Widen(-h.skew, -h.skew))
			t.lost, t.unread = append(t.lost, f.Span), append(t.unread, f.Span)
		case f.Has(record.NoReads):
			t.unread = append(t.unread, f.Span)
			if at, ok := h.noticed[s]; ok {
				t.lost = append(t.lost, record.Span{From: at, To: f.To})
			}
		}
	}
	t = outages{record.Union(t.unproved...), record.Union(t.lost...), record.Union(t.unread...)}
	h.outages[s] = t
	return t
}

// absent returns when a keeper could not be part of a quorum. One that has
// lost its memory has a grace in which to catch up.
func (h *history) absent(keeper string) record.Spans {
	return h.under(keeper, record.Down, record.Isolated).Plus(h.under(keeper, record.Forgets).Prolong(h.grace))
}

// noteStops works out when the swarm as a whole could not do some part of its work. Each stop lasts a grace longer than its cause.
func (h *history) noteStops() {
	var absent, useless, unfit, unfitOrSlow []record.Spans
	var noWrites record.Spans
	for _, k := range h.members {
		absent = append(absent, h.absent(k))
	}
	for _, k := range h.keepers {
		useless = append(useless, h.absent(k).Plus(h.under(k, record.Blind)))
		noWrites = noWrites.Plus(h.under(k, record.NoWrites))
	}
	for _, host := range h.hosts {
		unfit = append(unfit, h.unfit(host))
		unfitOrSlow = append(unfitOrSlow, h.unfit(host).Plus(h.under(host, record.Slow)))
	}
	majority := len(h.members)/2 + 1
	h.noQuorum = record.AtLeast(len(h.members)-majority+1, absent...).Prolong(h.grace)
	allBlind := record.AtLeast(max(len(h.keepers), 1), useless...)
	tooMany := max(len(h.hosts)-h.run.N+1, 1)
	h.unwatched = h.noQuorum.Plus(allBlind.Prolong(h.grace))
	h.unordered = h.unwatched.Plus(noWrites.Prolong(h.grace))
	h.groupless = h.unordered.Plus(record.AtLeast(tooMany, unfit...).Prolong(h.grace))
	h.storeless = h.unordered.Plus(record.AtLeast(tooMany, unfitOrSlow...).Prolong(h.grace)).Plus(h.tooFewInvited())
}

// unfit returns when a host could not have been given a shelf.
func (h *history) unfit(host string) record.Spans {
	spans := h.under(host, record.Down, record.Full, record.Dishonest, record.Leaving)
	for _, node := range h.Nodes {
		if node.Name == host {
			spans = spans.Plus(record.Spans{{To: node.Joined}})
		}
	}
	return spans
}

// keepersTime returns for how much of s the keepers could give orders.
func (h *history) keepersTime(s record.Span) time.Duration { return s.Minus(h.unordered).Length() }

// keepersCalm reports whether no keeper was at fault during s, or just before.
func (h *history) keepersCalm(s record.Span) bool { return !h.keepersAtFault().Touches(s) }

// keepersAtFault returns when some keeper was at fault, and a grace after each time.
func (h *history) keepersAtFault() (spans record.Spans) {
	for _, k := range h.keepers {
		spans = spans.Plus(h.absent(k).Plus(h.under(k, record.Blind, record.NoWrites, record.Restarts)).Prolong(h.grace))
	}
	return spans
}

// undisturbed reports whether, throughout s, the keepers were calm and had no second copy.
func (h *history) undisturbed(s record.Span) bool {
	return h.keepersCalm(s) && !slices.ContainsFunc(h.Faults, func(f record.Fault) bool {
		return f.Has(record.Copied) && f.Widen(0, h.grace).Touches(s)
	})
}

// at tells a time as people read the record: from the start of the run.
func (h *history) at(t record.Time) string { return stamp(h.run.From, t) }

func stamp(start, t record.Time) string {
	if t >= record.Forever {
		return "the end"
	}
	return t.Sub(start).Round(10 * time.Millisecond).String()
}
