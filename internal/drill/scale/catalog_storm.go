package scale

import (
	"context"
	"fmt"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/wire"
)

// gossipCall is how one keeper asks another about its hosts.
var gossipCall = wire.Call[time.Duration, gossip]{Path: "/v1/keepers/gossip", From: identity.Keeper, Limit: 64 << 20}

type gossip struct {
	Generation uint64
	Pulses     []census.Pulse
}

// gossipOf says that the hosts have shown their shelves, without which a keeper
// plans nothing, and that none has link to spare, so that it calls none.
func gossipOf(c *catalog.Catalog) gossip {
	g := gossip{Generation: c.Generation().Number}
	for _, h := range c.Hosts() {
		p := census.Pulse{Num: h.Num, Standing: wire.Good, Surveyed: g.Generation, Shown: c.ShelfCount(h.Num), Free: 150e9}
		if h.Standing != wire.Good {
			p.Standing = wire.Silent
		}
		g.Pulses = append(g.Pulses, p)
	}
	return g
}

// storm takes a region away. The keeper queues the needs of its half of the groups,
// is asked for its status throughout, and commits and follows every move. But the
// drill makes the moves, as there are no hosts to make them with.
func (p Catalog) storm(ctx context.Context, r *rig) ([]Figure, error) {
	const backlog = 30 * time.Second // long enough to plan the whole of it several times
	keeper := r.keepers[0]
	if err := awaitSurvey(ctx, r); err != nil {
		return nil, err
	}
	calm, peak := keeper.Memory(), watchMemory(ctx, keeper)
	m := newMover(r, p.truth)
	lost, err := m.strike(ctx, "region-0")
	if err != nil {
		return nil, err
	}
	r.Log.Printf("moving %d shelves", lost)
	if _, err := r.awaitStatus(ctx, "the loss to show", func(s wire.SwarmReport) bool { return s.SlotsLost == int64(lost)*filesPerGroup }); err != nil {
		return nil, err
	}
	asking, stop := context.WithCancel(ctx)
	defer stop()
	go r.awaitStatus(asking, "ever", func(wire.SwarmReport) bool { return load.Sleep(asking, 5*time.Second) != nil })
	if err := load.Sleep(ctx, backlog); err != nil {
		return nil, err
	}
	began := time.Now()
	if err := m.heal(ctx, r, lost); err != nil {
		return nil, err
	}
	took := time.Since(began)
	_, err = r.awaitStatus(ctx, "the healing to show", func(s wire.SwarmReport) bool { return s.SlotsLost == 0 })
	return []Figure{
		{"in a storm: moves", float64(lost) / took.Seconds(), "a second"},
		mebibytes("in a storm: memory before", calm), mebibytes("in a storm: most memory", peak()),
	}, err
}

func awaitSurvey(ctx context.Context, r *rig) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	if _, err := r.awaitStatus(ctx, "the survey", func(s wire.SwarmReport) bool { return s.Sure }); err != nil {
		return fmt.Errorf("%w; has the keepers' gossip changed?", err)
	}
	return nil
}
