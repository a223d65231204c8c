package verdict

import (
	"time"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

// mostMemory is what a node may have resident. Hosts are volunteers' small
// machines; a keeper also carries etcd.
var mostMemory = map[record.Role]int64{record.Host: 256 << 20, record.Gateway: 512 << 20, record.Keeper: 1 << 30}

func checkBounded(h *history, f *Finding) {
	for _, node := range h.Nodes {
		var peak record.Memory
		for _, m := range h.Memory {
			if m.Node == node.Name && m.Bytes > peak.Bytes {
				peak = m
			}
		}
		if peak.Bytes == 0 {
			continue
		}
		f.Checked++
		if most := mostMemory[node.Role]; peak.Bytes > most {
			f.violate(record.Span{From: peak.At, To: peak.At}, "%s %s had %d MiB resident, over %d", node.Role, node.Name, peak.Bytes>>20, most>>20)
		}
	}
	for _, flood := range h.Faults {
		if flood.Has(record.Overload) && len(flood.Nodes) == 0 {
			h.wantProofs(flood.Span, f)
		}
	}
}

// wantProofs demands that the count of proofs rises in each grace of a flood.
// It is a sum over the live keepers, so it may fall too.
func (h *history) wantProofs(flood record.Span, f *Finding) {
	var rose []record.Span
	for i, r := range h.Reports {
		if i > 0 && r.Proofs > h.Reports[i-1].Proofs {
			rose = append(rose, r.Span)
		}
	}
	var down []record.Spans
	for _, host := range h.hosts {
		down = append(down, h.under(host, record.Down, record.NoProofs))
	}
	fewToAsk := record.AtLeast(2, h.groupless, record.AtLeast(len(h.hosts)/2+1, down...).Prolong(h.grace))
	f.Checked++
	for _, idle := range flood.Minus(record.Union(rose...)) {
		if idle.Length() > h.grace && h.keepersCalm(idle) && !fewToAsk.Touches(idle) {
			f.violate(idle, "no proof was seen to be checked for %v of a flood", idle.Length().Round(time.Millisecond))
		}
	}
}

// served counts the ordinary stores that were acknowledged, and the fetches
// that were answered. A flood's stores do not count: it could make up for a
// swarm that refused all else. Nor do files in parts, which come on top of the ordinary load.
func (h *history) served() (stores, fetches int) {
	for _, a := range h.acks {
		if a.Manner == "" {
			stores++
		}
	}
	for _, r := range h.Fetches {
		if r.OK() && !h.isInParts(r.CID) && !h.isTemporary(r.CID) {
			fetches++
		}
	}
	return stores, fetches
}

// leastStores returns how many stores had to be acknowledged. That is the run's floor, unless so many were
// made while none could be taken, from start to end, that no swarm could reach it.
// Then it is nine in ten of the others.
func (h *history) leastStores() int {
	var tried, possible int
	for _, s := range h.Stores {
		if s.Manner != "" {
			continue
		}
		if tried++; s.OK() || s.Minus(h.storeless).Length() > 0 {
			possible++
		}
	}
	if floor := h.run.Least.Stores; tried < floor || possible >= floor {
		return floor
	}
	return possible - possible/10
}

func checkProgress(h *history, f *Finding) {
	least := h.run.Least
	least.Stores = h.leastStores()
	stores, fetches := h.served()
	f.Checked++
	if stores < least.Stores || fetches < least.Fetches || h.run.Length() < time.Duration(least.Deadlines)*h.run.Deadline {
		f.violate(h.run.Span, "the run had %d stores and %d fetches in %v; it needs %d and %d in %d deadlines",
			stores, fetches, h.run.Length().Round(time.Second), least.Stores, least.Fetches, least.Deadlines)
	}

	last := record.Span{From: h.run.To.Add(-h.run.Deadline), To: h.run.To}
	if h.groupless.Touches(last) {
		return
	}
	var tried, acked, impossible int
	var refusal record.Outcome
	tooFewInvited := h.tooFewInvited()
	for _, s := range h.Stores {
		if s.Manner != "" || s.From < last.From {
			continue
		}
		if h.putOff(s.Span, s.Outcome) && h.filled().Touches(s.Span) || !s.OK() && tooFewInvited.Touches(s.Span) && s.Minus(tooFewInvited).Length() == 0 {
			impossible++
		} else if tried++; s.OK() {
			acked++
		} else {
			refusal = s.Outcome
		}
	}
	f.Checked++
	if acked == 0 && (tried > 0 || impossible == 0) || acked < tried*9/10 {
		f.violate(last, "only %d of the last deadline's %d stores were acknowledged: %s: %s", acked, tried, refusal.Code, refusal.Error)
	}
}
