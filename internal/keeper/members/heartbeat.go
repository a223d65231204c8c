package members

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"net/netip"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/load"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A Monitor follows one of this keeper's own hosts, and ends when the host goes to another
// keeper. The methods of a nil or ended Monitor do nothing, and report false.
type Monitor struct {
	table    *hostTable // whose lock guards the rest
	num      group.HostNum
	deadline settings.Deadline

	history   *judge.Host
	pings     openPings
	pinged    bool // the host has had its first ping
	boot      uint64
	checked   uint64 // the generation in which the host's mark was checked
	checkedAt time.Duration
	heardAt   time.Time     // when the host last answered a ping
	paddedAt  time.Duration // when the host last answered a padded ping
	tooOldAt  time.Duration // when the host last showed that it is too old, or else when this monitor began
	setBy     time.Duration // see [node.Node.ClockSetBy]; as of the last tick

	// What the host was last told, so that news goes only when something has changed.
	told       api.Standing
	warned     api.Conduct
	revoked    identity.Revoked
	set        identity.SignedSet
	tally      []byte // the signature of the tally that the host has, if any
	firstTally bool   // the host has none, and is sent one at once, as it may be given seats
	toldAt     time.Duration

	inventoryWanted bool
	seats           int           // the host's count, when it was last leaving or shedding shelves
	reachedBy       identity.ID   // a keeper that reached the host when this one could not
	reachedLateBy   identity.ID   // the same, by a patient probe
	audited         bool          // at some time under this keeper, the host owed no proof and had no complaint open
	returning       bool          // the host was gone, and is proving what it still has
	interrupted     bool          // it was returning, and has been silent since, but only for a short time
	servedAt        time.Duration // when the host last served a read of this keeper's, or was found to owe none
	mostlyDown      bool          // the history has the downtime that the status calls unrecorded

	foundWhileGone judge.ProbeResult // by other hosts, in the present silence. It judges nobody
}

var standingTask = &task.Kind{Name: "record a standing", Limit: 64}

// maxFirstPings is how many hosts get their first ping in one tick, or fewer if the challenge
// queue has less room. A keeper that takes over thousands would otherwise spend seconds on
// handshakes, and count that time against the hosts. It would also go on pinging and challenging
// them all in the same tick.
const maxFirstPings = 128

// MaxClaims bounds how many of the shelves that a host names in a reply are kept or acted on.
const MaxClaims = 64

// maxTrashed bounds what one host can add to the count of dropped shelves. A typical host has 600 shelves.
const maxTrashed = 2048

// A Heartbeat is the part of a host's reply to a ping that is not kept in its status.
type Heartbeat struct {
	Host      OwnHost
	Sent      time.Time
	Damaged   []group.ShelfID // by the host's own word
	Untrashed uint64          // the number of the last order to untrash that the host has obeyed
	Roster    api.PageDigest  // of its latest page
}

// dateMS returns one of the history's steady times as a date. Zero stays zero.
func (m *Monitor) dateMS(steady time.Duration) int64 {
	if steady == 0 {
		return 0
	}
	return (steady + m.setBy).Milliseconds()
}

// steady is the inverse of [Monitor.dateMS].
func (m *Monitor) steady(unixMS int64) time.Duration {
	if unixMS == 0 {
		return 0
	}
	return time.Duration(unixMS)*time.Millisecond - m.setBy
}

// updateStatus copies what the keeper has seen of a host into the status that it publishes.
func (m *Monitor) updateStatus(now judge.Time, p *view.Status) {
	p.Proved, p.Unrecorded.Gone = max(p.Proved, m.history.ProvedThrough()), m.history.Gone(now) || p.Unrecorded.DownSinceMS != 0
	p.Reached, p.Vanished = cmp.Or(m.foundWhileGone, m.history.ProbeResult()) == judge.Reached, m.foundWhileGone == judge.Missed
	p.OnlyByHosts, p.OnlySlow = p.Reached && m.reachedBy == identity.ID{}, m.history.OnlySlow(now)
	p.InDoubt = m.history.InDoubt() && m.history.Silent(now)
	p.LongInDoubt = p.InDoubt && m.history.DoubtAge() >= m.deadline.LongDoubt()
	switch silent := m.history.Silent(now); {
	case silent:
		// A silence that the last keeper saw begin keeps its date.
		if p.Standing != api.Silent {
			p.Standing, p.SilentMS = api.Silent, m.dateMS(m.history.SilentSince())
		}
		// Other keepers act on this. So an earlier confirmation lapses when a later probe
		// reaches the host, or when this keeper suspects its own network.
		p.Missed = p.Missed && !p.Reached && !p.InDoubt || m.history.ProbeResult() == judge.Missed
	case !m.history.Met():
	case m.history.Slow(now):
		p.Standing, p.Missed = api.Slow, false
	default:
		p.Standing, p.Missed = api.Good, false
	}
}

// noteSpell adds the present silence to the host's spell once it is long. That is sooner for a keeper
// that has never heard of the host, since it may be one that keeps restarting.
func (m *Monitor) noteSpell(h *host, now judge.Time) {
	if !m.history.Silent(now) || m.history.OnlySlow(now) {
		return
	}
	since, long := cmp.Or(m.heardAt, h.statusAt), m.deadline.Recheck()
	if since.IsZero() {
		since, long = time.UnixMilli(h.status.SilentMS), m.deadline.Move()/2
	}
	if time.Since(since) > long {
		h.status.Spell.Away(since.UnixMilli())
	}
}

// pingHosts pings those of this keeper's hosts that are due, and judges their silences.
func (s *Service) pingHosts(v *view.View) {
	t := &s.table
	t.mu.Lock()
	defer t.mu.Unlock()
	now := t.clock.Now()
	var reach, reachSoon judge.Reach
	var refusing, nearlySilent, silent, unreached, gone []catalog.Host
	suspect := t.blind || v.Reach.NearlyBlind()
	firstPings := min(maxFirstPings, max(load.MinPermits, s.load.Room()))
	for _, w := range t.monitors {
		h := t.hosts[w.num]
		if h.monitor != w {
			continue // Its number has gone to another host.
		}
		if !w.pinged {
			if firstPings--; firstPings < 0 {
				continue
			}
			w.pinged = true
		}
		retired := h.retired()
		if w.history.Ping(now) || w.firstTally && s.generation.TallyFor(v, h.record.Peer.ID, nil) != nil {
			w.firstTally = false
			s.startPing(v, h, now)
		}
		if !retired {
			result := w.history.ProbeResult()
			if result == judge.Reached && w.history.PingsLate(now) && s.load.RepairsFill(w.num) {
				result = judge.NotAsked // It answers this keeper too, if late, so it casts no doubt on the keeper's network.
			}
			reach.Count(v.Host(h.record.Num).Shelves, w.history.Silent(now), result)
			reachSoon.Count(v.Host(h.record.Num).Shelves, w.history.NearlySilent(now), judge.NotAsked)
		}
		if !retired || !w.history.Silent(now) {
			w.foundWhileGone = judge.NotAsked
		}
		if w.history.Silent(now) {
			w.returning, w.interrupted = false, (w.returning || w.interrupted) && !w.history.GoneAgain(now)
			if !retired && w.history.LongSilent(now) && !w.history.OnlySlow(now) && w.reachedBy == (identity.ID{}) {
				unreached = append(unreached, h.record)
			}
			switch {
			case retired:
				w.history.StillGone(now)
				gone = append(gone, h.record)
			case v.Host(w.num).Shelves > 0:
				silent = append(silent, h.record)
				if s.startPatientProbe(v, w, h.record); suspect && !w.history.InDoubt() && w.history.ProbeResult() == judge.Missed {
					s.startPatientProbeByHosts(w, h.record)
				}
			case w.history.LongSilent(now): // Until then nothing depends on a host with no seat, and a rush of joins silences thousands.
				silent = append(silent, h.record)
			}
		} else if !retired && v.Host(w.num).Shelves > 0 && w.history.RefusesNewKeeper() {
			refusing = append(refusing, h.record)
		} else if !retired && v.Host(w.num).Shelves > 0 && w.history.NearlySilent(now) {
			nearlySilent = append(nearlySilent, h.record)
		}
		if retired { // It must prove all its shelves to be good again.
			w.history.SetDoubt(0)
		} else {
			w.history.WeighDoubt(now, suspect, len(h.record.Complaints) > 0)
		}
		s.reviewStanding(h, now)
	}
	t.blind = reach.Blind() || v.Reach.Blind()
	if !reachSoon.Wide() { // or the trouble may be this keeper's own
		s.startPingProbes(earlyProbeTask, nearlySilent, false, now)
	}
	s.startPingProbes(refusalProbeTask, refusing, true, now) // It is too soon to tell whether the silence is wide.
	s.startPingProbes(pingProbeTask, silent, reach.Wide(), now)
	s.startRestingProbes(v, unreached)
	s.startGoneProbesByHosts(slices.Clone(gone))
	s.startGoneProbes(v, gone)
}

// startPing sends one ping, with news for the host if there is any, and takes in the reply.
func (s *Service) startPing(v *view.View, h *host, now judge.Time) {
	w, record, generation := h.monitor, h.record, v.Generation.Number
	var req api.PingRequest
	if now.Real-w.paddedAt > s.Deadline.PaddedPingInterval() {
		req = api.PaddedPing()
	}
	// Our news would overwrite the host's mark, so no news goes before the mark is checked. The
	// check is repeated each period, in case the host has heard from another catalog.
	req.AskMark = w.checked != generation || now.Real-w.checkedAt > s.Settings.ProofPeriod()
	standing, conduct := v.Host(record.Num).Standing(), s.ConductOf(record)
	set, revoked := s.Self.Trust().SignedSet(), s.Self.Trust().Revocations()
	req.SetNumber = s.Self.Trust().Set().Number
	req.Keep = new(v.Room.KeptOn(v.Host(record.Num))) // Stores that are placed between two pings all count on the same room.
	req.KeptOnDisk, req.KeepExtra = v.Room.KeptBeside(v.Host(record.Num)), v.Room.ExtraOn(v.Host(record.Num))
	// A keeper that may deny files must hear at once of a copy of it that has been started elsewhere. Others
	// can wait for the period, or two catalogs would each begin a generation at every beat.
	if !v.Generation.WordWanted() {
		req.Generation = generation
	}
	tally := s.generation.TallyFor(v, record.Peer.ID, w.tally)
	changed := tally != nil || standing != w.told || conduct != w.warned || !set.Equal(w.set) || !revoked.Equal(w.revoked)
	tell := !req.AskMark && (changed || now.Real-w.toldAt > s.Deadline.NewsInterval())
	if tell {
		w.told, w.warned, w.set, w.revoked, w.toldAt = standing, conduct, set, revoked, now.Real
	}
	call := api.Ping
	if req.AskMark {
		call = api.PingForMark
	}
	pinging, cancel := w.pings.add(s.Tasks.Context(), now.Real, s.Deadline.KeptPingInterval())
	s.Tasks.Go(func(ctx context.Context) {
		defer cancel()
		if tell {
			req.News = &api.News{
				Mark: identity.Sign(s.Self, s.Catalog.Mark()), Tally: tally, Keepers: s.welcome().Keepers,
				Set: set, Standing: standing, Conduct: conduct, Revoked: revoked, Voucher: record.Voucher,
			}
		}
		sent := time.Now()
		var reached netip.AddrPort
		calling := rpc.WithReached(rpc.WithFamily(s.ForHeartbeat(pinging, record), s.pingFamily(record)), &reached)
		reply, err := node.Ask(calling, s.Node, s.Deadline.SlowCallTimeout(), call, record.Peer, req)
		if err != nil {
			if pinging.Err() == nil { // or this keeper gave the ping up
				w.locked(func(h *host, _ judge.Time) {
					w.history.PingFailed(now)
					h.status.Version = w.versionAfter(now.Real, err, h.status.Version)
				})
			}
			return
		} else if req.AskMark {
			s.followName(record, reached)
		}
		if len(reply.Set) > 0 { // First, or the answer would count for a catalog that the set has replaced.
			s.trust.HearSet(reply.Set)
		}
		if reply.Mark != nil && !req.AskMark { // Likewise. If the check fails, the next ping brings the mark again.
			_ = s.generation.CheckMark(ctx, record, reply)
		}
		latest := false
		w.locked(func(h *host, heard judge.Time) {
			if latest = s.heard(h, heard, now, sent, reply); req.Padding != nil {
				w.paddedAt = heard.Real
			}
			if tell && tally != nil {
				w.tally = tally.Sig
			}
		})
		if h, ok := w.Snapshot(); ok && latest {
			damaged := reply.Damaged[:min(len(reply.Damaged), MaxClaims)]
			s.above.OnHeartbeat(Heartbeat{Host: h, Sent: sent, Damaged: damaged, Untrashed: reply.Untrashed, Roster: reply.Roster})
		}
		if req.AskMark && s.generation.CheckMark(ctx, record, reply) == nil {
			w.locked(func(*host, judge.Time) {
				w.checked, w.checkedAt = generation, now.Real
				if w.tally, w.firstTally = nil, reply.Tally == nil; !w.firstTally {
					w.tally = slices.Clone(reply.Tally.Sig[:min(len(reply.Tally.Sig), ed25519.SignatureSize)])
				}
			})
		}
	})
}

// heard takes in the reply to a ping. It reports false if the reply to a later ping has come
// first.
func (s *Service) heard(h *host, now, asked judge.Time, sent time.Time, reply api.PingReply) bool {
	w, p := h.monitor, &h.status
	if !w.history.Met() || w.history.Silent(now) {
		s.News.Raise()
	}
	w.history.Heard(now, asked)
	last := cmp.Or(w.heardAt, h.statusAt) // or as its last keeper said
	w.heardAt = time.Now()
	p.Spell.Heard(s.Deadline, last, w.heardAt)
	if sent.Before(h.statusAt) {
		return false
	}
	if w.boot != 0 && w.boot != reply.Boot {
		w.history.Hurry() // The host has restarted, perhaps with another disk.
		w.checked, w.inventoryWanted = 0, true
	}
	p.NoTally = reply.NoTally
	w.boot, h.statusAt, p.Replies = reply.Boot, sent, p.Replies+1
	p.Free, p.Up, p.Down, p.Crowded = max(0, reply.Free), plausible(reply.Up), plausible(reply.Down), reply.Crowded
	p.Unwritable, p.DiskID, p.FreeOnDisk = reply.Unwritable, reply.DiskID, max(0, reply.FreeOnDisk)
	p.Disk, p.Shed, p.ReadersWait = max(0, reply.Disk), reply.Shed, reply.ReadersWait
	p.Spare, p.Building = reply.Spare, slices.Clone(reply.Building[:min(len(reply.Building), MaxClaims)])
	p.Version = reply.Version.Sanitized()
	p.Trashed = min(max(0, reply.Trashed), maxTrashed)
	p.TrashWithheld, p.TrashUnanswered = reply.TrashWithheld, reply.TrashUnanswered

	num, leaving := h.record.Num, reply.Leaving || s.outOfReach(h.record)
	if p.Shed != 0 {
		p.Free = 0 // Or a host could shed shelves and take new ones without end.
	}
	if p.Shed != 0 || leaving {
		// Other keepers move the host's shelves. An inventory finds those that have moved, so
		// that the host can hand them over.
		if seats := s.Catalog.ShelfCount(num); seats != w.seats {
			w.seats, w.inventoryWanted = seats, true
		}
	}
	switch stays := !reply.Leaving; {
	case leaving && (h.record.Standing == api.Good || h.record.Standing == api.Leaving && h.record.Stays != stays):
		s.setLeaving(h.record, stays)
	case !leaving && h.record.Standing == api.Leaving:
		s.setStanding(h.record, api.Good, time.Now().UnixMilli())
	}
	return true
}

// plausible keeps a claimed rate between unknown and 10 Gbit/s.
func plausible(rate int64) int64 { return min(max(0, rate), 10e9/8) }
