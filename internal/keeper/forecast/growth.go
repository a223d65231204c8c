package forecast

import (
	"sort"
	"time"
)

// growthSamples are kept over a [Growth]'s window, which therefore varies by one part in so many.
const growthSamples = 24

// Horizon is how far ahead [Growth.Lasts] looks.
const Horizon = 50 * 365 * 24 * time.Hour

// Growth measures how fast a swarm fills. The zero value has seen nothing.
type Growth struct {
	earlier []sample // the oldest first
	latest  sample
}

type sample struct {
	at     time.Time
	stored Stored
}

// Note records what the swarm holds now, and forgets what is older than the window.
func (g *Growth) Note(now time.Time, stored Stored, window time.Duration) {
	g.latest = sample{now, stored}
	if n := len(g.earlier); n == 0 || now.Sub(g.earlier[n-1].at) >= window/growthSamples {
		g.earlier = append(g.earlier[max(0, n-growthSamples):], g.latest)
	}
}

// Lasts returns for how long the swarm can go on growing at its mean rate, until fits first refuses what it would then hold.
// It returns false if the swarm has not grown, or would last beyond the [Horizon].
func (g *Growth) Lasts(fits func(Stored) bool) (time.Duration, bool) {
	if len(g.earlier) == 0 {
		return 0, false
	}
	from, to := g.earlier[0], g.latest
	if to.stored.Bytes <= from.stored.Bytes || !to.at.After(from.at) {
		return 0, false
	}
	const horizon = int(Horizon / time.Second)
	seconds := sort.Search(horizon, func(seconds int) bool {
		windows := float64(seconds) / to.at.Sub(from.at).Seconds()
		grown := func(from, to int64) int64 { return to + int64(min(float64(max(to-from, 0))*windows, 1<<60)) }
		a, b := from.stored, to.stored
		return !fits(Stored{
			Bytes: grown(a.Bytes, b.Bytes), Slots: grown(a.Slots, b.Slots), Shares: grown(a.Shares, b.Shares), Reads: grown(a.Reads, b.Reads),
			Files: grown(a.Files, b.Files), HelperSlots: grown(a.HelperSlots, b.HelperSlots), HelperBytes: grown(a.HelperBytes, b.HelperBytes),
		})
	})
	return time.Duration(seconds) * time.Second, seconds < horizon
}
