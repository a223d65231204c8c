package verdict

import (
	"slices"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

// leastLead is by how many seats a holder must be ahead of a standby before it gives one back.
const leastLead = 5

// levelled reports whether a seat went back to a standby from a fuller holder, between a report that named that
// holder at last and the report s. all has the reports on every group.
func (h *history) levelled(p *placing, old *holding, all map[*placing][]record.Seats, last record.Time, s record.Seats) bool {
	index, when := old.slot.Index, record.Span{From: last, To: s.To}.Widen(h.run.Deadline/20, 0)
	taker := s.Hosts[index]
	held, had := h.lastHeld(p, index, taker, all[p], last)
	silent := func(host string) bool { return host != "" && when.Minus(h.surelyDown(host)).Length() == 0 }
	return had && h.keptSince(p, index, taker, record.Span{From: held, To: s.From}) && h.keptShelf(old, taker, held, when) &&
		h.mayTake(shelf{taker, p.group}, index, when) && !silent(old.host) && !slices.ContainsFunc(s.Hosts, silent) &&
		h.mostSeats(old.host, all, when) >= h.leastSeats(taker, all, when)+leastLead
}

// mayTake reports whether, at some time in s, a host was fit for a seat, not banned, and able to pass a proof of its shelf.
func (h *history) mayTake(taker shelf, index int, s record.Span) bool {
	reports, before, _ := around(h.Reports, func(r record.Report) record.Span { return r.Span }, s)
	unbanned := func(r record.Report) bool {
		return !slices.Contains(r.Banned, taker.host) && !slices.Contains(r.BanWaits, taker.host)
	}
	return h.seating().maySit(taker.host, index) && (!before || slices.ContainsFunc(reports, unbanned)) && s.Minus(h.outagesOf(taker).unproved).Length() > 0
}

// around returns the reports from the last before s to the first after it, and whether each of those two exists.
func around[R any](reports []R, when func(R) record.Span, s record.Span) (_ []R, before, after bool) {
	from := slices.IndexFunc(reports, func(r R) bool { return when(r).To > s.From })
	if from < 0 {
		from = len(reports)
	}
	if to := slices.IndexFunc(reports, func(r R) bool { return when(r).From >= s.To }); to >= 0 {
		reports, after = reports[:to+1], true
	}
	return reports[max(from-1, 0):], from > 0, after
}

func spanOfSeats(r record.Seats) record.Span { return r.Span }

// lastHeld returns the latest time up to t at which an acknowledgement or a report had a host in a seat, or it can have had it unseen.
func (h *history) lastHeld(p *placing, index int, host string, reports []record.Seats, t record.Time) (_ record.Time, had bool) {
	if index < len(p.ackedOn) {
		reports = slices.Concat([]record.Seats{{Span: record.Span{From: p.acked, To: p.acked}, Hosts: p.ackedOn}}, reports)
	}
	for i, r := range slices.Backward(reports) {
		if r.From <= t && (r.Hosts[index] == host || i > 0 && h.heldBetween(p, index, host, reports[i-1], r)) {
			return r.From, true
		}
	}
	return 0, false
}

// heldBetween reports whether a seat changed hands between two reports, and a host had the slot then, and was silent for long enough to lose it.
func (h *history) heldBetween(p *placing, index int, host string, before, after record.Seats) bool {
	c := newestOn(p.holdings[index], host, after.To)
	return c >= 0 && before.Hosts[index] != after.Hosts[index] && slices.ContainsFunc(h.under(host, record.Down), func(s record.Span) bool {
		return min(s.To, after.To).Sub(max(s.From, before.From, p.holdings[index][c].came.From))+h.run.Deadline/120+h.skew >= h.grace
	})
}

// keptSince reports whether a host had a slot whole throughout s, on its shelf or in its trash, so that it need not have been sent.
// As in [history.leftHost], a sweep may miss a file that is being renamed.
func (h *history) keptSince(p *placing, index int, host string, s record.Span) bool {
	var there []record.Span
	for _, c := range p.holdings[index] {
		if c.host != host {
			continue
		} else if c.destroyed && c.went.Touches(s) {
			return false
		}
		there = slices.Concat(there, []record.Span{c.perhaps()}, h.trashStays()[heldSlot{host, c.slot}])
	}
	return !slices.ContainsFunc(s.Minus(record.Union(there...)), func(absence record.Span) bool { return absence.Length() > h.grace })
}

// keptShelf is [history.keptSince] for every file that was owed on the old holder's shelf. It looks back only two graces before s,
// since a repair that was called off may have mended the taker's shelf earlier. And it ends when a slot last came, since damage may follow the move.
func (h *history) keptShelf(old *holding, taker string, held record.Time, s record.Span) bool {
	index := old.slot.Index
	for _, p := range h.ackedPlacings() {
		onOld := func(c *holding) bool { return c.host == old.host && c.perhaps().Touches(s) }
		if p.group != old.group || p.unlisted || p.ends < s.To || p.acked > s.From || !slices.ContainsFunc(p.holdings[index], onOld) {
			continue
		}
		c := newestOn(p.holdings[index], taker, s.To)
		if c < 0 {
			return false
		}
		since := record.Span{From: max(held, p.acked, s.From.Add(-2*h.grace)), To: max(s.From, p.holdings[index][c].came.From)}
		if since.From < since.To && !h.keptSince(p, index, taker, since) {
			return false
		}
	}
	return true
}

// mostSeats returns of how many groups a host had a shelf outside its trash during s, leaving out sure strays.
// Keepers may not know of the drill's damage yet.
func (h *history) mostSeats(host string, all map[*placing][]record.Seats, s record.Span) int {
	groups := map[string]bool{}
	for _, placings := range h.placings {
		for _, p := range placings {
			for _, c := range slices.Concat(p.holdings...) {
				if c.host == host && (c.perhaps().Touches(s) || c.destroyed && c.went.Widen(0, h.run.Deadline).Touches(s)) {
					groups[p.group] = true
				}
			}
		}
	}
	for p, reports := range all {
		if groups[p.group] && h.surelyUnseated(host, reports, s) {
			delete(groups, p.group)
		}
	}
	return len(groups)
}

// surelyUnseated reports whether calm keepers named other hosts for all of a group's seats, from before s until after it.
func (h *history) surelyUnseated(host string, reports []record.Seats, s record.Span) bool {
	reports, before, after := around(reports, spanOfSeats, s)
	maySeat := func(r record.Seats) bool { return slices.Contains(r.Hosts, host) || slices.Contains(r.Hosts, "") }
	return before && after && !slices.ContainsFunc(reports, maySeat) && h.undisturbed(record.Span{From: reports[0].From, To: reports[len(reports)-1].To})
}

// leastSeats returns in how many groups a host surely had a seat throughout s. Every report around s must name it.
// Where none follows s, or none comes before it, the disks must show that nobody else can have had the seat.
func (h *history) leastSeats(host string, all map[*placing][]record.Seats, s record.Span) int {
	groups := map[string]bool{}
	for _, p := range h.ackedPlacings() {
		reports, before, after := around(all[p], spanOfSeats, s)
		if groups[p.group] || slices.ContainsFunc(reports, func(r record.Seats) bool { return !slices.Contains(r.Hosts, host) }) {
			continue
		}
		named, since := p.ackedOn, p.acked
		if before {
			named, since = reports[0].Hosts, reports[0].From
		}
		if before && after || since <= s.From && h.heldAlone(p, slices.Index(named, host), host, record.Span{From: since, To: s.To}) {
			groups[p.group] = true
		}
	}
	return len(groups)
}

// heldAlone reports whether a host had a slot throughout s, no other had it, and the catalog had no cause to forget the file.
func (h *history) heldAlone(p *placing, index int, host string, s record.Span) bool {
	if index < 0 || index >= len(p.holdings) || p.unlisted || p.ends < s.To || h.catalogLost(s) || h.tooFewSlots(p).Touches(s) {
		return false
	}
	own := func(c *holding) bool { return c.host == host && c.came.From <= s.From && c.went.From >= s.To }
	rival := func(c *holding) bool { return c.host != host && c.perhaps().Touches(s) }
	return slices.ContainsFunc(p.holdings[index], own) && !slices.ContainsFunc(p.holdings[index], rival)
}
