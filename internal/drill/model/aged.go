package model

import (
	"context"
	"slices"
)

// Aged is the days of churn after which holdings have stopped changing: a host stays ten.
const Aged = 30

// TargetsStorm is one loss of 5% at once from a twentieth of the target's swarm, at its weight for each host.
func TargetsStorm() Params {
	p := Target()
	p.Hosts, p.Groups, p.ShelfSize, p.Files, p.Space = 2000, 58_000, 278e6, 58, 400e9
	p.Days, p.Over, p.Spread = 0.2, 0, 0
	return p
}

// holdings returns the bytes that each host which is up holds, in order.
func (w *world) holdings() (held []float64) {
	for _, h := range w.hosts {
		if h != nil && h.up() {
			held = append(held, float64(h.held)*float64(w.ShelfSize))
		}
	}
	slices.Sort(held)
	return held
}

// AgedShares returns what each of some hosts holds once the target's churn has aged their swarm, in order, and in times the mean.
// They are quantiles of a swarm on equal links, whose shelves the real planner has placed. That takes some seconds.
func AgedShares(ctx context.Context, seed uint64, hosts int) ([]float64, error) {
	p := TargetsStorm()
	// As at the target, hosts far outnumber one host's shelves. Otherwise each loss keeps all of them busy, whatever their weights.
	p.Hosts, p.Groups, p.Space, p.Keepers, p.SlowShare = 1000, 4000, 55e9, 1, 0
	p.Seed, p.Age, p.FirstStorm = seed, Aged, -1
	r, err := Run(ctx, p, nil)
	if err != nil {
		return nil, err
	}
	shares := make([]float64, hosts)
	for i := range shares {
		shares[i] = r.holdings[(2*i+1)*len(r.holdings)/(2*hosts)] / r.Held.Mean
	}
	return shares, nil
}
