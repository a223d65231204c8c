package verdict

import (
	"maps"
	"slices"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

// seating is who may have which seats, by the record's nodes.
type seating struct {
	sideOf  map[string]int // of each invited host: from 1, or zero if there are no sides
	seats   []int          // the side of each of the first seats, if there are sides
	invited int            // so many of the first seats are not for guests; none in an open network
}

// seating gives seats to each side in turn, until k are left whichever side is lost. The first side has the most.
func (h *history) seating() seating {
	s, sides := seating{sideOf: map[string]int{}}, 0
	for _, node := range h.Nodes {
		if node.Invitation != "" {
			s.sideOf[node.Name], sides, s.invited = node.Side, max(sides, node.Side), h.run.N-(h.run.N-h.run.K)/2
		}
	}
	for outsideFirst := 0; sides > 1 && outsideFirst < h.run.K; {
		if s.seats = append(s.seats, 1+len(s.seats)%sides); s.seats[len(s.seats)-1] > 1 {
			outsideFirst++
		}
	}
	if len(s.seats) > h.run.N { // So few sides cannot protect a file of this code.
		s.seats = nil
	}
	s.invited = max(s.invited, len(s.seats))
	return s
}

func (s seating) isInvited(host string) bool {
	_, invited := s.sideOf[host]
	return invited
}

func (s seating) maySit(host string, index int) bool {
	return index >= s.invited || s.isInvited(host) && (index >= len(s.seats) || s.sideOf[host] == s.seats[index])
}

// gaveWay reports whether a host was a stand-in in a seat, and a host that may have the seat took the shelf.
// To replace one stand-in with another mends nothing, so that is no excuse.
func (h *history) gaveWay(index int, old *holding, newer []*holding) bool {
	s := h.seating()
	return !s.maySit(old.host, index) && slices.ContainsFunc(newer, func(c *holding) bool { return s.maySit(c.host, index) })
}

// liarsSeatedDuring returns those of a seat's holdings to which a keeper gave it during s, and whose hosts ran and lied then.
// An honest host would have kept the seat until a report.
func (h *history) liarsSeatedDuring(holdings []*holding, s record.Span) []*holding {
	return slices.DeleteFunc(slices.Clone(holdings), func(c *holding) bool {
		return !slices.ContainsFunc(h.swaps[seat{c.group, c.slot.Index}], func(swap record.Swap) bool {
			when := record.Span{From: swap.At, To: swap.At}
			return swap.Host == c.host && s.Touches(when) && c.perhaps().Touches(when) && h.under(c.host, record.Dishonest).Touches(record.Span{From: swap.At, To: s.To}) &&
				s.Minus(h.under(c.host, record.Down)).Length() > 0
		})
	})
}

// movesLeftToLiars counts the rebuilds that liars were being told to make during s, of seats that they may have, that a stand-in served, and that
// no honest host which may have them held or could take. Until a liar is banned, which may wait for the admin, keepers go on offering it such a seat.
// An overdue seat is offered to several at once.
func (h *history) movesLeftToLiars(s record.Span) int64 {
	rules, moves := h.seating(), map[record.Order]bool{}
	lies := func(host string) bool { return h.under(host, record.Dishonest).Touches(s) }
	lately := s.Widen(h.grace, h.run.Deadline/120)
	for _, p := range h.listable(s.To) {
		for index, holdings := range p.holdings {
			proper := slices.DeleteFunc(slices.Clone(h.hosts), func(host string) bool { return !rules.maySit(host, index) })
			standsIn := func(c *holding) bool { return h.servedThroughout(p, c, s) && !rules.maySit(c.host, index) }
			isProper := func(c *holding) bool {
				return h.servedThroughout(p, c, s) && rules.maySit(c.host, index) && !lies(c.host)
			}
			if !slices.ContainsFunc(holdings, standsIn) || slices.ContainsFunc(holdings, isProper) || !h.noHostFor(p, index, proper).Touches(s) {
				continue
			}
			for _, o := range h.Orders {
				if o.Group == p.group && o.Index == index && lately.From <= o.At && o.At <= lately.To && lies(o.Host) && rules.maySit(o.Host, index) {
					moves[record.Order{Shelf: o.Shelf, Host: o.Host}] = true
				}
			}
		}
	}
	return int64(len(moves))
}

// wantProperHosts demands that no store is acknowledged with a stand-in.
func (h *history) wantProperHosts(a ack, s seating, f *Finding) {
	for index, host := range a.Copy.Hosts {
		if !s.maySit(host, index) {
			f.violate(a.Span, "%s was acknowledged with %s in seat %d, which is not for a guest or for a host of its side", a.CID, host, index)
		}
	}
}

// tooFewInvited returns when a closed network's fit hosts could not fill the invited seats, or those of one side.
// Another host stands in only for a repair.
func (h *history) tooFewInvited() record.Spans {
	s := h.seating()
	unfit, seats := map[int][]record.Spans{}, map[int]int{}
	for host, side := range s.sideOf {
		unfit[side] = append(unfit[side], h.unfit(host))
	}
	for _, side := range s.seats {
		seats[side]++
	}
	fewerThan := func(seats int, unfit []record.Spans) record.Spans {
		return record.AtLeast(max(len(unfit)-seats+1, 1), unfit...)
	}
	spans := fewerThan(s.invited, slices.Concat(slices.Collect(maps.Values(unfit))...))
	for side, count := range seats {
		spans = spans.Plus(fewerThan(count, unfit[side]))
	}
	return spans.Prolong(h.grace)
}
