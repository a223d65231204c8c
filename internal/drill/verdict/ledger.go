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

// making is when a host's file for one index of a group appeared, with or without a good slot.
type making struct {
	index int
	at    record.Time
}

// placing is one place where a file's slots were put. A file has several if a
// store was tried again, or if it was lost and stored anew.
type placing struct {
	root     string
	group    string
	offset   int64
	began    record.Time  // when its first slot was seen
	holdings [][]*holding // by index, oldest first

	cid      string
	acked    record.Time   // when it first bore out an acknowledgement; zero if never
	ackedOn  []string      // the hosts that that named, by index
	term     time.Duration // of its slots
	ends     record.Time   // of the last term that it has been acknowledged for
	unlisted bool          // by a keeper that lies, so the others may not know of it

	shortOfHosts record.Spans // a cache
}

func (p *placing) String() string {
	return fmt.Sprintf("%s (group %s, offset %d)", p.cid, p.group, p.offset)
}

// ack is an acknowledged store, and the placing that it names.
type ack struct {
	record.Store
	placing *placing // nil if no slot of the file was ever seen there
	missing []int    // indexes that the host named for them could not have proved, or shares with another
}

var never = record.Span{From: record.Forever, To: record.Forever}

// readLedger turns the sweeps into holdings.
func (h *history) readLedger() {
	h.placings, h.made = map[string][]*placing{}, map[shelf][]making{}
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
	for _, m := range sweep.Made {
		s := shelf{sweep.Host, m.Group}
		h.made[s] = append(h.made[s], making{m.Index, when.From})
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
		if held[s] == nil && h.hasIndex(s) {
			held[s] = h.addHolding(sweep.Host, s, when)
		}
	}
	// Nothing is written to the trash. So a slot that is first seen there both came and went since the last sweep.
	for _, s := range sweep.Trashed {
		if !sweep.First && h.hasIndex(s) && newestOn(h.placingOf(s).holdings[s.Index], sweep.Host, record.Forever) < 0 {
			h.addHolding(sweep.Host, s, when).went = when
		}
	}
}

func (h *history) hasIndex(s record.Slot) bool { return s.Index >= 0 && s.Index < h.run.N }

func (h *history) addHolding(host string, s record.Slot, came record.Span) *holding {
	c, p := &holding{shelf: shelf{host, s.Group}, slot: s, came: came, went: never}, h.placingOf(s)
	p.began = cmp.Or(p.began, came.To)
	p.holdings[s.Index] = append(p.holdings[s.Index], c)
	return c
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

// placingAt returns nil if no slot of the root was ever seen there.
func (h *history) placingAt(root, group string, offset int64) *placing {
	for _, p := range h.placings[root] {
		if p.group == group && p.offset == offset {
			return p
		}
	}
	return nil
}

func (h *history) placingOf(s record.Slot) *placing {
	if p := h.placingAt(s.Root, s.Group, s.Offset); p != nil {
		return p
	}
	p := &placing{root: s.Root, group: s.Group, offset: s.Offset, term: s.Term, holdings: make([][]*holding, h.run.N)}
	h.placings[s.Root] = append(h.placings[s.Root], p)
	return p
}

// matchAcks finds the placing that each honest acknowledgement names, and holds
// each host that it names to its slot.
func (h *history) matchAcks() {
	h.acksOf = map[string][]ack{}
	slices.SortStableFunc(h.Stores, func(a, b record.Store) int { return cmp.Compare(a.To, b.To) })
	for _, s := range h.Stores {
		if !s.OK() || s.Manner == record.Forged {
			continue
		}
		a := ack{Store: s, placing: h.placingAt(s.Root, s.Copy.Group, s.Copy.Offset)}
		if p := a.placing; p != nil {
			a.missing = unmatched(onlyNamed(h.withUnseen(h.provers(p, s.Span), s.Span), s.Copy.Hosts))
			if p.ends = max(p.ends, a.ends()); p.acked == 0 {
				p.cid, p.acked, p.ackedOn, p.unlisted = s.CID, s.To, s.Copy.Hosts, s.Manner == record.Deceived
			}
		}
		h.acks = append(h.acks, a)
		h.acksOf[s.CID] = append(h.acksOf[s.CID], a)
	}
}

// onlyNamed leaves each index no candidate but the host that is named for it.
func onlyNamed(candidates [][]string, named []string) [][]string {
	for i := range candidates {
		candidates[i] = slices.DeleteFunc(candidates[i], func(host string) bool { return i >= len(named) || host != named[i] })
	}
	return candidates
}

// replacedBeforeAck reports whether a holding was gone before its placing was first
// acknowledged, and the host that was named for its index got the slot only afterwards.
// So the acknowledgement did not rest on it.
func (p *placing) replacedBeforeAck(c *holding) bool {
	i := c.slot.Index
	return c.went.To < p.acked && i < len(p.ackedOn) && slices.ContainsFunc(p.holdings[i], func(named *holding) bool {
		return named != c && named.host == p.ackedOn[i] && named.came.From >= c.went.From && named.came.From <= p.acked
	})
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
			if life.Minus(h.outagesOf(c.shelf).unproved).Touches(store) {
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
	return c.came.From <= p.acked || h.keepersTime(record.Span{From: c.came.To, To: t}) > h.grace
}
