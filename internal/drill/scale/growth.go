package scale

import (
	"context"
	"fmt"
)

// Growth runs [Swarm] and [Catalog] at a quarter of a size and at the whole, to show which costs grow with the swarm.
// The number of keepers stays the same, so a cost that follows a keeper's own share grows four times too.
type Growth struct {
	Swarm   Swarm
	Catalog Size
}

// Run returns the figures of the whole size. The unit of each also says what it was at a quarter.
func (p Growth) Run(ctx context.Context, b Bench) ([]Figure, error) {
	if p.Swarm.Hosts%(4*columns) != 0 || p.Catalog.Hosts < 400 || p.Catalog.Groups < 4 {
		return nil, fmt.Errorf("the real hosts must be a multiple of %d, and there must be at least 400 made-up hosts and 4 groups", 4*columns)
	}
	quarter := Growth{p.Swarm, Size{p.Catalog.Hosts / 4, p.Catalog.Groups / 4}}
	quarter.Swarm.Hosts /= 4
	small, err := quarter.runOnce(ctx, b)
	if err != nil {
		return nil, err
	}
	large, err := p.runOnce(ctx, b)
	for i, f := range large {
		large[i].Unit = fmt.Sprintf("%-22s %12.2f at a quarter of the size", f.Unit, small[i].Value)
		if small[i].Value > 0 {
			large[i].Unit += fmt.Sprintf("  ×%.1f", f.Value/small[i].Value)
		}
	}
	return large, err
}

func (p Growth) runOnce(ctx context.Context, b Bench) ([]Figure, error) {
	figures, err := p.Swarm.Run(ctx, b)
	if err != nil {
		return figures, err
	}
	more, err := Catalog{Size: p.Catalog, Lookups: 50_000}.Run(ctx, b)
	for _, f := range more {
		f.Name = "made up: " + f.Name
		figures = append(figures, f)
	}
	return figures, err
}
