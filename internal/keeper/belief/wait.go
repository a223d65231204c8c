package belief

import (
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// WentBack reports whether the catalog has found that it is behind, and has not ended its wait since.
func (g Generation) WentBack() bool { return g.r.WentBack }

// WaitOver reports whether some keeper has recorded the end of the wait.
func (g Generation) WaitOver() bool { return g.r.Wait.Over }

// Complete reports whether the catalog waits for no host: its wait is over, or the network is new.
func (g Generation) Complete() bool { return g.WaitOver() || !g.WentBack() && !g.HasTally() }

// HasTally reports whether the wait knows whom it is for.
func (g Generation) HasTally() bool { return !g.r.Wait.Tally.IsZero() }

// Awaited lists the hosts that held seats before the catalog may have gone back.
type Awaited struct {
	Holders, Later group.Holders // by the wait's [group.Tally]
	Unheard        group.Holders // that an earlier wait has ended without
}

// Awaited returns whom the wait is for.
func (g Generation) Awaited() Awaited {
	return Awaited{g.r.Wait.Tally.Holders, g.r.Wait.Tally.Later, g.r.Word.Unheard}
}

// Forgotten returns [Record.Forgotten]. The caller must not change it.
func (g Generation) Forgotten() []identity.ID { return g.r.Forgotten }

// AfterWaitBegan reports whether a revision is later than the wait's first.
func (g Generation) AfterWaitBegan(revision int64) bool { return revision > g.r.Wait.Began }

// WaitOutlasts reports whether the wait is still going on, over so long after the first of the losses that have followed each other closely.
func (g Generation) WaitOutlasts(limit time.Duration, now time.Time) bool {
	return g.Number != 0 && !g.WaitOver() && now.Sub(time.UnixMilli(g.r.FirstLossMS)) > limit
}

// InThisRecovery reports whether a Unix time is no earlier than the first of those losses.
func (g Generation) InThisRecovery(ms int64) bool { return ms >= g.r.FirstLossMS }

// ScanTimeUsed returns how much of their shared time earlier scans have taken. joinedMS is when a keeper
// that had just started came to this one, in Unix time, or zero.
func (g Generation) ScanTimeUsed(joinedMS int64) time.Duration {
	beganMS := g.r.LossMS
	if beganMS != 0 {
		beganMS = max(beganMS, joinedMS)
	}
	return time.Duration(max(0, beganMS-max(g.r.FirstLossMS, g.r.BehindMS))) * time.Millisecond
}

// KeptItsDisk reports whether a host that had seats, or was a witness, before a wait still has anything from then. An honest host that
// has lost its disk must not count as heard, or files that are lost would be said never to have been stored.
// A liar gains nothing by it: a host counts only for the seats that the wait's tally gives it.
// oldest is the lowest generation among the labels of the host's shelves.
func (g Generation) KeptItsDisk(host identity.ID, hasTally bool, oldest uint64) bool {
	w := g.r.Wait
	named := w.Tally.Holders.Has(host) || w.Tally.Later.Has(host) || w.Tally.Witnesses.Has(host)
	return !named || hasTally || oldest <= w.Tally.Complete.Generation
}

// DrawTally returns the hosts that the catalog would have to hear, if it were lost now. During
// a wait those include all that it is waiting for, and if it has yet to learn who they
// are, the tally is zero. It may change seats.
func (g Generation) DrawTally(now group.Mark, clock group.Instant, seats map[identity.ID]int64, allSeats int64) group.Tally {
	tally := g.r.Wait.Tally
	switch {
	case g.Complete():
		tally = group.Tally{Complete: now, Clock: clock, MostSeats: max(tally.MostSeats, allSeats), Holders: group.DrawHolders(seats)}
	case tally.IsZero():
		return tally
	default:
		for _, h := range tally.Later {
			seats[h.Host] = max(seats[h.Host], h.Seats)
		}
		tally.Later = group.DrawHolders(seats)
	}
	tally.BehindMS = g.r.BehindMS
	if len(g.r.Witnesses) <= group.MaxWitnesses { // Release 0.1.0 chose more.
		tally.Witnesses = g.r.Witnesses
	}
	// The wait may go by a stolen key's tally. Signed again with a mark that is yet to come, it would
	// outrank every later one, and no removal would void it.
	if tally.Signed = now; tally.Complete.Compare(now) > 0 {
		tally.Complete = now
	}
	return tally
}

// Invitations returns how many invitations have had hosts, given how many the catalog has records of. After a loss
// only the wait's tally can tell, and the result is zero if that does not.
func (g Generation) Invitations(recorded int) int {
	if !g.WasLost() {
		return recorded
	} else if tallied := g.r.Wait.Tally.Invitations; tallied > 0 {
		return max(tallied, recorded)
	}
	return 0
}

// AgeBy returns how old a label's host was at the wait's tally, which may be of a lost catalog. It is zero if that cannot be told.
func (g Generation) AgeBy(label group.Label) time.Duration {
	// A later label may be by the clock of a later catalog, which began afresh.
	if tally := g.r.Wait.Tally; label.Joined != 0 && label.Mark.Generation <= tally.Complete.Generation {
		return max(0, tally.Clock.Sub(label.Joined))
	}
	return 0
}
