package repair

import (
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// takeover makes a keeper wait briefly before it repairs groups that have just become its own. Their last keeper may
// have ordered rebuilds since this one last had news of the hosts, and it would order those shelves again elsewhere.
type takeover struct {
	session   uint64
	working   []identity.ID // the keepers that shared the groups before the change; none after a new session
	changedAt time.Time     // zero unless the keeper is waiting
}

// observe follows the keepers' sessions. Further changes do not make a wait longer.
func (t *takeover) observe(now time.Time, v *view.View, wait time.Duration) {
	if v.Session != t.session {
		*t = takeover{session: v.Session}
	}
	switch {
	case t.changedAt.IsZero() && !slices.Equal(v.Working, t.working):
		t.changedAt = now
	case now.Sub(t.changedAt) >= wait:
		t.working, t.changedAt = v.Working, time.Time{}
	}
}

// waitsFor reports whether one of a keeper's groups has only just become its own.
func (t *takeover) waitsFor(id group.ID, self identity.ID) bool {
	return !t.changedAt.IsZero() && identity.First(id[:], t.working) != self
}
