package members

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Keepers tell each other their hosts' statuses by direct calls. Only where those fail do they use etcd: see [post].
var (
	gossipCall = rpc.Call[time.Duration, gossip]{Path: "/v1/keepers/gossip", From: identity.Keeper, Limit: 64 << 20}
	gossipTask = &task.Kind{Name: "gossip", Limit: 256}
)

// gossip is what one keeper tells another about its hosts and its work.
type gossip struct {
	Generation    uint64               `cbor:"1,keyasint"` // gives the hosts' numbers their meaning
	AsOf          time.Duration        `cbor:"2,keyasint"` // what to ask from next time, by the sender's clock
	Now           time.Duration        `cbor:"3,keyasint"` // by the same clock, which gives times in the statuses their meaning
	Statuses      []view.Status        `cbor:"4,keyasint"`
	Proved        []byte               `cbor:"5,keyasint"` // of every host, by number, as varints: a list could be too long. Only for a keeper that has just started
	ProofsChecked int64                `cbor:"6,keyasint"`
	ProofLag      time.Duration        `cbor:"7,keyasint"`
	Moves         int64                `cbor:"8,keyasint"`
	Strays        StrayCounts          `cbor:"9,keyasint"`
	Set           identity.SignedSet   `cbor:"10,keyasint"`
	Overruled     []identity.SignedSet `cbor:"98,keyasint,omitempty"` // see [identity.Trust.Overruled]
	// Unsaved and DownSinceMS have what the catalog refused of every host, for a listener that has just started.
	Unsaved     map[group.HostNum][]catalog.Complaint `cbor:"11,keyasint,omitempty"`
	DownSinceMS map[group.HostNum]int64               `cbor:"27,keyasint,omitempty"`
	FailedMove  node.FailedMove                       `cbor:"12,keyasint"`
	WithoutVote time.Duration                         `cbor:"22,keyasint,omitempty"`
	RaftUnheard []identity.ID                         `cbor:"30,keyasint,omitempty"` // see [node.Health.RaftUnheard]
	Ages        node.Ages                             `cbor:"28,keyasint,omitempty"` // for a listener that has just started
	TooOld      map[group.HostNum]rpc.Protocol        `cbor:"29,keyasint,omitempty"` // likewise
	Sums        node.SumsNews                         `cbor:"76,keyasint,omitzero"`

	heard time.Duration // when it came, by the receiver's clock; if it came in a post, when it was asked for
}

func (s *Service) gossip(_ context.Context, _ rpc.Caller, since time.Duration) (gossip, error) {
	return s.gossipSince(since), nil
}

// gossipSince leaves out the good hosts whose status has not changed. Each status changes every beat,
// so a keeper that has missed some needs no other way to catch up.
func (s *Service) gossipSince(since time.Duration) gossip {
	v := s.View()
	g := gossip{Generation: v.Generation.Number, AsOf: v.Counted, Now: s.SteadyTime(), ProofsChecked: s.Challenger.Checked(), ProofLag: s.load.Lag()}
	g.Moves, g.Strays, g.FailedMove, g.Sums = s.above.Moves(), s.above.Strays(), s.Health.FailedMove(), s.SumsNews()
	g.Set, g.Overruled, g.WithoutVote = s.Self.Trust().SignedSet(), s.Self.Trust().Overruled(), s.Health.WithoutVote()
	g.RaftUnheard = s.Health.RaftUnheard()
	if since == 0 {
		g.Ages, g.TooOld = s.SavedAges(), tooOldHosts(v)
		g.Unsaved, g.DownSinceMS = map[group.HostNum][]catalog.Complaint{}, map[group.HostNum]int64{}
		for i := range v.Hosts {
			status := &v.Hosts[i].Status
			g.Proved = binary.AppendVarint(g.Proved, int64(status.Proved))
			if len(status.Unrecorded.Complaints) > 0 {
				g.Unsaved[group.HostNum(i)] = status.Unrecorded.Complaints
			}
			if status.Unrecorded.DownSinceMS != 0 {
				g.DownSinceMS[group.HostNum(i)] = status.Unrecorded.DownSinceMS
			}
		}
	}
	for _, num := range v.Own {
		if h := v.Host(num); h.Status.Standing != "" && (h.Dated > since || h.Status.Standing != api.Good) {
			p := h.Status
			if p.NoReply = h.StatusAt.IsZero(); !p.NoReply {
				p.Age = time.Since(h.StatusAt)
			}
			g.Statuses = append(g.Statuses, p)
		}
	}
	return g
}

// listenToKeepers asks each other keeper for gossip, about once a beat.
func (s *Service) listenToKeepers(v *view.View) {
	for _, keeper := range v.Others() {
		s.Tasks.Start(gossipTask, keeper.ID, func(ctx context.Context) error {
			next := time.After(s.load.UpkeepInterval(s.gossipEvery()))
			last, _ := s.LastGossip(keeper.ID)
			asked := s.SteadyTime()
			g, err := node.Ask(ctx, s.Node, s.Deadline.GossipTimeout(), gossipCall, keeper, last.AsOf)
			s.posts.noteCall(keeper.ID, err)
			// In this order, since a keeper that has just been added brings the set that names it.
			if s.trust.HearSet(g.Set, g.Overruled...); s.Self.Trust().Omits(keeper.ID) {
				return s.trust.EndSession(ctx, keeper)
			} else if err != nil {
				return err
			}
			g.heard = s.SteadyTime()
			s.hearGossip(keeper.ID, g, last.AsOf, asked)
			select {
			case <-next:
			case <-ctx.Done():
			}
			return nil
		})
	}
}

// hearGossip takes in a keeper's answer to a request for what has changed since a time of its own. We asked at a time of ours.
func (s *Service) hearGossip(from identity.ID, g gossip, since, asked time.Duration) {
	s.LearnAges(g.Ages)
	current, skew := g.Generation == s.View().Generation.Number, asked-g.Now
	if current {
		s.table.hearProved(g.Proved, skew)
		s.table.hearUnsaved(g.Unsaved, g.DownSinceMS)
		s.table.hearTooOld(g.TooOld)
	}
	if !current || !s.table.hear(from, g.Statuses, skew, g.Generation) {
		g.AsOf = since
	}
	g.Statuses, g.Proved, g.Ages = nil, nil, nil
	s.gossiped.Store(from, g)
}

func (s *Service) gossipEvery() time.Duration {
	if s.Starting() {
		return s.Deadline.Retry()
	}
	return s.Deadline.Beat()
}

// LastGossip returns what another keeper last said, without the hosts' statuses.
func (s *Service) LastGossip(from identity.ID) (gossip, bool) {
	last, _ := s.gossiped.Load(from)
	g, ok := last.(gossip)
	return g, ok
}

// HeardWithin reports whether gossip has lately come from another keeper.
func (s *Service) HeardWithin(from identity.ID, d time.Duration) bool {
	g, _ := s.LastGossip(from)
	return s.SteadyTime()-g.heard < d
}

// hear takes in the statuses that a keeper has sent, of those hosts that are indeed that
// keeper's. It reports whether they all were. Our clock is ahead of the sender's by skew.
func (t *hostTable) hear(from identity.ID, statuses []view.Status, skew time.Duration, generation uint64) (all bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	all = true
	for _, p := range statuses {
		if h := t.hosts[p.Num]; h != nil && h.keeper == from {
			p.Proved = max(p.Proved+skew, h.status.Proved)
			if p.Standing == api.Silent && h.status.Standing == api.Silent {
				p.SilentMS = min(p.SilentMS, h.status.SilentMS) // Its keeper may have restarted since.
			}
			if h.status.Scanned == generation { // A host stays scanned, even if its keeper has forgotten.
				p.Scanned = generation
			}
			if h.status.Heard == generation {
				p.Heard = generation
			}
			if h.status, h.statusAt = p, (time.Time{}); !p.NoReply {
				h.statusAt = time.Now().Add(-p.Age)
			}
		} else {
			all = false
		}
	}
	return all
}

// hearProved takes in the time through which another keeper knows each host to have been proved.
// The catalog has that time only for the host that is furthest behind.
func (t *hostTable) hearProved(proved []byte, skew time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for num := group.HostNum(0); ; num++ {
		value, size := binary.Varint(proved)
		if size <= 0 {
			return
		}
		through := time.Duration(value)
		proved = proved[size:]
		if h := t.hosts[num]; h != nil && through != 0 && through+skew > h.status.Proved {
			if h.status.Proved = through + skew; h.monitor != nil {
				h.monitor.history.Resume(h.status.Proved)
			}
		}
	}
}

// hearUnsaved gives back to a keeper that has restarted the complaints and downtimes that it could not write down.
func (r *hostTable) hearUnsaved(unsaved map[group.HostNum][]catalog.Complaint, downSinceMS map[group.HostNum]int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for num, complaints := range unsaved {
		if h := r.hosts[num]; h != nil && len(h.status.Unrecorded.Complaints) == 0 {
			h.status.Unrecorded.Complaints = complaints
		}
	}
	for num, since := range downSinceMS {
		if h := r.hosts[num]; h != nil && since != 0 && !h.judgedAfter(since) {
			h.status.Unrecorded.Gone, h.status.Unrecorded.DownSinceMS = true, since
		}
	}
}

// MovesUnderWay adds up the moves that keepers are following. A host's word that it is
// rebuilding does not count, since it could go on saying so for ever.
func (s *Service) MovesUnderWay(v *view.View) int64 {
	sum := s.above.Moves()
	for _, keeper := range v.Others() {
		g, _ := s.LastGossip(keeper.ID)
		sum += g.Moves
	}
	return sum
}

// StrayTotals adds up every keeper's counts.
func (s *Service) StrayTotals(v *view.View) StrayCounts {
	sum := s.above.Strays()
	for _, keeper := range v.Others() {
		g, _ := s.LastGossip(keeper.ID)
		c := g.Strays
		sum = StrayCounts{sum.Shelves + c.Shelves, sum.Stuck + c.Stuck, sum.UnlistedSlots + c.UnlistedSlots, sum.AwaitingHandover + c.AwaitingHandover}
	}
	return sum
}

// ProofLag returns the lag of the slowest keeper. Every group has shelves with
// most keepers, so any one of them that is behind must hold up all stores.
func (s *Service) ProofLag(v *view.View) time.Duration {
	lag := s.load.Lag()
	for _, keeper := range v.Others() {
		// An overloaded keeper may miss some calls, so its word lasts. But only for a grace,
		// since a keeper that is out of reach may have caught up.
		if g, _ := s.LastGossip(keeper.ID); s.SteadyTime()-g.heard < s.Deadline.Grace() {
			lag = max(lag, g.ProofLag)
		}
	}
	return lag
}

// StrayCounts is one keeper's share of the figures in a report.
type StrayCounts struct {
	Shelves          int64 `cbor:"1,keyasint"`
	Stuck            int64 `cbor:"2,keyasint"` // on its hosts
	UnlistedSlots    int64 `cbor:"3,keyasint"` // likewise
	AwaitingHandover int64 `cbor:"4,keyasint"` // among its groups
}
