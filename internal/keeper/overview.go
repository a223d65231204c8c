package keeper

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/wire"
)

const (
	// overviewLife is how long callers share an overview.
	overviewLife = time.Second
	// overviewRest keeps overviews to a twentieth of a core, whoever asks. In a
	// great storm they are slow to make, and the keeper has better things to do.
	overviewRest = 20
)

// chronicle is the last overview, and the samples taken before it. It is not
// saved: history that must last belongs in Prometheus.
type chronicle struct {
	mu      sync.Mutex
	last    wire.SwarmOverview
	stale   time.Time
	history []wire.Sample
	meter   proofMeter
}

// sampleEvery spreads the history over two deadlines.
func (k *Keeper) sampleEvery() time.Duration {
	return max(2*time.Duration(k.deadline)/wire.MaxSamples, overviewLife)
}

// keepHistory takes samples while nobody is looking, so that whoever opens the
// dashboard in a storm sees how it began.
func (k *Keeper) keepHistory(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(k.sampleEvery()):
			_, _ = k.overview(ctx, wire.Caller{}, wire.None{}) // Without a quorum there is a gap.
		}
	}
}

func (k *Keeper) overview(ctx context.Context, _ wire.Caller, _ wire.None) (wire.SwarmOverview, error) {
	c := &k.chronicle
	c.mu.Lock()
	defer c.mu.Unlock()
	v := k.view.Load()
	if v.session == 0 {
		return wire.SwarmOverview{}, errNoQuorum
	} else if time.Now().Before(c.stale) {
		return c.last, nil
	}
	report, err := k.status(context.WithoutCancel(ctx), wire.Caller{}, wire.None{}) // Others will share it.
	if err != nil {
		return wire.SwarmOverview{}, err
	}
	report.Hosts = nil

	began := time.Now()
	o := wire.SwarmOverview{Report: report, Settings: k.cfg.Settings, Keepers: k.keeperReports(v)}
	k.countFiles(v, began, &o)
	countHosts(v, &o)
	o.Now.UnixMS, o.Now.ProofRate = began.UnixMilli(), c.meter.rate(began, k.proofTotals(v), k.sampleEvery())
	o.History = c.record(o.Now, k.sampleEvery())
	c.last, c.stale = o, time.Now().Add(max(overviewLife, overviewRest*time.Since(began)))
	return o, nil
}

// record keeps the first sample of each period, and returns them all up to now.
func (c *chronicle) record(now wire.Sample, period time.Duration) []wire.Sample {
	past := c.history[max(0, len(c.history)-(wire.MaxSamples-1)):]
	all := append(slices.Clone(past), now)
	if ms := period.Milliseconds(); len(past) == 0 || past[len(past)-1].UnixMS/ms != now.UnixMS/ms {
		c.history = all
	}
	return all
}

func countHosts(v *view, o *wire.SwarmOverview) {
	o.Hosts = wire.Headcount{}
	regions := map[string]wire.Headcount{}
	for h := range v.all() {
		if regions[h.Region] == nil {
			regions[h.Region] = wire.Headcount{}
		}
		regions[h.Region][h.standing()]++
		o.Hosts[h.standing()]++
	}
	// Hosts that are gone stay in the catalog for ever, so silence says more.
	names := slices.SortedFunc(maps.Keys(regions), func(a, b string) int {
		x, y := regions[a], regions[b]
		return cmp.Or(y[wire.Silent]-x[wire.Silent], y[wire.Gone]-x[wire.Gone], y[wire.Good]-x[wire.Good], cmp.Compare(a, b))
	})
	o.MoreRegions = max(0, len(names)-wire.MaxRegions)
	for _, name := range names[:len(names)-o.MoreRegions] {
		o.Regions = append(o.Regions, wire.Region{Name: name, Hosts: regions[name]})
	}
}

func (k *Keeper) keeperReports(v *view) []wire.KeeperReport {
	shares := map[identity.ID]int{}
	for h := range v.all() {
		if h.record.Standing == wire.Good {
			shares[h.keeper]++
		}
	}
	reports := map[identity.ID]wire.KeeperReport{}
	for _, m := range k.cfg.Members {
		reports[m.Peer.ID] = wire.KeeperReport{Peer: m.Peer, Member: true, Down: true}
	}
	for _, keeper := range v.keepers {
		id := keeper.Peer.ID
		reports[id] = wire.KeeperReport{Peer: keeper.Peer, Member: reports[id].Member, Resting: keeper.Resting, Hosts: shares[id]}
	}
	return slices.SortedFunc(maps.Values(reports), func(a, b wire.KeeperReport) int { return cmp.Compare(a.Peer.Addr, b.Peer.Addr) })
}

// proofTotals returns each live keeper's running total.
func (k *Keeper) proofTotals(v *view) map[identity.ID]int64 {
	totals := map[identity.ID]int64{k.id(): k.proofsChecked.Load()}
	for _, keeper := range v.others() {
		if n, ok := k.report.proofsOf.Load(keeper.ID); ok {
			totals[keeper.ID] = n.(int64)
		}
	}
	return totals
}

// proofMeter turns running totals into a rate. It follows each keeper's by
// itself, as their sum leaps whenever one comes, goes or starts again.
type proofMeter struct {
	at     time.Time
	totals map[identity.ID]int64
	mean   float64
}

// rate returns the mean over about four periods: proofs come a shelf at a time.
func (m *proofMeter) rate(now time.Time, totals map[identity.ID]int64, period time.Duration) float64 {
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

// Readings is what a keeper shows to monitoring.
type Readings struct {
	ProofsChecked int64               // by this keeper, since it started
	Swarm         *wire.SwarmOverview // nil while it has no quorum
}

// Readings may be called at any time.
func (k *Keeper) Readings(ctx context.Context) Readings {
	r := Readings{ProofsChecked: k.proofsChecked.Load()}
	if o, err := k.overview(ctx, wire.Caller{}, wire.None{}); err == nil {
		r.Swarm = &o
	}
	return r
}

// Ready returns why the keeper cannot take its share of the work now, or nil.
func (k *Keeper) Ready(context.Context) error {
	if k.view.Load().session == 0 {
		return errNoQuorum
	}
	return nil
}
