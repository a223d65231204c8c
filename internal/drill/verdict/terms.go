package verdict

import (
	"slices"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

// ends returns until when a store's file is owed. Its term counts from the start of the store.
func (a ack) ends() record.Time {
	if a.Term == 0 {
		return record.Forever
	}
	return a.From.Add(a.Term)
}

// owedUntil returns the end of the run, or of a temporary placing's last term if that is sooner.
func (h *history) owedUntil(p *placing) record.Time { return min(h.end, p.ends) }

// mayHaveExpired reports whether a slot needed no successor when it went: it has a term of its own, and
// either that is over, or a stolen key had just given its host an order. It is never so of a permanent slot.
func (h *history) mayHaveExpired(p *placing, c *holding) bool {
	return c.slot.Term > 0 && (c.went.To >= p.ends || h.struck(c.shelf, c.went.Widen(h.grace, 0), record.Misled))
}

// surelyEnded reports whether, by t, the keepers must have ended a temporary placing's group. That takes an eighth
// over its term, and one more term if their dates are wrong. Time in which a keeper was at fault does not count.
// A lost catalog or a stolen key can begin it all again.
func (h *history) surelyEnded(p *placing, t record.Time) bool {
	since := record.Span{From: p.began, To: t}
	unsure := func(r record.Report) bool { return r.Touches(since) && (r.Incomplete || r.AwaitsAdmin) }
	meddled := func(f record.Fault) bool {
		return f.Has(record.Misled, record.Junk) && f.Covers(p.group) || f.Has(record.Copied) && f.Widen(0, h.grace).Touches(since)
	}
	troubled := since.Length() - since.Minus(h.keepersAtFault().Plus(h.unordered)).Length()
	shortOfHosts := since.Minus(h.groupless).Length() < h.keepersTime(since)
	return p.term > 0 && p.acked != 0 && t > p.ends.Add(p.term*5/4+h.grace+troubled) && !h.catalogLost(since) && !shortOfHosts &&
		!slices.ContainsFunc(h.Reports, unsure) && !slices.ContainsFunc(h.Faults, meddled)
}

func checkExpired(h *history, f *Finding) {
	for _, p := range h.ackedPlacings() {
		if !h.surelyEnded(p, h.end.Add(-h.run.Deadline)) {
			continue
		}
		f.Checked++
		hosts := slices.DeleteFunc(h.remains(p, h.end), func(host string) bool { return len(h.under(host, record.Dishonest)) > 0 })
		if len(hosts) > 0 {
			f.violate(record.Span{From: p.ends, To: h.end}, "%v is still on %v, long after its term", p, hosts)
		}
	}
	for _, s := range h.Stores {
		if s.Manner != record.Published || slices.ContainsFunc(h.Faults, func(f record.Fault) bool { return f.From <= s.To }) {
			continue
		}
		if f.Checked++; !s.OK() {
			f.violate(s.Span, "%s was refused, though the swarm has room for two terms: %s: %s", s.CID, s.Code, s.Error)
		}
	}
}

func (h *history) isTemporary(cid string) bool {
	acks := h.acksOf[cid]
	return len(acks) > 0 && acks[0].Term > 0
}

// cameBackAndExpired reports whether a dropped slot was back on its shelf, and expired from there, before it was gone from its host.
func (h *history) cameBackAndExpired(d drop, gone record.Time) bool {
	return slices.ContainsFunc(d.placing.holdings[d.index], func(c *holding) bool {
		return c.host == d.host && c.came.To > d.went.From && c.went != never && c.went.From <= gone && h.mayHaveExpired(d.placing, c)
	})
}
