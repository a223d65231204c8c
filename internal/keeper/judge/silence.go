package judge

import "github.com/ferrowood/holdfast/internal/format/settings"

// Silence times a host's silence apart from its [Host], which ends when the host changes
// keepers. It counts only the time in which its own keeper was listening.
type Silence struct{ since Time }

// NewSilence starts the timer.
func NewSilence(now Time) *Silence { return &Silence{now} }

// PastGrace reports whether the silence has outlasted the grace. It starts the
// timer again if the keeper has been unfit for so long that the host could have
// come and gone unseen.
func (s *Silence) PastGrace(d settings.Deadline, now Time) bool {
	fair := now.Fair - s.since.Fair
	if unseen := now.Real - s.since.Real - fair; unseen > d.Unobserved() {
		s.since = now
		return false
	}
	return fair >= d.GoneAfter()
}
