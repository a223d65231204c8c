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
	return had && h.keptSince(p, index, taker, record.Span{From: held, To: s.From}) && h.seating().maySit(taker, index) &&
		!slices.ContainsFunc(s.Hosts, silent) && h.mostSeats(old.host, when) >= leastSeats(taker, all, when)+leastLead
}

// lastHeld returns the latest time up to t at which an acknowledgement or a report had a host in a seat.
func (h *history) lastHeld(p *placing, index int, host string, reports []record.Seats, t record.Time) (_ record.Time, had bool) {
	for _, r := range slices.Backward(reports) {
		if r.From <= t && r.Hosts[index] == host {
			return r.From, true
		}
	}
	return p.acked, index < len(p.ackedOn) && p.ackedOn[index] == host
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
		there = slices.Concat(there, []record.Span{c.perhaps()}, h.readTrash()[heldSlot{host, c.slot}])
	}
	return !slices.ContainsFunc(s.Minus(record.Union(there...)), func(absence record.Span) bool { return absence.Length() > h.grace })
}

// mostSeats returns of how many groups a host had a shelf outside its trash during s. Keepers may not know of the drill's damage yet.
func (h *history) mostSeats(host string, s record.Span) int {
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
	return len(groups)
}

// leastSeats returns in how many groups every report names a host, from the last before s to the first after it.
func leastSeats(host string, all map[*placing][]record.Seats, s record.Span) int {
	groups := map[string]bool{}
	for p, reports := range all {
		from := slices.IndexFunc(reports, func(r record.Seats) bool { return r.To > s.From })
		to := slices.IndexFunc(reports, func(r record.Seats) bool { return r.From >= s.To })
		if from > 0 && to >= from && !slices.ContainsFunc(reports[from-1:to+1], func(r record.Seats) bool { return !slices.Contains(r.Hosts, host) }) {
			groups[p.group] = true
		}
	}
	return len(groups)
}
