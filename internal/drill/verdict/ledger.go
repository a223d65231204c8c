package verdict

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

// holding is one host's time with one good slot. Its ends are known only to
// lie within the sweeps that saw them.
type holding struct {
	shelf
	slot       record.Slot
	came, went record.Span
	destroyed  bool // the drill took it
	rotted     bool // it went by some cells only, so it may still pass a proof
	hidden     bool // and by so few that a whole round of challenges may miss them
}

// perhaps returns when the slot may have been there.
func (c *holding) perhaps() record.Span { return record.Span{From: c.came.From, To: c.went.To} }

// placing is one place where a file's slots were put. A file has several if a
// store was tried again, or if it was lost and stored anew.
type placing struct {
	group    string
	offset   int64
	began    record.Time  // when its first slot was seen
	holdings [][]*holding // by index, oldest first

	cid      string
	acked    record.Time // when it first bore out an acknowledgement; zero if never
	unlisted bool        // by a keeper that lies, so the others may not know of it
}

func (p *placing) String() string {
	return fmt.Sprintf("%s (group %s, offset %d)", p.cid, p.group, p.offset)
}

// ack is an acknowledged store, and the placing that bears it out best.
type ack struct {
	record.Store
	placing *placing // nil if no slot of the file was ever seen
	missing []int    // indexes that had no host of their own
}

var never = record.Span{From: record.Forever, To: record.Forever}

// readLedger turns the sweeps into holdings.
func (h *history) readLedger() {
	h.placings = map[string][]*placing{}
	slices.SortStableFunc(h.Sweeps, func(a, b record.Sweep) int { return cmp.Compare(a.To, b.To) })
	held := map[string]map[record.Slot]*holding{}
	for _, sweep := range h.Sweeps {
		if held[sweep.Host] == nil {
			held[sweep.Host] = map[record.Slot]*holding{}
		}
		h.apply(sweep, held[sweep.Host])
	}
}

func (h *history) apply(sweep record.Sweep, held map[record.Slot]*holding) {
	when, lost := sweep.Widen(h.skew, h.skew), sweep.Lost
	if sweep.First {
		lost = notAmong(held, sweep.Gained)
	}
	for _, s := range lost {
		if c := held[s]; c != nil {
			c.went = when
			c.destroyed = h.hit(c.host, s, when, record.Forgets, record.Erased, record.Rotted)
			c.rotted = h.hit(c.host, s, when, record.Rotted)
			c.hidden = c.rotted && !h.struck(c.shelf, when, record.Erased)
			delete(held, s)
		}
	}
	for _, s := range sweep.Gained {
		if held[s] == nil && s.Index >= 0 && s.Index < h.run.N {
			held[s] = &holding{shelf: shelf{sweep.Host, s.Group}, slot: s, came: when, went: never}
			p := h.placingOf(s)
			p.began = cmp.Or(p.began, when.To)
			p.holdings[s.Index] = append(p.holdings[s.Index], held[s])
		}
	}
}

func notAmong(held map[record.Slot]*holding, found []record.Slot) (lost []record.Slot) {
	there := make(map[record.Slot]bool, len(found))
	for _, s := range found {
		there[s] = true
	}
	for s := range held {
		if !there[s] {
			lost = append(lost, s)
		}
	}
	return lost
}

// struck reports whether a fault with one of the effects hit a shelf during when.
func (h *history) struck(s shelf, when record.Span, effects ...record.Effect) bool {
	return slices.ContainsFunc(h.faultsOf[s.host], func(f record.Fault) bool {
		return f.Has(effects...) && f.Covers(s.group) && f.Touches(when)
	})
}

// hit is [history.struck] for one slot. The drill's damage to its neighbours
// does not excuse its loss.
func (h *history) hit(host string, s record.Slot, when record.Span, effects ...record.Effect) bool {
	return slices.ContainsFunc(h.faultsOf[host], func(f record.Fault) bool {
		return f.Has(effects...) && f.Hits(s) && f.Touches(when)
	})
}

func (h *history) placingOf(s record.Slot) *placing {
	for _, p := range h.placings[s.Root] {
		if p.group == s.Group && p.offset == s.Offset {
			return p
		}
	}
	p := &placing{group: s.Group, offset: s.Offset, holdings: make([][]*holding, h.run.N)}
	h.placings[s.Root] = append(h.placings[s.Root], p)
	return p
}

// matchAcks finds the placing behind each honest store that was acknowledged:
// the most complete then, of those the one that lasted, and of those the
// newest. The others are attempts that were given up.
func (h *history) matchAcks() {
	h.acksOf = map[string][]ack{}
	slices.SortStableFunc(h.Stores, func(a, b record.Store) int { return cmp.Compare(a.To, b.To) })
	for _, s := range h.Stores {
		if !s.OK() || s.Manner == record.Forged {
			continue
		}
		best := ack{Store: s, missing: unmatched(make([][]string, h.run.N))}
		for _, p := range h.placings[s.Root] {
			missing := unmatched(h.withUnseen(h.provers(p, s.Span), s.Span))
			if best.placing == nil || cmp.Or(cmp.Compare(len(best.missing), len(missing)), cmp.Compare(p.lasted(), best.placing.lasted())) >= 0 {
				best.placing, best.missing = p, missing
			}
		}
		if p := best.placing; p != nil && p.acked == 0 {
			p.cid, p.acked, p.unlisted = s.CID, s.To, s.Manner == record.Deceived
		}
		h.acks = append(h.acks, best)
		h.acksOf[s.CID] = append(h.acksOf[s.CID], best)
	}
}

// lasted returns when the swarm itself let most of a placing's slots go.
func (p *placing) lasted() record.Time {
	var last []record.Time
	for _, holdings := range p.holdings {
		var end record.Time
		for _, c := range holdings {
			if end = max(end, c.went.To); c.destroyed {
				end = record.Forever
			}
		}
		last = append(last, end)
	}
	slices.Sort(last)
	return last[len(last)/2]
}

// provers returns, by index, the hosts that could have proved a slot during a
// store. A duplicate may lean on a proof that was made just before it began.
func (h *history) provers(p *placing, store record.Span) [][]string {
	store = store.Widen(h.grace/5, 0)
	hosts := make([][]string, len(p.holdings))
	for i, holdings := range p.holdings {
		for _, c := range holdings {
			life := c.perhaps()
			if c.rotted {
				life.To = record.Forever
			}
			if life.Minus(h.troubleOf(c.shelf).unproved).Touches(store) {
				hosts[i] = append(hosts[i], c.host)
			}
		}
	}
	return hosts
}

// withUnseen lets any slot be on a host whose watch failed around the time of a
// store, and so could not tell, unless that disk was seen again.
func (h *history) withUnseen(provers [][]string, store record.Span) [][]string {
	const lag = time.Second // from a write until the watch has synced its record
	for _, f := range h.Faults {
		if failed := (record.Span{From: f.From, To: f.From}); f.Has(record.Unwatched) && failed.Widen(lag+h.skew, h.skew).Touches(store) {
			unseen := slices.DeleteFunc(slices.Clone(f.Nodes), func(host string) bool { return h.seenAfter(host, f.Span) })
			for i := range provers {
				provers[i] = append(provers[i], unseen...)
			}
		}
	}
	return provers
}

// seenAfter reports whether a host's disk came through an outage, and was swept.
// Then it must show all that the host had confirmed, as a power cut is no excuse.
func (h *history) seenAfter(host string, outage record.Span) bool {
	return !h.under(host, record.Forgets).Touches(outage) &&
		slices.ContainsFunc(h.Sweeps, func(s record.Sweep) bool { return s.Host == host && s.To >= outage.To })
}

// unmatched gives each index a host of its own from its candidates, as far as
// that can be done, and returns the indexes left without one.
func unmatched(candidates [][]string) (left []int) {
	seated := map[string]int{}
	var seat func(index int, tried map[string]bool) bool
	seat = func(index int, tried map[string]bool) bool {
		for _, host := range candidates[index] {
			if tried[host] {
				continue
			}
			tried[host] = true
			if other, taken := seated[host]; !taken || seat(other, tried) {
				seated[host] = index
				return true
			}
		}
		return false
	}
	for index := range candidates {
		if !seat(index, map[string]bool{}) {
			left = append(left, index)
		}
	}
	return left
}

// ackedPlacings returns each placing that bore out an acknowledgement, once.
func (h *history) ackedPlacings() (all []*placing) {
	seen := map[*placing]bool{nil: true}
	for _, a := range h.acks {
		if !seen[a.placing] {
			seen[a.placing] = true
			all = append(all, a.placing)
		}
	}
	return all
}

// settled reports whether a holding was, by t, one that the catalog must know
// of: there since the store, or rebuilt more than a grace ago.
func (h *history) settled(p *placing, c *holding, t record.Time) bool {
	return c.came.From <= p.acked || h.clock(record.Span{From: c.came.To, To: t}) > h.grace
}
