package verdict

import (
	"maps"
	"slices"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

// checkSettled judges the end of the calm. That no slot on the disks is still lost
// by then is part of [checkRepaired].
func checkSettled(h *history, f *Finding) {
	if h.run.Calm == (record.Span{}) {
		return
	}
	h.wantReadBack(f)
	lately := record.Span{From: h.end.Add(-h.run.Deadline), To: h.end}
	if h.unordered.Touches(lately) {
		return
	}
	f.Checked++
	f.Longest = h.run.Calm.Length()
	h.wantNoIdleWait(f)
	r := h.lastReportBy(h.end)
	switch doubted, strays := h.slotsInDoubt(lately), h.strays(lately); {
	case r.To < h.end.Add(-h.grace):
		f.violate(lately, "no keeper gave a status at the end")
	case r.Incomplete:
		f.violate(r.Span, "the keepers were still unsure of their catalog: %q", r.Warnings)
	case r.Moving > h.movesLeftToLiars(r.Span) && !h.mustKeepTryingLiars(lately):
		f.violate(r.Span, "%d shelves were still moving, %v after the last fault", r.Moving, f.Longest)
	case r.Lost > doubted:
		f.violate(r.Span, "status still counted %d slots as lost, and the disks explain %d at most", r.Lost, doubted)
	case r.Strays < int64(len(strays)):
		f.violate(r.Span, "status counted %d stray shelves, and hosts had %d, as of %v", r.Strays, len(strays), strays[0])
	}
}

// wantNoIdleWait demands that keepers end their wait for hosts by themselves, unless a
// tenth of the seats may be missing. The drill ends any wait, which would hide that.
func (h *history) wantNoIdleWait(f *Finding) {
	i := slices.IndexFunc(h.Reports, func(r record.Report) bool {
		return r.AwaitsHosts && r.From >= h.run.Calm.From.Add(h.run.Deadline)
	})
	if i < 0 {
		return
	}
	r, missing := h.Reports[i], 0
	for _, host := range h.hosts {
		if h.under(host, record.Down).Touches(r.Span) || len(h.under(host, record.Forgets, record.Erased, record.Dishonest)) > 0 {
			missing++
		}
	}
	if 10*missing <= h.run.N { // No host has more than one seat in n.
		f.violate(r.Span, "the keepers still waited for hosts, though only %d had left or lost anything: %q", missing, r.Warnings)
	}
}

func (h *history) lastReportBy(t record.Time) (last record.Report) {
	for _, r := range h.Reports {
		if r.To <= t {
			last = r
		}
	}
	return last
}

// slotsInDoubt returns the most slots that status could rightly count as lost at
// the end of s: all of each file that is junk or forged, or has fewer than k slots, or lost
// one during s, or lacked one that had no host to go to.
func (h *history) slotsInDoubt(s record.Span) (slots int64) {
	slots = int64(len(h.junk(s.To)) * h.run.N)
	forged := map[string]bool{}
	for _, store := range h.Stores {
		forged[store.Root] = forged[store.Root] || store.Manner == record.Forged
	}
	for _, p := range h.listable(s.To) {
		if forged[p.root] || h.readableSlots(p, s) < h.run.K || h.lostDuring(p, s) || h.lackedAHost(p, s) {
			slots += int64(h.run.N)
		}
	}
	return slots
}

// listable returns the placings that the catalog may have at some time.
func (h *history) listable(at record.Time) []*placing {
	return slices.DeleteFunc(slices.Concat(slices.Collect(maps.Values(h.placings))...), func(p *placing) bool {
		return p.began > at || p.acked == 0 && !p.unfreed(at) || h.surelyEnded(p, at)
	})
}

// mustKeepTryingLiars reports whether, while some host lied and too few were fit, a file lacked a slot that no honest host could rebuild.
// Keepers cannot tell that, and a liar may sit on each try. What is left of a failed store is a file only with k slots.
func (h *history) mustKeepTryingLiars(s record.Span) bool {
	beyondRepair := func(p *placing) bool {
		if h.readableSlots(p, s) < h.run.K {
			return p.acked != 0 && h.groupless.Touches(s)
		}
		return h.lackedAHost(p, s)
	}
	return slices.ContainsFunc(h.hosts, func(host string) bool { return h.under(host, record.Dishonest).Touches(s) }) &&
		slices.ContainsFunc(h.listable(s.To), beyondRepair)
}

// lackedAHost reports whether a file was short of a slot during s, and that slot then had no host to go to.
// A copy that a host made while it lied does not count, since it may never say that it has finished.
func (h *history) lackedAHost(p *placing, s record.Span) bool {
	if !h.shortOfHosts(p).Touches(s) {
		return false
	}
	had := func(c *holding) bool {
		return h.servedThroughout(p, c, s) && (c.came.From <= p.acked || !h.under(c.host, record.Dishonest).Touches(c.came))
	}
	for i, holdings := range p.holdings {
		if !slices.ContainsFunc(holdings, had) && h.immovable(p, i).Touches(s) {
			return true
		}
	}
	return false
}

// readableSlots returns at how many indexes some one host served a file throughout s.
func (h *history) readableSlots(p *placing, s record.Span) (count int) {
	for _, holdings := range p.holdings {
		if slices.ContainsFunc(holdings, func(c *holding) bool { return h.servedThroughout(p, c, s) }) {
			count++
		}
	}
	return count
}

// servedThroughout reports whether a slot could be read throughout the part of s for which its file has existed.
func (h *history) servedThroughout(p *placing, c *holding, s record.Span) bool {
	s.From = min(max(s.From, p.acked), s.To)
	return c.came.From <= s.From && c.went.From > s.To && !h.outagesOf(c.shelf).unread.Touches(s)
}

// lostDuring reports whether some slot of a file was on a liar during s, or was
// spoiled and may only just have been found.
func (h *history) lostDuring(p *placing, s record.Span) bool {
	return slices.ContainsFunc(slices.Concat(p.holdings...), func(c *holding) bool {
		return c.hidden && c.went.From <= s.To || c.perhaps().Touches(s) && h.under(c.host, record.Dishonest).Touches(s)
	})
}

// seat is one index of one group.
type seat struct {
	group string
	index int
}

// strays returns a seat for each shelf that it has had too many throughout s,
// on hosts that were honest and in reach.
func (h *history) strays(s record.Span) (surplus []seat) {
	hosts := map[seat][]string{}
	for _, p := range h.ackedPlacings() {
		for i, holdings := range p.holdings {
			for _, c := range holdings {
				at := seat{p.group, i}
				if p.ends <= s.To || c.came.To > s.From || c.went.From <= s.To || slices.Contains(hosts[at], c.host) || h.under(c.host, record.Down, record.Full, record.Dishonest).Touches(s) {
					continue
				}
				if hosts[at] = append(hosts[at], c.host); len(hosts[at]) > 1 {
					surplus = append(surplus, at)
				}
			}
		}
	}
	return surplus
}

// wantReadBack demands that every file is fetched after the calm if k of its slots
// are on honest hosts, whether or not those have their seats.
func (h *history) wantReadBack(f *Finding) {
	for _, r := range h.Fetches {
		since := record.Span{From: h.end.Add(-h.run.Deadline), To: r.To}
		readable := func(acks []ack) bool {
			return slices.ContainsFunc(acks, func(a ack) bool { return a.placing != nil && h.readableSlots(a.placing, since) >= h.run.K })
		}
		if r.From < h.end || h.noQuorum.Touches(since) || !h.eachNeeded(h.acksBefore(r), r, readable) {
			continue
		}
		if f.Checked++; !r.OK() {
			f.violate(r.Span, "%s has k slots, and could not be read at the end: %s: %s", r.CID, r.Code, r.Error)
		}
	}
}
