package scale

import (
	"context"
	"errors"
	"fmt"
)

// Growth runs [Joins] and [Catalog] at a quarter of a size and at the whole, to show which costs grow with the swarm.
type Growth struct {
	Size
	Keepers  int
	PackArgv []string
}

// Run returns the figures of the whole size. The unit of each also says what it was at a quarter.
func (p Growth) Run(ctx context.Context, b Bench) ([]Figure, error) {
	if p.Hosts < 400 || p.Groups < 4 {
		return nil, errors.New("there must be at least 400 hosts and 4 groups")
	}
	small, err := p.runAt(ctx, b, Size{p.Hosts / 4, p.Groups / 4})
	if err != nil {
		return nil, err
	}
	large, err := p.runAt(ctx, b, p.Size)
	for i, f := range large {
		large[i].Unit = fmt.Sprintf("%-22s %12.2f at a quarter of the size", f.Unit, small[i].Value)
	}
	return large, err
}

func (p Growth) runAt(ctx context.Context, b Bench, size Size) ([]Figure, error) {
	figures, err := Joins{Hosts: size.Hosts, Keepers: p.Keepers, PackArgv: p.PackArgv}.Run(ctx, b)
	if err != nil {
		return figures, err
	}
	more, err := Catalog{Size: size, Lookups: 50_000}.Run(ctx, b)
	return append(figures, more...), err
}
