package verdict

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

// gap is a time for which no host had one slot of a file to give.
type gap struct {
	record.Span
	placing *placing
	index   int
	took    time.Duration // on the repair clock
}

func checkRepaired(h *history, f *Finding) {
	gaps := h.gaps()
	h.wantClosed(f, gaps)
	h.wantSurvival(f, gaps)
	h.wantSeated(f)
	end := record.Span{From: h.run.To, To: h.run.To}
	for _, p := range h.ackedPlacings() {
		hosts := h.provers(p, end)
		for _, i := range unmatched(hosts) {
			if len(hosts[i]) > 0 && p.ends > h.run.To && !h.mayLieBeside(p, i, end) {
				f.violate(end, "slot %d of %v is only on %v, which must keep another of its slots", i, p, hosts[i])
			}
		}
	}
}

// mayLieBeside reports whether a slot may end on a host that has another of its file: for a deadline the swarm has been
// short of hosts and had none for it, so it could as well be missing, and stat has never given one host two seats.
func (h *history) mayLieBeside(p *placing, index int, end record.Span) bool {
	seatsTwice := func(s record.Seats) bool {
		hosts := slices.DeleteFunc(slices.Sorted(slices.Values(s.Hosts)), func(host string) bool { return host == "" })
		return s.CID == p.cid && len(slices.Compact(hosts)) < len(hosts)
	}
	homeless := record.AtLeast(2, h.shortOfHosts(p), h.noHostFor(p, index, h.hosts))
	return end.Widen(h.run.Deadline, 0).Minus(homeless).Length() == 0 && !slices.ContainsFunc(h.Seats, seatsTwice)
}

// wantClosed demands that gaps close within the deadline. It gives one account
// for each shelf, since its files are late together.
func (h *history) wantClosed(f *Finding, gaps []gap) {
	late := map[seat][]gap{}
	for _, g := range gaps {
		if g.To == h.owedUntil(g.placing) && g.took <= h.run.Deadline {
			continue // the run ended before its time was up
		}
		f.Checked++
		f.Longest = max(f.Longest, g.took)
		if s := (seat{g.placing.group, g.index}); g.took > h.run.Deadline {
			late[s] = append(late[s], g)
		}
	}
	for _, gaps := range late {
		g := gaps[0]
		f.violate(g.Span, "slot %d of %v was lost for %v on the repair clock (%d late on this shelf): %s",
			g.index, g.placing, g.took.Round(time.Millisecond), len(gaps), h.story(g.placing.holdings[g.index]))
	}
}

// gaps returns every gap of every acknowledged file.
func (h *history) gaps() (gaps []gap) {
	for _, p := range h.ackedPlacings() {
		for i := range p.holdings {
			for _, s := range h.lacking(p, i) {
				if p.unlisted { // The loss has its group sealed, and the next inventories list the file.
					s.From = s.From.Add(h.run.Deadline * 2 / 3)
				}
				if s.From <= s.To {
					gaps = append(gaps, gap{s, p, i, s.Minus(h.stoppedFor(p, i)).Plus(h.copyOwed(p, i, s)).Length()})
				}
			}
		}
	}
	return gaps
}

// lacking returns when no host had one slot of an acknowledged file to give.
func (h *history) lacking(p *placing, index int) record.Spans {
	var had record.Spans
	for _, c := range p.holdings[index] {
		had = had.Plus(h.useful(p, index, c))
	}
	return record.Span{From: p.acked, To: h.owedUntil(p)}.Minus(had)
}

// stoppedFor returns when the repair clock stood still for one slot: while no keeper could order a
// move, while fewer than k slots of its file could be read, and while the swarm was short of hosts
// and had none for this one.
func (h *history) stoppedFor(p *placing, index int) record.Spans {
	return h.immovable(p, index).Plus(h.tooFewSlots(p).Prolong(h.grace))
}

// immovable returns when a slot's seat could not change hands, for want of a keeper to order that or of a host to take it.
func (h *history) immovable(p *placing, index int) record.Spans {
	return h.unordered.Plus(record.AtLeast(2, h.shortOfHosts(p), h.noHostFor(p, index, h.hosts).Prolong(h.grace)))
}

// noHostFor returns when each of some hosts was unfit, lacked the room, or had another of the file's slots.
func (h *history) noHostFor(p *placing, index int, hosts []string) record.Spans {
	taken := map[string]record.Spans{}
	for _, host := range hosts {
		taken[host] = h.unfit(host).Plus(h.lacksRoom(host, p.group))
	}
	for _, c := range slices.Concat(p.holdings...) {
		if c.slot.Index != index && slices.Contains(hosts, c.host) {
			taken[c.host] = taken[c.host].Plus(record.Spans{c.perhaps()})
		}
	}
	return record.AtLeast(len(taken), slices.Collect(maps.Values(taken))...)
}

// wantSurvival demands that a file ends with k slots, unless the faults took more than n-k of them
// faster than they could be found and rebuilt. The deadline is no excuse for a file that is lost.
func (h *history) wantSurvival(f *Finding, gaps []gap) {
	for _, p := range h.ackedPlacings() {
		tooFew := h.tooFewSlots(p)
		if len(tooFew) == 0 || tooFew[len(tooFew)-1].To < h.owedUntil(p) {
			continue
		}
		fell := tooFew[len(tooFew)-1].From
		neglected := slices.DeleteFunc(slices.Clone(gaps), func(g gap) bool {
			return g.placing != p || g.From > fell || g.To < fell || !h.noticeable(g, fell) ||
				record.Span{From: g.From, To: fell}.Minus(h.stoppedFor(p, g.index)).Length() <= 2*h.grace
		})
		if left := h.readableSlots(p, record.Span{From: fell, To: h.owedUntil(p)}); len(neglected) > 0 && left+len(neglected) >= h.run.K {
			f.violate(record.Span{From: fell, To: h.end}, "%v ended with %d slots, and there had been time to rebuild %d more, such as %s", p, left, len(neglected), h.tell(neglected[0]))
		}
	}
}

func (h *history) tooFewSlots(p *placing) record.Spans {
	readable := make([]record.Spans, len(p.holdings))
	for i, holdings := range p.holdings {
		for _, c := range holdings {
			readable[i] = readable[i].Plus(record.Span{From: c.came.From, To: c.went.From}.Minus(h.outagesOf(c.shelf).unread))
		}
	}
	return record.Span{From: p.acked, To: h.owedUntil(p)}.Minus(record.AtLeast(h.run.K, readable...))
}

// useful returns when a holding spared the swarm a repair. A rebuilt slot
// counts from when it was seen, and a rotted one until it was found.
func (h *history) useful(p *placing, index int, c *holding) record.Spans {
	life := record.Span{From: c.came.To, To: c.went.To}
	if c.came.From <= p.acked {
		life.From = c.came.From
	}
	if c.hidden {
		life.To = h.rotFound(p, index, c)
	}
	return life.Minus(h.outagesOf(c.shelf).lost)
}

// rotFound returns when the product first doubted a rotted slot, or when its
// host's scrub must have passed over it.
func (h *history) rotFound(p *placing, index int, c *holding) record.Time {
	scrubbed := c.went.To.Add(h.run.Scrub)
	for _, s := range h.Seats {
		// A doubt of another host is about another copy of the file, and one of this host may be about a forgery.
		doubted := s.CID == p.cid && slices.Contains(s.Doubted, index) && s.Hosts[index] == c.host && !h.forgedBy(p.cid, s.To)
		if doubted && s.From > c.went.To && !h.outagesOf(c.shelf).lost.Prolong(h.grace).Touches(s.Span) && h.keepersCalm(s.Span) {
			return min(s.To, scrubbed)
		}
	}
	return scrubbed
}

// forgedBy reports whether a forgery under a content ID had reached some disk by t.
func (h *history) forgedBy(cid string, t record.Time) bool {
	return slices.ContainsFunc(h.Stores, func(s record.Store) bool {
		return s.CID == cid && s.Manner == record.Forged && slices.ContainsFunc(h.placings[s.Root], func(p *placing) bool { return p.began <= t })
	})
}

// wantSeated demands that the catalog, too, has let go of a lost slot's host
// within the deadline: a rebuilt slot that nobody knows of repairs nothing.
func (h *history) wantSeated(f *Finding) {
	for p, seats := range h.seatsOf() {
		for i := range p.holdings {
			stopped := h.stoppedFor(p, i)
			lost, served := record.Span{From: record.Forever}, record.Seats{}
			for _, s := range seats {
				if h.serves(p, i, s.Hosts[i], s.Span) {
					lost.From, served = record.Forever, s
					continue
				}
				if h.healedDuring(p, i, record.Span{From: lost.To, To: s.From}, lost.From, stopped) {
					lost.From = record.Forever
				}
				if sweep, ok := arriving(p.holdings[i], s.Hosts[i], s.Span); !ok {
					since := h.lostSince(p, i, s)
					if h.rebuiltAfterLostCatalog(p, i, s, since) || h.backAfterLostCatalog(i, served, s) {
						since = max(since, served.From)
					}
					lost = record.Span{From: min(lost.From, since), To: s.From}
				} else if lost.From != record.Forever {
					lost.To = min(sweep.From, s.From) // the loss that earlier reports showed went on so long at least
				} else {
					continue // the ledger cannot say that there is one
				}
				if h.keepersCalm(s.Span) && lost.Minus(stopped).Length() > h.run.Deadline {
					f.violate(lost, "a deadline after its loss, stat still gives slot %d of %v to %q: %s", i, p, s.Hosts[i], h.story(p.holdings[i]))
					break
				}
			}
		}
	}
}

// healedDuring reports whether a keeper gave a seat to a host that served it, at a time in s that no report need show,
// and within the deadline of its loss.
func (h *history) healedDuring(p *placing, index int, s record.Span, lost record.Time, stopped record.Spans) bool {
	return slices.ContainsFunc(h.swaps[seat{p.group, index}], func(swap record.Swap) bool {
		return s.From <= swap.At && swap.At <= s.To && h.serves(p, index, swap.Host, record.Span{From: swap.At, To: swap.At}) &&
			record.Span{From: min(lost, swap.At), To: swap.At}.Minus(stopped).Length() <= h.run.Deadline
	})
}

// rebuiltAfterLostCatalog reports whether the host that a report names has rebuilt the slot anew, for
// keepers that cannot know that it lost that seat at some time. That is a second loss, and not the first going on.
func (h *history) rebuiltAfterLostCatalog(p *placing, index int, s record.Seats, lost record.Time) bool {
	i := newestOn(p.holdings[index], s.Hosts[index], s.To)
	return i >= 0 && p.holdings[index][i].came.From > lost && h.catalogLost(record.Span{From: lost, To: p.holdings[index][i].came.From})
}

// backAfterLostCatalog reports whether a catalog that was lost between two reports may have had no better
// holder than the host that the second names: that host, though mostly down, has been back, and the one that
// served in the first has been unfit. That too is a second loss.
func (h *history) backAfterLostCatalog(index int, served, s record.Seats) bool {
	host := s.Hosts[index]
	return served.Hosts != nil && slices.ContainsFunc(h.catalogLosses(), func(loss record.Span) bool {
		since := record.Span{From: loss.To, To: s.From}
		return served.To <= loss.To && loss.To < s.From && h.unfit(served.Hosts[index]).Touches(since) &&
			h.under(host, record.Down).Touches(s.Span) && since.Minus(h.surelyDown(host)).Length() > 0
	})
}

func (h *history) serves(p *placing, index int, host string, when record.Span) bool {
	return slices.ContainsFunc(p.holdings[index], func(c *holding) bool {
		return c.host == host && h.useful(p, index, c).Touches(when.Widen(0, h.grace/5))
	})
}

// arriving returns the sweep that found a slot on a host, if it was under way.
func arriving(holdings []*holding, host string, when record.Span) (sweep record.Span, ok bool) {
	for _, c := range holdings {
		if c.host == host && c.came.Touches(when) {
			return c.came, true
		}
	}
	return record.Span{}, false
}

// lostSince returns when the host that a report names last had the slot to
// give, or the time of the report if it never had.
func (h *history) lostSince(p *placing, index int, s record.Seats) record.Time {
	var last record.Time
	for _, c := range p.holdings[index] {
		for _, had := range h.useful(p, index, c) {
			if c.host == s.Hosts[index] && had.To < s.From {
				last = max(last, had.To)
			}
		}
	}
	if last == 0 {
		return s.To
	}
	return last
}

// seatsOf returns the reports on each file that lies in one place only, as
// stat does not say which place it speaks of.
func (h *history) seatsOf() map[*placing][]record.Seats {
	ambiguous := map[string]bool{}
	for _, s := range h.Stores {
		ambiguous[s.CID] = ambiguous[s.CID] || s.Manner == record.Forged || len(h.placings[s.Root]) > 1
	}
	seats := map[*placing][]record.Seats{}
	for _, s := range h.Seats {
		if acks := h.acksOf[s.CID]; len(acks) > 0 && acks[0].placing != nil && !ambiguous[s.CID] && len(s.Hosts) == h.run.N && s.To <= acks[0].placing.ends {
			seats[acks[0].placing] = append(seats[acks[0].placing], s)
		}
	}
	return seats
}

// story tells who had a slot on disk, and when.
func (h *history) story(holdings []*holding) string {
	if len(holdings) == 0 {
		return "it was never on any disk"
	}
	var parts []string
	for _, c := range holdings {
		part := fmt.Sprintf("on %s from %s to %s", c.host, h.at(c.came.To), h.at(c.went.To))
		for _, f := range h.faultsOf[c.host] {
			if f.Covers(c.group) && len(f.Effects) > 0 {
				part += fmt.Sprintf(" [%s at %s]", f.Kind, h.at(f.From))
			}
		}
		parts = append(parts, part)
	}
	return strings.Join(parts, ", then ")
}
