package overview

import (
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// History is the samples that have been taken.
type History struct{ samples []api.Sample }

// Record keeps the first sample of each period, and returns them all up to now.
func (h *History) Record(now api.Sample, period time.Duration) []api.Sample {
	past := h.samples[max(0, len(h.samples)-(api.MaxSamples-1)):]
	all := append(slices.Clone(past), now)
	if ms := period.Milliseconds(); len(past) == 0 || past[len(past)-1].UnixMS/ms != now.UnixMS/ms {
		h.samples = all
	}
	return all
}

// ProofMeter turns running totals into a rate. It follows each keeper's by
// itself, as their sum leaps whenever one comes, goes or starts again.
type ProofMeter struct {
	at     time.Time
	totals map[identity.ID]int64
	mean   float64
}

// Rate returns the mean over about four periods: proofs come a shelf at a time.
func (m *ProofMeter) Rate(now time.Time, totals map[identity.ID]int64, period time.Duration) float64 {
	var checked int64
	for id, total := range totals {
		if before, ok := m.totals[id]; ok {
			checked += max(0, total-before)
		}
	}
	if elapsed := now.Sub(m.at); m.totals != nil && elapsed > 0 {
		weight := min(1, float64(elapsed)/float64(4*period))
		m.mean += weight * (float64(checked)/elapsed.Seconds() - m.mean)
	}
	m.at, m.totals = now, totals
	return m.mean
}
