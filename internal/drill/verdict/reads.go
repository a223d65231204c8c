package verdict

import (
	"slices"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

func checkTrueBytes(h *history, f *Finding) {
	for _, r := range h.Fetches {
		f.Checked++
		switch {
		case r.Got != r.Want || r.Received > r.Length:
			f.violate(r.Span, "the %s handed over wrong bytes of %s (%d from offset %d)", r.Via, r.CID, r.Received, r.Offset)
		case r.OK() && r.Received != r.Length:
			f.violate(r.Span, "the %s gave %d of %d bytes of %s, and no error", r.Via, r.Received, r.Length, r.CID)
		}
	}
}

func checkRemembered(h *history, f *Finding) {
	for _, r := range h.Fetches {
		acks := h.acksBefore(r)
		if len(acks) == 0 || h.leftNoTrace(acks, r.Span) {
			continue
		}
		// Nothing is left of a file that only a lying keeper took, once its every slot is gone.
		if !slices.ContainsFunc(acks, func(a ack) bool { return a.Manner != record.Deceived || !h.erasedUnseen(a, r.To) }) {
			continue
		}
		f.Checked++
		if r.Code == record.NotFound {
			f.violate(r.Span, "the %s said not_found of %s, acknowledged at %s: %s", r.Via, r.CID, h.at(acks[0].To), r.Error)
		}
	}
}

// leftNoTrace reports whether the whole swarm has gone back to before a file was stored: the catalog, every slot, and
// every host that has run since. Nothing can then tell that from a restart, which is the limit that B55 states.
func (h *history) leftNoTrace(acks []ack, fetch record.Span) bool {
	since := record.Span{From: acks[len(acks)-1].From, To: fetch.To}
	remembers := func(host string) bool {
		return !h.under(host, record.Forgets).Touches(since) && since.Minus(h.under(host, record.Down)).Length() > 0
	}
	return h.catalogLost(since) && !slices.ContainsFunc(h.hosts, remembers) && h.soundSlots(acks, fetch) == 0
}

// erasedUnseen reports whether the drill had destroyed every slot of a store by t, and before
// an inventory, which comes once in a period, had to find it. A host still keeps a rotted slot.
func (h *history) erasedUnseen(a ack, t record.Time) bool {
	return a.placing != nil && !slices.ContainsFunc(slices.Concat(a.placing.holdings...), func(c *holding) bool {
		return !c.destroyed || c.rotted || c.went.From > min(t, a.To.Add(h.run.Deadline*2/3))
	})
}

func checkReadable(h *history, f *Finding) { h.wantRead(f, h.hadQuorum) }
func checkNoQuorum(h *history, f *Finding) { h.wantRead(f, h.hadLoneKeeper) }

func checkNoKeeper(h *history, f *Finding) {
	h.wantRead(f, func(acks []ack, r record.Fetch) bool {
		return r.Via != record.ViaKeepersOnly && !h.hadQuorum(acks, r) && !h.hadLoneKeeper(acks, r) && h.eachNeeded(acks, r, func(acks []ack) bool {
			return h.soundSlotsOn(acks, r.Span, func(host string) bool { return h.findable(host, r.Span) }) >= h.run.K
		})
	})
}

func (h *history) hadQuorum(_ []ack, r record.Fetch) bool {
	return !h.noQuorum.Touches(r.Span) && h.someKeeper(r.Span, nil)
}

func (h *history) hadLoneKeeper(acks []ack, r record.Fetch) bool {
	return h.noQuorum.Touches(r.Span) && h.someKeeper(r.Span, &acks[len(acks)-1])
}

// findable reports whether a reader with no keeper must hear from a host that runs: it answers promptly,
// and it joined before the run, or keepers have since had a grace in which to put it on the roster.
func (h *history) findable(host string, fetch record.Span) bool {
	return !h.under(host, record.Slow).Touches(fetch) && !slices.ContainsFunc(h.Nodes, func(n record.Node) bool {
		return n.Name == host && n.Joined > h.run.From && record.Span{From: n.Joined, To: fetch.From}.Minus(h.unwatched).Length() < h.grace
	})
}

// wantRead demands success of each fetch to which a promise applies, if k
// slots were sound throughout it.
func (h *history) wantRead(f *Finding, applies func([]ack, record.Fetch) bool) {
	for _, r := range h.Fetches {
		acks := h.acksBefore(r)
		if len(acks) == 0 || !applies(acks, r) {
			continue
		}
		sound := h.run.N
		if !h.eachNeeded(acks, r, func(acks []ack) bool {
			sound = min(sound, h.soundSlots(acks, r.Span))
			return sound >= h.run.K
		}) {
			continue
		}
		f.Checked++
		f.Longest = max(f.Longest, r.Span.Length())
		if !r.OK() {
			f.violate(r.Span, "the %s could not read %s, though %d slots were sound: %s: %s", r.Via, r.CID, sound, r.Code, r.Error)
		}
	}
}

// acksBefore returns the acknowledgements of a file that came before a fetch, and whose terms outlast it.
// None binds a keeper that lies: its client is owed true bytes or an error, and no more.
func (h *history) acksBefore(r record.Fetch) []ack {
	if r.Via == record.ViaLiar {
		return nil
	}
	acks := h.acksBy(r.CID, r.From)
	if over := func(a ack) bool { return a.ends() < r.To }; slices.ContainsFunc(acks, over) {
		return slices.DeleteFunc(slices.Clone(acks), over)
	}
	return acks
}

// acksBy returns the acknowledgements of a file or part that had come by t.
func (h *history) acksBy(cid string, t record.Time) []ack {
	acks := h.acksOf[cid]
	if late := slices.IndexFunc(acks, func(a ack) bool { return a.To > t }); late >= 0 {
		return acks[:late]
	}
	return acks
}

// someKeeper reports whether a keeper was up throughout a fetch and for a grace
// before it. Given a store, the keeper must also know of it: it has spent a
// grace in a quorum since, and has not lost its disk after that.
func (h *history) someKeeper(fetch record.Span, known *ack) bool {
	return slices.ContainsFunc(h.keepers, func(k string) bool {
		if h.under(k, record.Down).Touches(fetch.Widen(h.grace, 0)) {
			return false
		} else if known == nil {
			return true
		}
		since := record.Span{From: known.To, To: fetch.From}
		for _, forgot := range h.under(k, record.Forgets) {
			if forgot.From < fetch.To {
				since.From = max(since.From, forgot.To)
			}
		}
		return since.Minus(h.noQuorum.Plus(h.absent(k))).Length() >= h.grace
	})
}

// soundSlots returns the most slots of one acknowledged placing that a reader
// could count on throughout s.
func (h *history) soundSlots(acks []ack, s record.Span) int {
	return h.soundSlotsOn(acks, s, func(string) bool { return true })
}

// soundSlotsOn is [history.soundSlots] among some hosts.
func (h *history) soundSlotsOn(acks []ack, s record.Span, among func(host string) bool) (most int) {
	for i, a := range acks {
		if a.placing == nil || i > 0 && a.placing == acks[i-1].placing {
			continue
		}
		sound := 0
		for _, holdings := range a.placing.holdings {
			if slices.ContainsFunc(holdings, func(c *holding) bool { return h.sound(a.placing, []*holding{c}, s) && among(c.shelf.host) }) {
				sound++
			}
		}
		most = max(most, sound)
	}
	return most
}

// sound reports whether some holder of a slot, with its seat or without, was settled and served it well throughout s.
func (h *history) sound(p *placing, holdings []*holding, s record.Span) bool {
	return slices.ContainsFunc(holdings, func(c *holding) bool {
		return c.came.From <= s.To && h.settled(p, c, s.From) && c.went.From > s.To && !h.outagesOf(c.shelf).unread.Touches(s)
	})
}
