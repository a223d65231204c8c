package scale

import (
	"context"
	"fmt"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// gossipCall is how one keeper asks another about its hosts.
var gossipCall = rpc.Call[time.Duration, gossip]{Path: "/v1/keepers/gossip", From: identity.Keeper, Limit: 64 << 20}

type gossip struct {
	Generation uint64        `cbor:"1,keyasint"`
	Statuses   []view.Status `cbor:"4,keyasint"`
}

// gossipOf says that the hosts have shown their shelves, without which a keeper
// plans nothing, and that none has link to spare, so that it calls none.
func gossipOf(c *catalog.Catalog) gossip {
	g := gossip{Generation: c.Generation().Number}
	for _, h := range c.Hosts() {
		p := view.Status{Num: h.Num, Standing: api.Good, Scanned: g.Generation, Heard: g.Generation, Free: 150e9}
		if h.Standing != api.Good {
			p.Standing = api.Silent
		}
		g.Statuses = append(g.Statuses, p)
	}
	return g
}

// storm takes a region away. The keeper queues the needs of its half of the groups,
// is asked for its status throughout, and commits and follows every move. But the
// drill makes the moves, as there are no hosts to make them with.
func (p Catalog) storm(ctx context.Context, r *rig) ([]Figure, error) {
	const backlog = 30 * time.Second // long enough to plan the whole of it several times
	keeper := r.keepers[0]
	if err := awaitScan(ctx, r); err != nil {
		return nil, err
	}
	calmStatus, err := timeStatus(ctx, r)
	if err != nil {
		return nil, err
	}
	calm, peak := keeper.Memory(), watchMemory(ctx, keeper)
	m := newStormKeeper(r, p.truth)
	lost, err := m.strike(ctx, "region-0")
	if err != nil {
		return nil, err
	}
	r.Log.Printf("moving %d shelves", lost)
	if _, err := r.awaitStatus(ctx, "the loss to show", func(s api.SwarmReport) bool { return s.SlotsLost == int64(lost)*filesPerGroup }); err != nil {
		return nil, err
	}
	stormStatus, err := timeStatus(ctx, r)
	if err != nil {
		return nil, err
	}
	asking, stop := context.WithCancel(ctx)
	defer stop()
	go r.awaitStatus(asking, "ever", func(api.SwarmReport) bool { return load.Sleep(asking, 5*time.Second) != nil })
	if err := load.Sleep(ctx, backlog); err != nil {
		return nil, err
	}
	began := time.Now()
	if err := m.heal(ctx, r, lost); err != nil {
		return nil, err
	}
	took := time.Since(began)
	_, err = r.awaitStatus(ctx, "the healing to show", func(s api.SwarmReport) bool { return s.SlotsLost == 0 })
	return []Figure{
		seconds("slowest status", calmStatus), seconds("in a storm: slowest status", stormStatus),
		{"in a storm: moves", float64(lost) / took.Seconds(), "a second"},
		mebibytes("in a storm: memory before", calm), mebibytes("in a storm: most memory", peak()),
	}, err
}

// timeStatus returns the longest of a few calls, which are too far apart to share a report.
func timeStatus(ctx context.Context, r *rig) (slowest time.Duration, _ error) {
	for range 3 {
		if err := load.Sleep(ctx, r.settings.Deadline.Beat()+10*slowest); err != nil {
			return 0, err
		}
		began := time.Now()
		if _, err := api.Status.Do(ctx, r.client, r.peer(0), rpc.None{}); err != nil {
			return 0, err
		}
		slowest = max(slowest, time.Since(began))
	}
	return slowest, nil
}

func awaitScan(ctx context.Context, r *rig) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	if _, err := r.awaitStatus(ctx, "the recovery scan", func(s api.SwarmReport) bool { return s.Complete }); err != nil {
		return fmt.Errorf("%w; has the keepers' gossip changed?", err)
	}
	return nil
}
