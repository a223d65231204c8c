package members

import (
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// hostTable is what the keeper knows of every host, beyond the catalog. None of
// it is saved: a few beats bring it all back.
type hostTable struct {
	mu       sync.Mutex
	clock    *judge.Clock
	hosts    map[group.HostNum]*host
	last     group.HostNum // the highest that there has been
	monitors []*Monitor    // by the numbers of their hosts
	working  []identity.ID // the keepers among whom the hosts were last shared out
	reserve  []identity.ID // and those that were in reserve then
	changed  bool          // some host's record has changed since the last view
	blind    bool          // see [Service.Blind]
	outageAt time.Duration // fair time of the last break in which another keeper may have had shelves copied
}

// host is one row of the host table, whose lock guards it.
type host struct {
	record     catalog.Host
	invitation identity.InvitationID // zero for a guest; it may have been revoked since
	family     rpc.Family            // of its record
	private    bool                  // likewise
	keeper     identity.ID
	status     view.Status // from our own pings, or from its keeper's gossip
	statusAt   time.Time   // when the ping that brought it was sent
	monitor    *Monitor    // set while the host is this keeper's

	called   rpc.Peer // where it last answered a call back; zero once its record's address has changed
	calledAt time.Time
}

// readersPeer returns where the host last answered: a call back, or a ping at its record's address.
func (h *host) readersPeer() rpc.Peer {
	if h.called.Addr == "" || h.statusAt.After(h.calledAt) {
		return h.record.Peer
	}
	return h.called
}

func (t *hostTable) readersPeer(record catalog.Host) rpc.Peer {
	t.mu.Lock()
	defer t.mu.Unlock()
	if h := t.hosts[record.Num]; h != nil && h.record.Peer.ID == record.Peer.ID {
		return h.readersPeer()
	}
	return record.Peer
}

func (t *hostTable) noteCallBack(num group.HostNum, at rpc.Peer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if h := t.hosts[num]; h != nil && h.record.Peer.ID == at.ID {
		h.called, h.calledAt = at, time.Now()
	}
}

func (h *host) retired() bool {
	return h.record.Standing == api.Gone || h.record.Standing == api.Banned
}

func (t *hostTable) init(d settings.Deadline, now time.Duration) {
	t.clock, t.hosts = judge.NewClock(d, now), map[group.HostNum]*host{}
}

// note takes in a host's record from the catalog.
func (t *hostTable) note(record catalog.Host, invitation identity.InvitationID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	h := t.hosts[record.Num]
	if h == nil || h.record.Peer.ID != record.Peer.ID { // a new catalog numbers hosts anew
		h = &host{status: view.Status{Num: record.Num}}
		t.hosts[record.Num] = h
	}
	if h.retired() && h.monitor == nil {
		h.status = view.Status{Num: record.Num} // so that none of its old silence is held against it
	}
	if record.Keeper != h.record.Keeper {
		h.keeper = identity.ID{}
	}
	if record.Peer != h.record.Peer {
		h.called = rpc.Peer{}
	}
	h.record, h.invitation, h.family, h.private = record, invitation, record.Family(), record.Private()
	t.last, t.changed = max(t.last, record.Num), true
}

// A view's count of hosts is reused for countCost for each host in the swarm. Counting a host
// takes about a fiftieth of that.
const countCost = 50 * time.Microsecond

// countInterval is longer on a keeper that is short of processor, so that counts take about a tenth of what it has.
// The bound by hosts keeps one stall from delaying the news of a small swarm.
func (s *Service) countInterval(hosts int) time.Duration {
	usual := time.Duration(hosts) * countCost
	starved := min(10*s.countTook, 20*usual, s.Deadline.OverloadHold())
	return max(starved, s.load.UpkeepInterval(min(usual, s.Deadline.IdleTick())))
}

// Look moves the keeper's clock on, and publishes a view. A small swarm's hosts
// are counted again at every tick, and 40,000 every two seconds.
func (s *Service) Look() *view.View {
	last := s.View()
	v := *last
	v.Self, v.Session, v.Keepers, v.Generation = s.ID(), 0, s.Catalog.Keepers(), s.Catalog.Generation()
	if session, ok := s.Catalog.Session(); ok && v.Generation.Number != 0 {
		v.Session = session
	}
	if v.Session != 0 && !s.complaints.taken {
		s.resumeComplaints()
	}
	v.Working, v.Reserve = shareWork(v.Keepers, s.Members)
	v.ProofLag = s.ProofLag(&v)
	if s.load.Behind(v.ProofLag) && !s.load.Behind(last.ProofLag) {
		s.Log.Warn("a keeper is behind on proofs; delaying stores", "lag", v.ProofLag, "ours", s.load.Lag())
	}

	v.Clock = s.Catalog.Clock()
	now := s.AdvanceClock(s.SteadyTime(), v.Session != 0 && s.Health.CallError() == nil)
	stale := now.Real-last.Counted >= s.countInterval(len(last.Hosts))
	keepersChanged := v.Session != last.Session || !slices.Equal(v.Working, last.Working) || !slices.Equal(v.Reserve, last.Reserve)
	generationChanged := v.Generation.Number != last.Generation.Number || !slices.Equal(v.Generation.Witnesses(), last.Generation.Witnesses())
	if stale || keepersChanged || generationChanged || s.Self.Trust().Set().Number != last.SetNumber {
		began := time.Now()
		s.Count(&v)
		s.countTook = time.Since(began)
	}
	totals := s.Catalog.Totals()
	v.Holdings = v.HoldingsOf(totals.Stored, totals.Seats)
	s.SetView(&v)
	return &v
}

// AdvanceClock moves on the clock by which hosts are judged, and updates the statuses of this
// keeper's hosts. Time in which the keeper was not fit counts against no host.
func (s *Service) AdvanceClock(real time.Duration, fit bool) judge.Time {
	t := &s.table
	t.mu.Lock()
	defer t.mu.Unlock()
	excuse := t.clock.Tick(real, fit)
	now, setBy := t.clock.Now(), s.ClockSetBy()
	if t.clock.Unfit() > s.Deadline.Grace()/2 && t.outageAt != now.Fair {
		t.outageAt = now.Fair
		for _, h := range t.hosts {
			h.status.SparesKnown = false
		}
		for _, w := range t.monitors {
			w.inventoryWanted = true
		}
	}
	for _, w := range t.monitors {
		w.setBy = setBy
		if excuse {
			w.history.Excuse(now)
		}
		if h := t.hosts[w.num]; h.monitor == w {
			w.carryDowntime(h, s.Deadline.DowntimeLimit())
			w.updateStatus(now, &h.status)
			w.noteSpell(h, now)
		}
	}
	return now
}

// Count works out afresh all that a view says of hosts, as of the last tick.
func (s *Service) Count(v *view.View) {
	last := s.View()
	now, blind := s.table.now()
	v.Counted = now.Real
	// Newcomers come of age without any record changing.
	changed := s.shareOut(v)
	forNewFiles := s.CodeForNewFiles()
	v.Codes, v.Guarded = s.Catalog.Codes(), v.HasOlderHolders(forNewFiles.K)
	if changed || !v.HasLimits(forNewFiles) || v.Guarded != last.Guarded || v.SetNumber != last.SetNumber || now.Real-v.Limited > s.Deadline.Grace() {
		v.SetLimits(forNewFiles)
		if v.Limited = now.Real; !v.SamePerMachine(last) {
			v.Shaped = now.Real
		}
	}
	for _, num := range v.Own {
		v.Hosts[num].Date(last.Host(num), now.Real)
	}
	if v.Session != 0 {
		through, _ := v.ProvedThrough()
		s.Catalog.SetProved(time.Now().Add(through - now.Real))
	}
	s.countUnfilled(v)
	v.ShareDisks()
	v.Room = v.MeasureRoom(forNewFiles)
	v.Room.Largest = s.Catalog.LargestShelf()
	v.Weigh()
	v.Reach = reachInSwarm(v)
	if v.Heard = v.HeardSince(forNewFiles.K); blind {
		v.Heard = time.Time{}
	}
	v.CountWitnesses(forNewFiles)
	v.TimeRival(s.Deadline, s.generation.Restoring())
	v.Capacity = v.Measure(forNewFiles)
	v.Phase = s.scan.Update(v, now.Fair, s.trust.ScanSettings())
	v.ScanAge, v.Asking = s.scan.Age(now.Fair), s.scan.Asking(v, now.Fair, s.Deadline)
	if v.Refilling, v.Trickling = false, false; v.Session != 0 {
		v.Refilling, v.Trickling = s.refill.Update(s.Catalog.Totals(), v.Codes, now.Real, s.Deadline)
	}
}

// shareOut assigns each host to a keeper, and adds it to v. It reports whether any host's record
// has changed since the last call. A keeper that is starting takes from the catalog the time
// through which hosts have been proved.
func (s *Service) shareOut(v *view.View) (changed bool) {
	t, proved, starting := &s.table, v.Counted, s.View().Session == 0
	if through, known := s.Catalog.Proved(); known {
		proved -= max(0, time.Since(through))
	}
	set := s.Self.Trust().Set()
	v.Clock = s.Catalog.Clock()
	v.Closed, v.Sides, v.Unsigned, v.SetNumber = set.Closed, set.SidesInForce(), set.SilentOnSides(), set.Number
	t.mu.Lock()
	defer t.mu.Unlock()
	roll := s.Catalog.Roll() // Under our lock, so that it has every host that the table has been told of.
	v.Recount(len(roll))
	sparesDue := t.clock.Now().Fair-t.outageAt < view.MaxScanGraces*s.Deadline.Grace() // or a host could keep the answer open for good
	reshare, wall := !slices.Equal(t.working, v.Working) || !slices.Equal(t.reserve, v.Reserve), time.Now()
	changed, t.changed, t.working, t.reserve, t.monitors = t.changed, false, v.Working, v.Reserve, nil
	for num := range t.last + 1 {
		h := t.hosts[num]
		if h == nil {
			continue
		} else if int(num) >= len(roll) || roll[num].ID != h.record.Peer.ID {
			delete(t.hosts, num) // the catalog has gone back to before it joined
			continue
		}
		if reshare || h.record.KeeperRested || h.keeper == (identity.ID{}) {
			h.keeper = v.KeeperOfHost(h.record)
		}
		shelves := roll[num].Shelves
		if shelves == 0 || h.retired() {
			h.status.Proved = v.Counted // It owes no proof.
		} else if starting || h.status.Proved == 0 {
			h.status.Proved = max(h.status.Proved, proved)
		}
		if saved := h.record.Spell; h.status.Standing == "" && h.status.Replies == 0 {
			if h.status.Spell = saved; saved.SinceMS != 0 {
				h.status.Spell.SinceMS = max(saved.SinceMS, h.record.SinceMS) // It may have been gone and come back since.
			}
		}
		// A retired host with no shelves is not pinged. If it comes back, it will join.
		// One that is too old cannot join, and only pings show that it still runs.
		if ours := h.keeper == v.Self && (!h.retired() || shelves > 0 || isTooOld(h.status.Version)); !ours {
			h.monitor = nil
		} else if h.monitor == nil {
			h.monitor = &Monitor{table: t, num: num, deadline: s.Deadline, history: judge.NewHost(num, s.Settings), setBy: s.ClockSetBy(), tooOldAt: s.SteadyTime()}
			h.monitor.history.Resume(h.status.Proved)
			h.monitor.history.ResumeStalls(v.Counted, v.Clock, h.record.Offences)
			h.monitor.history.ResumeAbsence(h.record.Absence, s.SteadyTime(), h.monitor.setBy, h.retired())
		}
		if h.monitor != nil {
			t.monitors = append(t.monitors, h.monitor)
		}
		if sparesDue && !h.status.SparesKnown && !h.retired() {
			v.Unseen++
		}
		state := s.stateOf(h, shelves, &set, wall, v.Clock)
		state.Spares = roll[num].Spares
		v.Add(state)
	}
	return changed
}

// stateOf returns a host as a view shows it. A host that has a penalty in force counts as slow,
// which makes it the last choice for new shelves.
func (s *Service) stateOf(h *host, shelves int, set *identity.Set, wall time.Time, now group.Instant) (state view.Host) {
	state.Record, state.Keeper, state.Status, state.StatusAt = h.record, h.keeper, h.status, h.statusAt
	state.Shelves, state.ReadersPeer = shelves, h.readersPeer()
	state.NeedsIPv4 = h.family == rpc.IPv6 && s.needsIPv4(h.record)
	state.NeedsPublicAddr = h.private && set.Scope != identity.Private && s.needsPublicAddr(h.record)
	state.Stale = h.status.Replies > 0 && wall.Sub(h.statusAt) > s.Deadline.GoneAfter()
	if state.Status.Standing == api.Good && h.record.Offences != (judge.Offences{}) && h.record.Offences.Penalty(s.Deadline, now) != judge.NoPenalty {
		state.Status.Standing = api.Slow
	}
	state.MostlyDown = h.record.Downtime > s.Deadline.DowntimeLimit()-s.Deadline.Grace()
	state.Host = placement.Host{
		Num: h.record.Num, Machine: h.record.Machine, Region: h.record.Region,
		Newcomer: now.Sub(h.record.FirstDay()) < s.Deadline.Day(),
	}
	if state.Side = set.SideOf(h.invitation); set.Closed && set.Honours(h.invitation) {
		state.Invitation = h.invitation
	} else {
		state.Guest = set.Closed
	}
	state.Revoked = state.Retired() && s.Self.Trust().Revoked(state.Record.Peer.ID)
	return state
}

// now returns the time of the last tick, and whether the keeper then missed so
// many hosts that it suspects itself.
func (t *hostTable) now() (_ judge.Time, blind bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.clock.Now(), t.blind
}

// countUnfilled finds the shelves that must not lower their hosts' weights, lest an
// operator change a draw by opening groups and leaving them empty.
func (s *Service) countUnfilled(v *view.View) {
	for _, id := range s.groups.Unindexed() {
		if rec, ok := s.Catalog.Group(id); ok && rec.Contents.Files == 0 {
			for _, seat := range rec.Seats {
				v.Host(seat.Host).Unfilled++
			}
		}
	}
}
