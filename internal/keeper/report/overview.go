package report

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/fitness"
	"github.com/ferrowood/holdfast/internal/keeper/forecast"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/report/overview"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/guard"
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

// overviewCache is the last overview, and the samples taken before it. It is not saved: history
// that must last belongs in Prometheus.
type overviewCache struct {
	mu     sync.Mutex
	last   api.SwarmOverview
	stale  time.Time
	making chan struct{} // closed when the next is ready; nil unless one is being made

	// Only the goroutine that is making an overview uses these.
	history overview.History
	meter   overview.ProofMeter
}

// sampleEvery spreads the history over two deadlines.
func (s *Service) sampleEvery() time.Duration {
	return max(2*time.Duration(s.Deadline)/api.MaxSamples, time.Second)
}

// Run takes samples while nobody is looking, so that whoever opens the
// dashboard in a storm sees how it began. Each sample asks for the age of every loss, and it saves those now and then.
func (s *Service) Run(ctx context.Context) {
	for saved := time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(s.sampleEvery()):
		}
		if _, err := s.overview(ctx, rpc.Caller{}, rpc.None{}); err != nil {
			continue // Without a quorum there is a gap.
		}
		s.report.keepRecent(s.Node, s.reportOn)
		if time.Since(saved) >= s.Deadline.Grace()/8 {
			saved = time.Now()
			_ = s.SaveAges() // Only a wrong clock and a restart together need them.
		}
	}
}

// overview refuses without a quorum, so that the caller tries a keeper that knows more.
func (s *Service) overview(ctx context.Context, from rpc.Caller, _ rpc.None) (api.SwarmOverview, error) {
	if !s.hasQuorum(ctx, s.Deadline.Prompt()) {
		return api.SwarmOverview{}, node.ErrNoQuorum
	}
	return s.lastOverview(ctx, from, rpc.None{})
}

func (s *Service) lastOverview(context.Context, rpc.Caller, rpc.None) (api.SwarmOverview, error) {
	v, c := s.View(), &s.overviews
	if v.Counted == 0 {
		return api.SwarmOverview{}, node.ErrNoQuorum
	}
	if made := s.renewOverview(); made != nil {
		select {
		case <-made:
		case <-time.After(overviewWait):
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	o := c.last
	if o.History == nil {
		return o, node.ErrNoQuorum
	}
	o.Age = time.Since(time.UnixMilli(o.Now.UnixMS))
	return o, nil
}

// renewOverview has a new one made, and returns nil if the last will do.
func (s *Service) renewOverview() (made <-chan struct{}) {
	c := &s.overviews
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.making == nil && time.Now().After(c.stale) {
		c.making = make(chan struct{})
		s.Tasks.Go(func(context.Context) {
			began := time.Now()
			var o api.SwarmOverview
			made := guard.Run(func() { o = s.makeOverview(s.View(), began) })
			c.mu.Lock()
			defer c.mu.Unlock()
			if close(c.making); made {
				c.last = o
			}
			c.making, c.stale = nil, began.Add(max(overviewLife, min(overviewRest*time.Since(began), s.Deadline.Move())))
		})
	}
	return c.making
}

func (s *Service) makeOverview(v *view.View, now time.Time) api.SwarmOverview {
	o := api.SwarmOverview{Report: s.reportOn(v), Settings: s.CurrentSettings(), Keepers: s.keeperReports(v)}
	s.report.offer(o.Report, now)
	r, totals := &o.Report, s.Catalog.Totals()
	r.Hosts, r.Complete, r.Files, r.Bytes, r.Groups = nil, s.IsSure(v) && v.Session != 0, totals.Files, totals.Bytes, totals.Groups

	backlog := overview.CountFiles(v, now, s.Catalog.Groups(), s.ContentsOf, &o)
	o.Now.Lost, o.Now.Oldest = max(o.Now.Lost, r.SlotsLost), max(o.Now.Oldest, time.Duration(r.OldestLoss*float64(time.Second)))
	o.Now.Floor = forecast.TransferTime(backlog, float64(v.Capacity.Links))
	overview.CountHosts(v, s.hasDeparted, &o)
	o.Now.UnixMS, o.Now.ProofRate = now.UnixMilli(), s.overviews.meter.Rate(now, s.proofTotals(v), s.sampleEvery())
	o.History = s.overviews.history.Record(o.Now, s.sampleEvery())
	return o
}

func (s *Service) keeperReports(v *view.View) []api.KeeperReport {
	shares := map[identity.ID]int{}
	for h := range v.All() {
		if h.Record.Standing == api.Good {
			shares[h.Keeper]++
		}
	}
	reports := map[identity.ID]api.KeeperReport{}
	for _, a := range s.fitness.AbsentKeepers() {
		reports[a.Keeper.ID] = api.KeeperReport{Peer: rpc.Peer{ID: a.Keeper.ID, Addr: a.Name()}, Down: true}
	}
	for _, m := range s.Members {
		reports[m.Peer.ID] = api.KeeperReport{Peer: m.Peer, Member: true, Down: true}
	}
	for _, keeper := range v.Keepers {
		id := keeper.Peer.ID
		_, down := s.fitness.VoteOverdue(id)
		reports[id] = api.KeeperReport{Peer: keeper.Peer, Member: reports[id].Member, Down: down, Resting: fitness.RestingReason(keeper), Hosts: shares[id]}
	}
	return slices.SortedFunc(maps.Values(reports), func(a, b api.KeeperReport) int { return cmp.Compare(a.Peer.Addr, b.Peer.Addr) })
}

// proofTotals returns each live keeper's running total.
func (s *Service) proofTotals(v *view.View) map[identity.ID]int64 {
	totals := map[identity.ID]int64{s.ID(): s.Challenger.Checked()}
	for _, keeper := range v.Others() {
		if g, ok := s.members.LastGossip(keeper.ID); ok {
			totals[keeper.ID] = g.ProofsChecked
		}
	}
	return totals
}

// hasDeparted reports whether a host left so long ago that an overview should leave it out. At a
// tenth a day, such hosts would soon outnumber the rest.
func (s *Service) hasDeparted(h *view.Host) bool {
	return (h.Record.Standing == api.Gone || h.Record.Standing == api.Banned) &&
		time.Since(time.UnixMilli(h.Record.SinceMS)) > api.MaxSamples*s.sampleEvery() && s.Catalog.ShelfCount(h.Num) == 0
}
