package verdict

import (
	"slices"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

// copyOwed returns the part of a loss in which most members were down, and a keeper could still have had the slot copied.
// Such a keeper challenges nobody, so it sees only silence (B51).
func (h *history) copyOwed(p *placing, index int, loss record.Span) record.Spans {
	if !h.noQuorum.Touches(loss) || h.catalogLost(record.Span{To: loss.To}) {
		return nil
	}
	var silent, down, useless, unfit []record.Spans
	for _, c := range p.holdings[index] {
		if c.came.From > loss.From || !c.perhaps().Touches(loss) {
			continue
		} else if !h.settled(p, c, loss.From) {
			return nil // The catalog may name another holder.
		}
		silent = append(silent, h.surelyDown(c.host))
	}
	for _, k := range h.keepers {
		if slices.Contains(h.members, k) {
			down = append(down, h.surelyDown(k))
		}
		useless = append(useless, h.unableToCopy(k, p, loss))
	}
	for _, host := range h.hosts {
		unfit = append(unfit, h.under(host, record.Down, record.Dishonest))
	}
	return loss.Minus(record.Union(slices.Concat(
		loss.Minus(record.AtLeast(max(len(silent), 1), silent...)),
		loss.Minus(record.AtLeast(len(down)-len(down)/2, down...)),
		record.AtLeast(len(useless), useless...),
		record.AtLeast(h.run.N/2+1, unfit...), // They may have over half of the shelves, and the keeper would think itself cut off.
		h.noHostFor(p, index, h.hosts),
		h.tooFewSlots(p),
	)...).Prolong(h.grace))
}

// unableToCopy returns when, during a loss, a keeper was at fault or may not have known of a file.
func (h *history) unableToCopy(keeper string, p *placing, loss record.Span) record.Spans {
	taught := record.Span{From: p.acked, To: loss.From}.Minus(h.noQuorum.Plus(h.absent(keeper))).Length() >= h.grace
	if !taught || h.under(keeper, record.Forgets).Touches(record.Span{From: p.acked, To: loss.To}) {
		return record.Spans{loss}
	}
	return h.under(keeper, record.Down, record.Isolated, record.Blind, record.Restarts, record.Full, record.Copied)
}
