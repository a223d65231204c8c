package audit

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// Each host is challenged by one keeper, and the others take its word. A stolen key could therefore stop repair
// unseen, by reporting proofs that it never checked. So keepers make spot checks of each other's hosts.
// A loss that one finds is recorded like any other. A host that does not answer is not judged, since the fault
// may lie in this keeper's path to it, but status warns if that outlasts a deadline.

const (
	// spotCheckShare is the part of a keeper's shelves that the others challenge in a period, all together.
	spotCheckShare = 0.01
	// maxSuspects bounds the hosts whose spot checks are repeated.
	maxSuspects = 64
)

var spotCheckTask = &task.Kind{Name: "challenge another keeper's host", Limit: 4 * maxSuspects}

// spotChecks is what a keeper remembers of its challenges of other keepers' hosts.
type spotChecks struct {
	last time.Duration // when some were last started; only Tick uses it and due
	due  float64       // the part of a check that was then left over

	mu       sync.Mutex
	suspects []suspect
}

// suspect is a host that did not pass its last spot check, and so has another in each beat.
type suspect struct {
	host  group.HostNum
	since time.Time // when it first failed to pass
}

// startSpotChecks starts the spot checks that are due, once a beat.
func (s *Service) startSpotChecks(v *view.View) {
	c, now := &s.spotChecks, s.SteadyTime()
	if now-c.last < s.Deadline.Beat() {
		return
	}
	c.last = now
	fit := v.Session != 0 && v.Phase != view.Scanning && slices.Contains(v.Working, v.Self)
	// A host that its own keeper finds slow or silent is not being covered for.
	eligible := func(h *view.Host) bool { return fit && h.Keeper != v.Self && h.Standing() == api.Good && h.Shelves > 0 }
	shelves := 0
	for h := range v.All() {
		if eligible(h) {
			shelves += h.Shelves
		}
	}
	hosts := c.keepSuspects(v, eligible)
	c.due += spotCheckShare * float64(shelves) / float64(max(1, len(v.Working)-1)) * float64(s.Deadline.Beat()) / float64(s.Settings.ProofPeriod())
	drawn := int(c.due)
	if c.due -= float64(drawn); drawn > 0 && !s.load.Behind(v.ProofLag) {
		hosts = append(hosts, v.SampleBySeats(node.Rand, min(drawn, spotCheckTask.Limit), eligible)...)
	}
	for _, h := range hosts {
		record := h.Record
		s.Tasks.Start(spotCheckTask, h.Num, func(ctx context.Context) error { return s.spotCheck(ctx, record) })
	}
}

// spotCheck challenges one of a host's shelves at random, of those that the catalog has nothing against.
func (s *Service) spotCheck(ctx context.Context, host catalog.Host) error {
	records := slices.DeleteFunc(s.Catalog.RecordsOf(host.Num), func(rec *group.Record) bool {
		return seats.InDoubt(rec, rec.IndexOf(host.Num)) || s.ContentsOf(rec).Files == 0
	})
	if len(records) == 0 { // Nothing is being covered up.
		s.spotChecks.note(host.Num, true)
		return nil
	}
	rec := records[node.Rand.IntN(len(records))]
	held, _ := groups.HoldingOf(rec, host.Num)
	q, ok := s.QuestionFor(rec, held.Shelf.Index, host.Peer)
	if !ok || len(q.Places) == 0 { // A challenge that was never sent counts against nobody.
		s.spotChecks.note(host.Num, true)
		return nil
	}
	outcome := s.Attempt(ctx, held, q).Slots
	if s.spotChecks.note(host.Num, outcome == judge.Passed); outcome.Loss() {
		return s.RecordLoss(ctx, held, outcome)
	}
	return nil
}

func (c *spotChecks) note(host group.HostNum, passed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	isHost := func(s suspect) bool { return s.host == host }
	if passed {
		c.suspects = slices.DeleteFunc(c.suspects, isHost)
	} else if len(c.suspects) < maxSuspects && !slices.ContainsFunc(c.suspects, isHost) {
		c.suspects = append(c.suspects, suspect{host, time.Now()})
	}
}

// keepSuspects forgets the suspects that are no longer eligible, and returns the rest.
func (c *spotChecks) keepSuspects(v *view.View, eligible func(*view.Host) bool) (hosts []*view.Host) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.suspects = slices.DeleteFunc(c.suspects, func(s suspect) bool { return !eligible(v.Host(s.host)) })
	for _, s := range c.suspects {
		hosts = append(hosts, v.Host(s.host))
	}
	return hosts
}

// ReportSpotChecks warns of each keeper that calls hosts good which have passed no spot check for a deadline.
func (s *Service) ReportSpotChecks(v *view.View, r *api.SwarmReport) {
	c, failing := &s.spotChecks, map[identity.ID][]group.HostNum{}
	c.mu.Lock()
	for _, suspect := range c.suspects {
		if keeper := v.Host(suspect.host).Keeper; time.Since(suspect.since) > time.Duration(s.Deadline) {
			failing[keeper] = append(failing[keeper], suspect.host)
		}
	}
	c.mu.Unlock()
	for _, keeper := range v.Others() {
		if hosts := failing[keeper.ID]; len(hosts) > 0 {
			r.Warnings = append(r.Warnings, fmt.Sprintf("keeper %s says that %d hosts are good, such as %s, which have passed no challenge of keeper %s for over %v. "+
				"Check that the second can reach them; if so, the first may be reporting false proofs, and should be removed",
				keeper.Addr, len(hosts), s.HostName(hosts[0]), s.Addr, time.Duration(s.Deadline)))
		}
	}
}
