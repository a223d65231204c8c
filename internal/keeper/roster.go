package keeper

import (
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/placement"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/wire"
)

// roster is what the keeper knows of every host, beyond the catalog. None of
// it is saved: a few beats bring it all back.
type roster struct {
	mu        sync.Mutex
	clock     *judge.Clock
	hosts     map[group.HostNum]*host
	working   []identity.ID // the keepers among whom the hosts were last shared out
	changed   bool          // a host's record has, since the last view
	blind     bool
	lastLimit time.Time // when the placement limits were worked out
}

// host is one line of the roster. The roster's lock guards it.
type host struct {
	record  catalog.Host
	keeper  identity.ID
	pulse   pulse     // from our own pings, or from its keeper's gossip
	pulseAt time.Time // when the vitals in it were asked for
	watch   *watch    // set while it is ours
}

func (h *host) retired() bool {
	return h.record.Standing == wire.Gone || h.record.Standing == wire.Banned
}

// pulse is the part of a host's state that every keeper needs.
type pulse struct {
	_           struct{} `cbor:",toarray"`
	Num         group.HostNum
	Standing    wire.Standing // good, slow or silent; empty until it has answered
	Missed      bool          // witnesses confirm its silence
	SilentMS    int64
	Surveyed    uint64 // the generation in which its inventory was last taken
	Free        int64
	Up, Down    int64
	Disk        int64
	Spare       int
	Crowded     bool
	Building    []group.ShelfID
	AgeOfVitals time.Duration // in gossip only
}

func (r *roster) init(d settings.Deadline, now time.Duration) {
	r.clock, r.hosts = judge.NewClock(d, now), map[group.HostNum]*host{}
}

// note takes in a host's record from the catalog.
func (r *roster) note(record catalog.Host) {
	r.mu.Lock()
	defer r.mu.Unlock()
	h := r.hosts[record.Num]
	if h == nil || h.record.Peer.ID != record.Peer.ID { // a new catalog numbers hosts anew
		h = &host{pulse: pulse{Num: record.Num}}
		r.hosts[record.Num] = h
	}
	if h.retired() && h.watch == nil {
		h.pulse = pulse{Num: record.Num} // so that none of its old silence is held against it
	}
	h.record, h.keeper, r.changed = record, identity.ID{}, true
}

// look moves the keeper's clock on, shares out the hosts, and publishes a view.
func (k *Keeper) look() *view {
	last := k.view.Load()
	v := &view{self: k.id(), keepers: k.catalog.Keepers(), generation: k.catalog.Generation(), limits: last.limits}
	if session, ok := k.catalog.Session(); ok && v.generation.Number != 0 {
		v.session = session
	}
	v.working, v.proofLag = working(v.keepers), k.proofLag(v)
	if k.behind(v.proofLag) && !k.behind(last.proofLag) {
		k.log.Warn("a keeper is behind on proofs; delaying stores", "lag", v.proofLag, "ours", k.docket.lag(k.steady()))
	}

	r := &k.roster
	r.mu.Lock()
	defer r.mu.Unlock()
	excuse := r.clock.Tick(k.steady(), v.session != 0 && !r.blind)
	now := r.clock.Now()
	reshare := !slices.Equal(r.working, v.working)
	r.working = v.working
	for num, h := range r.hosts {
		if record, ok := k.catalog.Host(num); !ok || record.Peer.ID != h.record.Peer.ID {
			delete(r.hosts, num) // the catalog has gone back to before it joined
			continue
		}
		if reshare || h.keeper == (identity.ID{}) {
			h.keeper = v.keeperOfHost(h.record)
		}
		// A retired host with no shelves is not watched. If it comes back, it will join.
		switch ours := h.keeper == k.id() && (!h.retired() || k.catalog.ShelfCount(num) > 0); {
		case !ours:
			h.watch = nil
		case h.watch == nil:
			h.watch = &watch{file: judge.NewHost(num, k.cfg.Settings)}
		case excuse:
			h.watch.file.Excuse(now)
		}
		if h.watch != nil {
			h.watch.takePulse(now, &h.pulse)
		}
		v.add(k.stateOf(h))
	}
	// Newcomers come of age without any record changing.
	if r.changed || time.Since(r.lastLimit) > k.deadline.Grace() {
		v.limits = placement.Tightest(k.cfg.Settings.Code, v.shape())
		r.changed, r.lastLimit = false, time.Now()
	}
	v.weigh()
	v.capacity = v.measure()
	v.holdings = k.holdings(v)
	v.sure, v.surveyed = k.survey.update(v, now.Fair, k.cfg.Settings)
	k.view.Store(v)
	return v
}

// working returns the keepers that take a share of the work. If all are
// resting then all do, since there is nobody better.
func working(keepers []catalog.Keeper) []identity.ID {
	var all, awake []identity.ID
	for _, keeper := range keepers {
		if all = append(all, keeper.Peer.ID); !keeper.Resting {
			awake = append(awake, keeper.Peer.ID)
		}
	}
	if len(awake) == 0 {
		awake = all
	}
	slices.SortFunc(awake, func(a, b identity.ID) int { return slices.Compare(a[:], b[:]) })
	return awake
}

func (k *Keeper) stateOf(h *host) hostState {
	s := hostState{record: h.record, keeper: h.keeper, pulse: h.pulse, pulseAt: h.pulseAt}
	if s.pulse.Standing == wire.Good && judge.OnProbation(k.deadline, h.record.Convictions, time.Since(time.UnixMilli(h.record.ConvictedMS))) {
		s.pulse.Standing = wire.Slow
	}
	s.Host = placement.Host{
		Num: h.record.Num, Machine: h.record.Machine, Region: h.record.Region,
		Newcomer: time.Since(time.UnixMilli(h.record.SinceMS)) < k.deadline.Day(),
	}
	s.shelves = k.catalog.ShelfCount(s.Num)
	return s
}

// withWatch runs f under the roster's lock, if w is still how we watch the host.
func (k *Keeper) withWatch(num group.HostNum, w *watch, f func(h *host, now judge.Time)) bool {
	r := &k.roster
	r.mu.Lock()
	defer r.mu.Unlock()
	h := r.hosts[num]
	if h == nil || h.watch == nil || w != nil && h.watch != w {
		return false
	}
	f(h, r.clock.Now())
	return true
}
