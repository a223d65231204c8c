package view

import (
	"time"

	"github.com/ferrowood/holdfast/internal/format/settings"
)

// Spell is a run of long silences with only brief returns between them. It dates losses, and judges
// nobody. So unlike downtime it grows while no prober answers, or the keeper's clock stands still.
type Spell struct {
	SinceMS int64 `cbor:"1,keyasint,omitempty"` // when the first silence began
	BackMS  int64 `cbor:"2,keyasint,omitempty"` // when the last one ended
	Again   bool  `cbor:"3,keyasint,omitempty"` // there have been two or more
}

// Heard takes in an answer, and the time of the one before it, if that is known.
func (s *Spell) Heard(d settings.Deadline, last, now time.Time) {
	switch long := !last.IsZero() && now.Sub(last) > d.Recheck(); {
	case long && s.SinceMS == 0:
		*s = Spell{SinceMS: last.UnixMilli(), BackMS: now.UnixMilli()}
	case long:
		s.BackMS, s.Again = now.UnixMilli(), true
	case now.Sub(time.UnixMilli(s.BackMS)).Abs() > d.Unobserved():
		*s = Spell{}
	}
}
