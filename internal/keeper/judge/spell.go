package judge

import (
	"cmp"
	"time"

	"github.com/ferrowood/holdfast/internal/format/settings"
)

// Spell is a run of long silences with only brief returns between them. It dates losses, and judges
// nobody. So unlike downtime it grows while no prober answers, or the keeper's clock stands still.
type Spell struct {
	SinceMS int64 `cbor:"1,keyasint,omitempty"` // when the first silence began
	BackMS  int64 `cbor:"2,keyasint,omitempty"` // when the last one ended; zero while it lasts
	Again   bool  `cbor:"3,keyasint,omitempty"` // there have been two or more
}

// Away takes in a long silence, which may not have ended yet.
func (s *Spell) Away(sinceMS int64) {
	*s = Spell{SinceMS: cmp.Or(s.SinceMS, sinceMS), Again: s.Again || s.BackMS != 0}
}

// Heard takes in an answer, and the time of the one before it, if that is known.
func (s *Spell) Heard(d settings.Deadline, last, now time.Time) {
	if !last.IsZero() && now.Sub(last) > d.Recheck() {
		s.Away(last.UnixMilli())
	}
	if s.SinceMS != 0 && (s.BackMS == 0 || last.IsZero()) {
		s.BackMS = now.UnixMilli()
	} else if now.Sub(time.UnixMilli(s.BackMS)).Abs() > d.Unobserved() {
		*s = Spell{}
	}
}

// Silent reports whether the host has yet to answer after the last of the silences.
func (s Spell) Silent() bool { return s.SinceMS != 0 && s.BackMS == 0 }

// Backdate returns the date for the loss of a host that this keeper has found silent since a time. Earlier keepers may
// have found it silent for longer, and status has said so, so a verdict must not make the loss younger.
func (s Spell) Backdate(sinceMS int64) int64 {
	if s.Silent() {
		return min(sinceMS, s.SinceMS)
	}
	return sinceMS
}

// Unsaved reports whether the spell is worth writing over a saved one. A single silence that was noticed only at its end
// is not: a keeper that has been paused finds one for each of its hosts.
func (s Spell) Unsaved(saved Spell) bool {
	return (s.SinceMS != saved.SinceMS || s.Again != saved.Again || s.Silent() != saved.Silent()) && (s.Silent() || s.Again || saved.SinceMS != 0)
}
