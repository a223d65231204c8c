package intake

import (
	"time"

	"github.com/ferrowood/holdfast/internal/format/identity"
)

// maxWaste is how many groups' worth of places an operator may take at one keeper
// without committing them, at once and again each day. No quota counts those, but
// they use up groups, whose records last for ever.
const maxWaste = 256

// waste counts the places that each operator has taken and not committed. The ticket table's
// lock guards it.
type waste struct {
	day     time.Duration
	clearAt map[identity.ID]time.Time // when time alone will have brought the count to zero
}

// exceeded reports whether an operator must wait before it takes more.
func (w *waste) exceeded(operator identity.ID, now time.Time) bool {
	return w.clearAt[operator].Sub(now) >= w.day
}

// take counts places as wasted, until they are committed.
func (w *waste) take(operator identity.ID, groups float64, now time.Time) {
	w.add(operator, groups, now)
}

// commit takes twice as much off the count, so that an operator of whose stores
// half succeed never has to wait.
func (w *waste) commit(operator identity.ID, groups float64, now time.Time) {
	w.add(operator, -2*groups, now)
}

func (w *waste) add(operator identity.ID, groups float64, now time.Time) {
	left := max(0, w.clearAt[operator].Sub(now)) + time.Duration(groups/maxWaste*float64(w.day))
	if w.clearAt[operator] = now.Add(left); left <= 0 {
		delete(w.clearAt, operator)
	}
}
