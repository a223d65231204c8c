package view

import (
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
)

// Phase is how much the catalog is known to have of what the hosts hold.
//
// A keeper cannot tell by itself that its disk went back in time. So whenever etcd starts
// from disks, not from a running quorum, a new generation begins, in the first phase.
type Phase uint8

const (
	// Scanning is the recovery scan: the hosts in reach are showing their shelves. Nothing is
	// dropped. Repairs wait through its first part: see [View.RepairsWait].
	Scanning Phase = iota
	// Waiting means that the scan is over or has timed out. But some hosts
	// that the wait's [group.Tally] names have not been heard, and may hold anything. This
	// can last for days.
	Waiting
	// Complete means that the keepers have stopped waiting for hosts. To say not_found they also
	// need a catalog that was never lost: see [belief.History].
	Complete
)

// Scan follows each generation of the catalog through its phases.
type Scan struct {
	generation     uint64
	session        uint64 // in which it began
	wentBack       bool
	joinedMS       int64         // when a keeper that had just started came to it, in Unix time; or zero
	began          time.Duration // in fair time
	rush           time.Duration // when hosts were last coming in faster than newcomers do
	heard          int           // hosts, at that time
	over, complete bool

	following      uint64        // the last generation that has only followed a new set
	followingSince time.Duration // in fair time
}

// MaxScanGraces is how long a scan waits for hosts that are there but slow.
// Each of a scan's four steps may take them nearly a grace.
const MaxScanGraces = 4

// limit returns how long a generation's scan may last. Those that follow each other closely share their
// time, from when the catalog last found that it was behind, or keepers that kept restarting would never end one.
// So do keepers that restart in turn, within one generation. Each still gives the hosts in reach a fifth of a grace.
func (s *Scan) limit(g belief.Generation, grace time.Duration) time.Duration {
	return max(MaxScanGraces*grace-g.ScanTimeUsed(s.joinedMS), grace/5)
}

// Update takes in a new view, and returns its phase.
func (s *Scan) Update(v *View, now time.Duration, network settings.Network) Phase {
	switch s.advance(v, now, network); {
	case s.complete:
		return Complete
	case s.over:
		return Waiting
	}
	return Scanning
}

// Age returns for how long hosts have been showing their shelves to this generation.
func (s *Scan) Age(now time.Duration) time.Duration { return now - s.began }

// Asking reports whether the keepers lack the admin's word, and some host in reach has yet to show its shelves to this generation.
// Such a host is not away. A generation that only follows a new set has no scan of its own, and gives its hosts as long as one would.
func (s *Scan) Asking(v *View, now time.Duration, d settings.Deadline) bool {
	g := v.Generation
	inTime := now-s.began <= s.limit(g, d.Grace())
	if g.Number != g.Origin() {
		if s.following != g.Number {
			s.following, s.followingSince = g.Number, now
		}
		inTime = now-s.followingSince <= MaxScanGraces*d.Grace()
	}
	if g.HasWord() || !inTime {
		return false
	}
	for h := range v.All() {
		if h.Status.Scanned != g.Number && (h.Record.Standing == api.Good || h.Record.Standing == api.Leaving) && !v.mayStayAway(h) {
			return true
		}
	}
	return false
}

func (s *Scan) advance(v *View, now time.Duration, network settings.Network) {
	g, k, grace := v.Generation, network.Code.K, network.Deadline.Grace()
	if first := g.Origin(); s.generation != first {
		began := now
		if s.wentBack && s.session == v.Session && now-s.began < 2*MaxScanGraces*grace {
			// Two catalogs that run at once keep finding that they are behind each other.
			// Half of the time is still free of scans. A catalog that truly goes back ends every session.
			began = s.began
		}
		var joinedMS int64
		if s.generation == 0 {
			joinedMS = v.Counted.Milliseconds()
		}
		*s = Scan{generation: first, session: v.Session, joinedMS: joinedMS, began: began, rush: now}
	}
	s.wentBack, s.over = g.WentBack(), s.over || now-s.began > s.limit(g, grace)
	s.complete = s.complete || s.over && g.WaitOver() // by another keeper's scan, or the admin's word
	if s.complete || v.Session == 0 {
		return
	}

	var heard, unheard, gone int
	for h := range v.All() {
		switch {
		case h.Status.Scanned == g.Number:
			heard++
		case h.Record.Standing == api.Good || h.Record.Standing == api.Leaving:
			unheard++
		case h.Record.Standing == api.Gone && g.AfterWaitBegan(h.Record.Revision) && !v.mayStayAway(h):
			gone++ // giving a host up tells us nothing of what it holds
		}
	}
	if heard > s.heard+s.heard/100 {
		s.rush, s.heard = now, heard
	}
	if heard < k {
		return
	}
	// Keys are free, so they count only towards a longer wait, or where the catalog knew
	// of them all. A file that is still promised is on k honest hosts: with fewer than k
	// hosts unheard, or k seats, one of them has shown it.
	awaited := g.Awaited()
	nearlyAll := g.HasTally() && v.heardOf(awaited.Holders).nearlyAll(k) && v.heardOf(awaited.Later).nearlyAll(k)
	if g.WentBack() {
		// This catalog may not know of all the hosts, so it gives them the grace to join
		// again. Until one brings a tally, it does not know whom to wait for.
		s.over = s.over || unheard == 0 && now-s.rush > grace
		s.complete = s.over && nearlyAll
	} else {
		s.over = s.over || unheard < k
		s.complete = unheard+gone < k || s.over && (g.WaitOver() || nearlyAll && len(awaited.Holders) > 0)
	}
	s.complete = s.complete && !v.awaitsWitnesses()
}

// Progress is how far a wait has come, in seats.
type Progress struct{ Heard, Awaited int64 }

// Unheard returns the seats whose hosts have yet to be heard.
func (p Progress) Unheard() int64 { return p.Awaited - p.Heard }

func (p Progress) nearlyAll(k int) bool { return p.Unheard() < int64(k) || 10*p.Unheard() <= p.Awaited }

// awaited returns the lists of the hosts that held seats before the catalog may have gone back.
func (v *View) awaited() []group.Holders {
	a := v.Generation.Awaited()
	return []group.Holders{a.Holders, a.Later, a.Unheard}
}

// Progress goes by whichever list of awaited hosts has most seats unheard.
func (v *View) Progress() (worst Progress) {
	for i, holders := range v.awaited() {
		if p := v.heardOf(holders); i == 0 || p.Unheard() > worst.Unheard() {
			worst = p
		}
	}
	return worst
}

func (v *View) heardOf(holders group.Holders) Progress {
	return v.shareOf(holders, func(h *Host) bool { return h.Status.Heard == v.Generation.Number || v.mayStayAway(h) })
}

// mayStayAway reports whether a host need not be heard after a restart. Anyone can be a guest, so those that have been given up
// must not hold the keepers back, and a revoked host cannot be heard. If the keepers' disks were old, the witnesses would show it.
func (v *View) mayStayAway(h *Host) bool {
	return (h.Revoked || h.Guest && h.Retired()) && v.Generation.WordSuspended()
}

// shareOf counts a list's seats, and as heard those of the hosts that are ok.
func (v *View) shareOf(list group.Holders, ok func(*Host) bool) Progress {
	seats, total := seatsOf(list)
	p := Progress{Awaited: total}
	for h := range v.All() {
		if ok(h) {
			p.Heard += seats[h.Record.Peer.ID]
		}
	}
	return p
}

func seatsOf(list group.Holders) (seats map[identity.ID]int64, total int64) {
	seats = make(map[identity.ID]int64, len(list))
	for _, h := range list {
		seats[h.Host], total = h.Seats, total+h.Seats
	}
	return seats, total
}

// CatchingUp reports whether the catalog has gone back in time, and hosts may yet
// come with what it has forgotten.
func (v *View) CatchingUp() bool { return v.Generation.WentBack() && v.Phase == Scanning }

// RepairsWait reports whether a seat that seems lost may only have been forgotten, since its holder has
// not had a grace to show its shelf, or the keepers are still working through the shelves.
// Neither new hosts nor restarts of the keepers make that longer.
func (v *View) RepairsWait(now time.Time, d settings.Deadline) bool {
	overdue := v.Generation.WaitOutlasts(d.Grace(), now)
	return v.Phase == Scanning && (v.ScanAge <= d.Grace() && !overdue || v.Refilling)
}
