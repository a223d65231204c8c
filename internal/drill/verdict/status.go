package verdict

import (
	"fmt"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

// known returns for how long the keepers could have known of what has been so
// throughout s. They learn nothing without a quorum or when all are blind, and
// must learn it again when most of them lose their memory.
func (h *history) known(s record.Span) time.Duration {
	for _, lost := range h.catalogLosses() {
		if lost.From <= s.To {
			s.From = max(s.From, lost.To)
		}
	}
	return s.Minus(h.unwatched).Length()
}

// noticeable reports whether there has been time by t to find a gap. A host that
// is silent is gone after a grace, and status has half as long again to say so.
// Any other loss waits a period for its challenge, and a grace for the answer.
func (h *history) noticeable(g gap, t record.Time) bool {
	if h.known(record.Span{From: g.From, To: t}) > h.run.Deadline*2/3+h.grace*3/2 {
		return true
	}
	silence := g.From
	for _, c := range g.placing.holdings[g.index] {
		if !c.perhaps().Touches(record.Span{From: g.From, To: t}) {
			continue
		}
		down := h.surelyDown(c.host)
		i := slices.IndexFunc(down, record.Span{From: t, To: t}.Touches)
		if i < 0 {
			return false
		}
		silence = max(silence, down[i].From)
	}
	return h.known(record.Span{From: silence, To: t}) > 2*h.grace
}

// datedGaps returns the gaps as status must date them. A slot that a host rebuilt in its first return was whole, on a
// host that had had one short silence. If that host then proves to be mostly down, that is a second loss.
func (h *history) datedGaps() (gaps []gap) {
	for _, g := range h.gaps() {
		for _, c := range g.placing.holdings[g.index] {
			if g.From < c.came.To && c.came.To < g.To && h.cameInFirstReturn(c) {
				first := g
				first.To, g.From = c.came.To, c.came.To
				gaps = append(gaps, first)
			}
		}
		gaps = append(gaps, g)
	}
	return gaps
}

// cameInFirstReturn reports whether an honest host got a slot just after the first of its many silences, and that was short.
func (h *history) cameInFirstReturn(c *holding) bool {
	return !h.under(c.host, record.Dishonest).Touches(c.came) && slices.ContainsFunc(h.faultsOf[c.host], func(f record.Fault) bool {
		first := f.Sure()
		return f.Has(record.Down) && first.Length() < h.grace && first.To < c.came.To && c.came.To < min(first.To.Add(h.grace/2), f.To)
	})
}

// openAt returns the gaps that surely lasted through a report. A slot may have come at any time in the sweep that found it.
func openAt(gaps []gap, r record.Report) (open []gap) {
	for _, g := range gaps {
		ending := func(c *holding) bool { return c.came.To == g.To && c.came.From < r.To }
		if g.From <= r.From && r.To <= g.To && !slices.ContainsFunc(g.placing.holdings[g.index], ending) {
			open = append(open, g)
		}
	}
	return open
}

// toldGaps keeps a gap from being told of at every report.
type toldGaps map[gap]bool

func (t toldGaps) first(g gap) bool {
	defer func() { t[g] = true }()
	return !t[g]
}

func (h *history) tell(g gap) string {
	return fmt.Sprintf("slot %d of %v, lost since %s: %s", g.index, g.placing, h.at(g.From), h.story(g.placing.holdings[g.index]))
}

func checkCounted(h *history, f *Finding) {
	gaps, told := h.datedGaps(), toldGaps{}
	for _, r := range h.Reports {
		due := slices.DeleteFunc(openAt(gaps, r), func(g gap) bool {
			return !h.noticeable(g, r.From) || h.forgotten(g.placing, r.Span) || h.awaitsProbe(r, g)
		})
		if len(due) == 0 {
			continue
		}
		f.Checked++
		if shown := r.Lost + r.GivenUp; shown < int64(len(due)) && !(len(r.Warnings) > 0 && (r.Stalled || r.AwaitsHosts)) {
			if g := due[0]; told.first(g) {
				f.violate(r.Span, "status counted %d slots of %d that were lost, such as %s", shown, len(due), h.tell(g))
			}
		}
	}
}

func checkWarned(h *history, f *Finding) {
	gaps, told := h.datedGaps(), toldGaps{}
	for _, r := range h.Reports {
		open := slices.DeleteFunc(openAt(gaps, r), func(g gap) bool {
			return r.Retired > 0 && h.superseded(g.placing, r.Span) || h.forgotten(g.placing, r.Span)
		})
		late := slices.DeleteFunc(open, func(g gap) bool {
			return h.known(g.Span) <= h.run.Deadline || h.known(record.Span{From: g.From, To: r.From}) <= h.run.Deadline*19/20
		})
		switch {
		case len(late) > 0:
			f.Checked++
			if g, found := h.firstUnwarned(r, late); found && told.first(g) {
				f.violate(r.Span, "status did not warn of %s", h.tell(g))
			}
		case h.calm(record.Span{From: r.From.Add(-h.run.Deadline), To: r.To}, gaps):
			if f.Checked++; r.Stalled || r.Untried || r.Untimed > 0 {
				f.violate(r.Span, "status warned in a calm swarm: %q", r.Warnings)
			}
		}
	}
}

// warnsOf reports whether a report has a warning that covers a gap. One of files
// that were given up covers only a file that has too few slots to repair.
func (h *history) warnsOf(r record.Report, g gap) bool {
	return len(r.Warnings) > 0 && (r.Stalled || r.AwaitsHosts || h.awaitsProbe(r, g) || r.GivenUp > 0 && h.readableSlots(g.placing, r.Span) < h.run.K)
}

// firstUnwarned returns a gap that no warning covers. One of losses from before the keepers started covers
// only as many shelves as it counts, and only those that lacked a slot at some time when no keeper could work.
func (h *history) firstUnwarned(r record.Report, gaps []gap) (_ gap, found bool) {
	untimed := map[seat]bool{}
	for _, g := range gaps {
		if h.warnsOf(r, g) {
			continue
		}
		untimed[seat{g.placing.group, g.index}] = true
		if len(r.Warnings) == 0 || len(untimed) > r.Untimed || !h.unordered.Touches(record.Span{From: g.From, To: r.From}) {
			return g, true
		}
	}
	return gap{}, false
}

// awaitsProbe reports whether a report warns of overdue complaints, and a gap's slot is on a
// host that fails its readers. Anyone can complain, so it covers no other loss.
func (h *history) awaitsProbe(r record.Report, g gap) bool {
	return r.Untried && len(r.Warnings) > 0 && slices.ContainsFunc(g.placing.holdings[g.index], func(c *holding) bool {
		return c.perhaps().Touches(r.Span) && h.struck(c.shelf, r.Span, record.NoReads)
	})
}

// superseded reports whether a placing had fewer than k slots at some time, and its file had
// another copy. Status counts such a copy, and has nothing to warn of.
func (h *history) superseded(p *placing, when record.Span) bool {
	return h.storedAgain(p, when.From) && h.readableSlots(p, when) < h.run.K || h.outlived(p, when)
}

func (h *history) storedAgain(p *placing, by record.Time) bool {
	return slices.ContainsFunc(h.acksOf[p.cid], func(a ack) bool { return a.placing != nil && a.placing != p && a.To > p.acked && a.To <= by })
}

// forgotten reports whether the catalog has been lost since a placing was made, and
// need not learn of it again: no disk in reach has a slot of it, or another has its file.
func (h *history) forgotten(p *placing, when record.Span) bool {
	return h.catalogLost(record.Span{From: p.acked, To: when.To}) && (h.readableSlots(p, when) == 0 || h.superseded(p, when))
}

// outlived reports whether a placing had fewer than k slots, and an older one of its root had k.
// That may be a try that was not acknowledged: its hosts keep it, so it joins their list.
func (h *history) outlived(p *placing, when record.Span) bool {
	return h.readableSlots(p, when) < h.run.K && slices.ContainsFunc(h.placings[p.root], func(older *placing) bool {
		return older.began < p.acked && h.readableSlots(older, when) >= h.run.K
	})
}

// calm reports whether, throughout s, the swarm had nothing to repair and nobody was
// at fault, but for hosts that had left for good.
func (h *history) calm(s record.Span, gaps []gap) bool {
	return !h.unordered.Touches(s) && h.slotsInDoubt(s) == 0 &&
		!slices.ContainsFunc(gaps, func(g gap) bool { return g.Touches(s) }) &&
		!slices.ContainsFunc(h.Faults, func(f record.Fault) bool {
			return f.Touches(s) && (f.From >= s.From || f.To < h.end || !f.Has(record.Down))
		})
}
