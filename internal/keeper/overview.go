package keeper

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/overview"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/wire"
)

const (
	// overviewLife is how long callers share an overview.
	overviewLife = 500 * time.Millisecond
	// overviewRest keeps overviews to a twentieth of a core, whoever asks. In a
	// great storm they are slow to make, and the keeper has better things to do.
	overviewRest = 20
	// overviewWait is how long a caller waits for a new one before it takes the last.
	overviewWait = 500 * time.Millisecond
)

// chronicle is the last overview, and the samples taken before it. It is not
// saved: history that must last belongs in Prometheus.
type chronicle struct {
	mu     sync.Mutex
	last   wire.SwarmOverview
	stale  time.Time
	making chan struct{} // closed when the next is ready; nil unless one is being made

	// Only its maker uses these.
	history overview.History
	meter   overview.ProofMeter
}

// sampleEvery spreads the history over two deadlines.
func (k *Keeper) sampleEvery() time.Duration {
	return max(2*time.Duration(k.deadline)/wire.MaxSamples, time.Second)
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

// overview refuses without a session, as [Keeper.status] does.
func (k *Keeper) overview(ctx context.Context, from wire.Caller, _ wire.None) (wire.SwarmOverview, error) {
	if k.view.Load().Session == 0 {
		return wire.SwarmOverview{}, errNoQuorum
	}
	return k.lastOverview(ctx, from, wire.None{})
}

func (k *Keeper) lastOverview(context.Context, wire.Caller, wire.None) (wire.SwarmOverview, error) {
	v, c := k.view.Load(), &k.chronicle
	if v.Counted == 0 {
		return wire.SwarmOverview{}, errNoQuorum
	}
	if made := k.renewOverview(v); made != nil {
		select {
		case <-made:
		case <-time.After(overviewWait):
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	o := c.last
	if o.History == nil {
		return o, errNoQuorum
	}
	o.Age = time.Since(time.UnixMilli(o.Now.UnixMS))
	return o, nil
}

// renewOverview has a new one made, and returns nil if the last will do.
func (k *Keeper) renewOverview(v *census.View) (made <-chan struct{}) {
	c := &k.chronicle
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.making == nil && time.Now().After(c.stale) {
		c.making = make(chan struct{})
		k.chores.spawn(func(context.Context) {
			began := time.Now()
			o := k.makeOverview(v, began)
			c.mu.Lock()
			defer c.mu.Unlock()
			close(c.making)
			c.last, c.making, c.stale = o, nil, began.Add(max(overviewLife, min(overviewRest*time.Since(began), k.deadline.Move())))
		})
	}
	return c.making
}

func (k *Keeper) makeOverview(v *census.View, now time.Time) wire.SwarmOverview {
	o := wire.SwarmOverview{Report: k.reportOn(v), Settings: k.cfg.Settings, Keepers: k.keeperReports(v)}
	r, totals := &o.Report, k.catalog.Totals()
	r.Hosts, r.Sure, r.Files, r.Bytes, r.Groups = nil, v.Sure && v.Session != 0, totals.Files, totals.Bytes, totals.Groups

	backlog := overview.CountFiles(v, now, k.catalog.Groups(), k.contentsOf, &o)
	o.Now.Lost, o.Now.Oldest = max(o.Now.Lost, r.SlotsLost), max(o.Now.Oldest, time.Duration(r.OldestLoss*float64(time.Second)))
	o.Now.Floor = repair.Floor(k.cfg.Settings.Code, backlog, v.Capacity.Links)
	overview.CountHosts(v, k.isFormer, &o)
	o.Now.UnixMS, o.Now.ProofRate = now.UnixMilli(), k.chronicle.meter.Rate(now, k.proofTotals(v), k.sampleEvery())
	o.History = k.chronicle.history.Record(o.Now, k.sampleEvery())
	return o
}

func (k *Keeper) keeperReports(v *census.View) []wire.KeeperReport {
	shares := map[identity.ID]int{}
	for h := range v.All() {
		if h.Record.Standing == wire.Good {
			shares[h.Keeper]++
		}
	}
	reports := map[identity.ID]wire.KeeperReport{}
	for _, a := range k.absentKeepers() {
		reports[a.keeper.ID] = wire.KeeperReport{Peer: wire.Peer{ID: a.keeper.ID, Addr: a.name()}, Down: true}
	}
	for _, m := range k.cfg.Members {
		reports[m.Peer.ID] = wire.KeeperReport{Peer: m.Peer, Member: true, Down: true}
	}
	for _, keeper := range v.Keepers {
		id := keeper.Peer.ID
		reports[id] = wire.KeeperReport{Peer: keeper.Peer, Member: reports[id].Member, Resting: restingReason(keeper), Hosts: shares[id]}
	}
	return slices.SortedFunc(maps.Values(reports), func(a, b wire.KeeperReport) int { return cmp.Compare(a.Peer.Addr, b.Peer.Addr) })
}

// proofTotals returns each live keeper's running total.
func (k *Keeper) proofTotals(v *census.View) map[identity.ID]int64 {
	totals := map[identity.ID]int64{k.id(): k.examiner.Checked()}
	for _, keeper := range v.Others() {
		if g, ok := k.lastGossip(keeper.ID); ok {
			totals[keeper.ID] = g.ProofsChecked
		}
	}
	return totals
}

// contentsOf returns a group's count of files and their span, sealed or not.
func (k *Keeper) contentsOf(rec *group.Record) group.Contents {
	if rec.Stage == group.Open {
		if list, _ := k.catalog.Places(rec.ID); len(list) > 0 {
			return group.Contents{Files: len(list), Span: list.Span()}
		}
	}
	return rec.Contents
}

// isFormer reports whether a host is old news. The catalog forgets none, so at a
// tenth a day the hosts that have left would soon outnumber the rest.
func (k *Keeper) isFormer(h *census.Host) bool {
	return (h.Record.Standing == wire.Gone || h.Record.Standing == wire.Banned) &&
		time.Since(time.UnixMilli(h.Record.SinceMS)) > wire.MaxSamples*k.sampleEvery() && k.catalog.ShelfCount(h.Num) == 0
}
