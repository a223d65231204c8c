package promises

import (
	"context"
	"fmt"
	"log"
	"slices"
	"strings"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/model"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/keeper/forecast"
)

// agedSpace is a host's space during the fill, for each byte that it should come to hold. A seventh is to spare, beside its reserve.
var agedSpace = (1 + forecast.Reserve(0)) * 8 / 7

// limitSpaceByAge has a fill leave the hosts as churn would: each offers space in proportion to what the model's
// hosts hold after a month. They get their usual space back when the swarm starts again for the storm.
// Real turnover would take a grace for each of some hundred hosts, and move every byte three times.
func (p Storm) limitSpaceByAge(ctx context.Context, s *swarm.Swarm, log *log.Logger) error {
	shares, err := model.AgedShares(ctx, p.Seed, p.Hosts)
	if err != nil {
		return err
	}
	log.Printf("after churn the model's hosts hold, in times the mean: %s", quantiles(shares))
	mean := p.slotBytes() * p.slotScale() / float64(p.Hosts)
	return load.Each(ctx, shuffled(load.NewRand(p.Seed, ageStream), s.Hosts()), fillAtOnce, func(ctx context.Context, i int, h *swarm.Node) error {
		space := max(1<<20, int64(agedSpace*shares[i]*mean))
		if err := h.RestartAs(swarm.WithFlag(h.Argv, "--space", fmt.Sprint(space))); err != nil {
			return err
		}
		return h.AwaitListening(ctx)
	})
}

// tellOfHoldings lets a fill be compared with the model's.
func (s *storm) tellOfHoldings() {
	held, _ := s.losses.Held()
	var all []float64
	for _, h := range s.hosts() {
		all = append(all, float64(held[h.name]))
	}
	s.log.Printf("the hosts hold, in times the mean: %s", quantiles(all))
}

func quantiles(values []float64) string {
	values = slices.Sorted(slices.Values(values))
	var sum float64
	for _, v := range values {
		sum += v
	}
	var parts []string
	for _, percent := range []int{10, 25, 50, 75, 90} {
		parts = append(parts, fmt.Sprintf("p%d %.2f", percent, values[len(values)*percent/100]*float64(len(values))/sum))
	}
	return strings.Join(parts, ", ")
}
