package belief

// State sums up the catalog's [History] and the admin's [Word]. The package's comment has the transitions.
type State uint8

const (
	// New is a catalog that began empty, and that has neither been founded nor found a sign of an earlier one.
	New State = iota
	// CatchingUp is any other, while it waits for hosts or for the admin's word. Nothing is purged.
	CatchingUp
	// Sound has a record of every file that was ever acknowledged. Only then do keepers say not_found.
	Sound
	// Lost may have forgotten some, and waits for nothing more.
	Lost
)

// State is what the record alone says. A keeper must also hear from the witnesses before it acts on it.
func (g Generation) State() State {
	switch {
	case g.r.History < NeverLost:
		return New
	case !g.HasWord():
		return CatchingUp
	case g.WasLost():
		return Lost
	}
	return Sound
}

// SameVerdict reports whether two copies are of one generation, and agree on its history and the admin's word.
func (g Generation) SameVerdict(other Generation) bool {
	return g.Number == other.Number && g.r.History == other.r.History && g.r.Word.State == other.r.Word.State
}

// Unfounded reports whether the catalog is [New], and only the admin knows if there was an earlier one.
func (g Generation) Unfounded() bool { return g.r.History == Unfounded }

// Unrecorded reports whether the catalog is [New], and release 0f04413 began it.
func (g Generation) Unrecorded() bool { return g.r.History == Unrecorded }

// NeverLost reports whether the catalog is [Sound], or will be unless a host shows a loss.
func (g Generation) NeverLost() bool { return g.r.History == NeverLost }

// WasLost reports whether the catalog may have forgotten an acknowledged file: it is [Lost], or will be.
func (g Generation) WasLost() bool { return g.r.History.lost() }

// HowLost says, for people to read, how the catalog was lost. It is empty if it was not.
func (g Generation) HowLost() string { return g.r.History.describe() }

// LastLoss returns the loss under which names' heads are now written.
func (g Generation) LastLoss() Loss { return g.r.LastLoss }

// UnbrokenSinceLoss reports whether the catalog can have lost no write since it last counted a loss.
func (g Generation) UnbrokenSinceLoss() bool { return g.UnbrokenSince(g.r.LastLoss.At) }

// MayLackHeads reports whether hosts may have committed versions that the catalog lacks: it was lost, or has started from disks.
func (g Generation) MayLackHeads() bool { return g.WasLost() || g.r.Resumed != 0 }

// BehindMS returns when the catalog last found that it had gone back, in Unix time, or zero.
func (g Generation) BehindMS() int64 { return g.r.BehindMS }

// IsLossOf is how release 779d6422 told losses apart: by the history, and the date of the last.
func (g Generation) IsLossOf(history History, behindMS int64) bool {
	return g.r.History == history && g.r.BehindMS == behindMS
}

// HasWord reports whether the admin's word is [Given].
func (g Generation) HasWord() bool { return g.r.Word.State == Given }

// WordSuspended reports whether it is [Suspended].
func (g Generation) WordSuspended() bool { return g.r.Word.State == Suspended }

// SuspendedByRemoval reports whether only a keeper's removal has suspended it. Etcd has then not started from disks since the word last held,
// as that begins a wait.
func (g Generation) SuspendedByRemoval() bool {
	return g.WordSuspended() && g.WaitOver() && g.AfterWaitBegan(g.r.Word.Lapsed)
}

// WordWanted reports whether it is [Wanted].
func (g Generation) WordWanted() bool { return g.r.Word.State == Wanted }

// AfterWordLapsed reports whether a revision is later than the last at which the admin's word held.
func (g Generation) AfterWordLapsed(revision int64) bool { return revision > g.r.Word.Lapsed }
