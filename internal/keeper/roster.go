package keeper

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/placement"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

// roster is what the keeper knows of every host, beyond the catalog. None of
// it is saved: a few beats bring it all back.
type roster struct {
	mu      sync.Mutex
	clock   *judge.Clock
	hosts   map[group.HostNum]*host
	watched []*host       // those with a watch, in the order of their last inventories
	working []identity.ID // the keepers among whom the hosts were last shared out
	changed bool          // a host's record has, since the last view
	blind   bool
}

// host is one line of the roster. The roster's lock guards it.
type host struct {
	record  catalog.Host
	keeper  identity.ID
	pulse   census.Pulse // from our own pings, or from its keeper's gossip
	pulseAt time.Time    // when the vitals in it were asked for
	watch   *watch       // set while it is ours
}

func (h *host) retired() bool {
	return h.record.Standing == wire.Gone || h.record.Standing == wire.Banned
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
		h = &host{pulse: census.Pulse{Num: record.Num}}
		r.hosts[record.Num] = h
	}
	if h.retired() && h.watch == nil {
		h.pulse = census.Pulse{Num: record.Num} // so that none of its old silence is held against it
	}
	if record.Keeper != h.record.Keeper {
		h.keeper = identity.ID{}
	}
	h.record, r.changed = record, true
}

// countCost is the time for which each host in the swarm lets a view's hosts be
// kept. Counting one takes about a fiftieth of that.
const countCost = 50 * time.Microsecond

// look moves the keeper's clock on, and publishes a view. A small swarm's hosts
// are counted again at every tick, and 40,000 every two seconds.
func (k *Keeper) look() *census.View {
	last := k.view.Load()
	v := *last
	v.Self, v.Session, v.Keepers, v.Generation = k.id(), 0, k.catalog.Keepers(), k.catalog.Generation()
	if session, ok := k.catalog.Session(); ok && v.Generation.Number != 0 {
		v.Session = session
	}
	v.Working, v.ProofLag = working(v.Keepers), k.proofLag(&v)
	if k.behind(v.ProofLag) && !k.behind(last.ProofLag) {
		k.log.Warn("a keeper is behind on proofs; delaying stores", "lag", v.ProofLag, "ours", k.docket.lag(k.steady()))
	}

	now := k.roster.tick(k.steady(), v.Session != 0 && k.fitness.callError() == nil)
	stale := now.Real-last.Counted >= k.upkeep(min(time.Duration(len(last.Hosts))*countCost, k.deadline.Beat()/2))
	if stale || v.Session != last.Session || v.Generation.Number != last.Generation.Number || !slices.Equal(v.Working, last.Working) {
		k.count(&v, last, now)
	}
	v.Holdings, v.Seats = k.holdings(&v), k.catalog.Totals().Seats
	k.view.Store(&v)
	return &v
}

// tick moves the clock on, and takes the pulse of our own hosts.
func (r *roster) tick(real time.Duration, fit bool) judge.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	excuse := r.clock.Tick(real, fit && !r.blind)
	now := r.clock.Now()
	for _, h := range r.watched {
		if excuse {
			h.watch.dossier.Excuse(now)
		}
		h.watch.takePulse(now, r.blind, &h.pulse)
	}
	return now
}

// count works out afresh all that a view says of hosts.
func (k *Keeper) count(v, last *census.View, now judge.Time) {
	v.Recount(now.Real)
	// Newcomers come of age without any record changing.
	if changed := k.shareOut(v); changed || now.Real-v.Limited > k.deadline.Grace() {
		v.Limits, v.Limited = placement.Tightest(k.cfg.Settings.Code, v.Shape()), now.Real
		if !v.Limits.SpreadsLike(last.Limits) {
			v.Shaped = now.Real
		}
	}
	for _, num := range v.Own {
		v.Hosts[num].Date(last.Host(num), now.Real)
	}
	if v.Session != 0 {
		through, _ := v.ProvedThrough()
		k.catalog.SetProved(time.Now().Add(through - now.Real))
	}
	k.countUnfilled(v)
	v.Weigh()
	v.Capacity = v.Measure(k.cfg.Settings.Code)
	v.Sure, v.Surveyed = k.survey.Update(v, now.Fair, k.surveySettings())
}

// shareOut gives each host its keeper, and adds it to v. It reports whether any
// host's record has changed since it last did. A keeper that is starting has
// only the catalog's word for how far the hosts have been proved.
func (k *Keeper) shareOut(v *census.View) (changed bool) {
	r, proved, starting := &k.roster, v.Counted, k.view.Load().Session == 0
	if through, known := k.catalog.Proved(); known {
		proved -= max(0, time.Since(through))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	reshare, wall := !slices.Equal(r.working, v.Working), time.Now()
	changed, r.changed, r.working, r.watched = r.changed, false, v.Working, nil
	for num, h := range r.hosts {
		if record, ok := k.catalog.Host(num); !ok || record.Peer.ID != h.record.Peer.ID {
			delete(r.hosts, num) // the catalog has gone back to before it joined
			continue
		}
		if reshare || h.keeper == (identity.ID{}) {
			h.keeper = v.KeeperOfHost(h.record)
		}
		shelves := k.catalog.ShelfCount(num)
		if shelves == 0 || h.retired() {
			h.pulse.Proved = v.Counted // It owes no proof.
		} else if starting || h.pulse.Proved == 0 {
			h.pulse.Proved = max(h.pulse.Proved, proved)
		}
		// A retired host with no shelves is not watched. If it comes back, it will join.
		if ours := h.keeper == v.Self && (!h.retired() || shelves > 0); !ours {
			h.watch = nil
		} else if r.watched = append(r.watched, h); h.watch == nil {
			h.watch = &watch{dossier: judge.NewHost(num, k.cfg.Settings), unanswered: map[holding]slot.Seed{}, unrecorded: map[holding]int64{}}
			h.watch.dossier.Resume(h.pulse.Proved)
		} else {
			k.countUnrecorded(h)
		}
		v.Add(k.stateOf(h, wall))
	}
	// There may not be room for all, and some must not have two before another has one.
	slices.SortFunc(r.watched, func(a, b *host) int { return cmp.Compare(a.watch.lastInventory, b.watch.lastInventory) })
	return changed
}

func (k *Keeper) stateOf(h *host, now time.Time) census.Host {
	s := census.Host{Record: h.record, Keeper: h.keeper, Pulse: h.pulse, PulseAt: h.pulseAt}
	if s.Pulse.Standing == wire.Good && k.onProbation(h.record, now) {
		s.Pulse.Standing = wire.Slow
	}
	s.Host = placement.Host{
		Num: h.record.Num, Machine: h.record.Machine, Region: h.record.Region,
		Newcomer: now.Sub(time.UnixMilli(h.record.SinceMS)) < k.deadline.Day(),
	}
	s.Shelves = k.catalog.ShelfCount(s.Num)
	return s
}

// now returns the time of the last tick, and whether the keeper then missed so
// many hosts that it suspects itself.
func (r *roster) now() (_ judge.Time, blind bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.clock.Now(), r.blind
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
