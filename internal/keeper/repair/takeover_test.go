package repair

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// B813: a keeper took over a group with old news of the hosts, and ordered its finished shelf again.
func TestAKeeperWaitsForNewsOnlyOfTheGroupsThatItHasJustTakenOver(t *testing.T) {
	self, both := identity.ID{1}, []identity.ID{{1}, {2}}
	groupOf := map[identity.ID]group.ID{}
	for id := (group.ID{}); len(groupOf) < 2; id[0]++ {
		groupOf[identity.First(id[:], both)] = id
	}
	var taking takeover
	for _, step := range []struct {
		second             int64
		session            uint64
		working            []identity.ID
		ownWaits, newWaits bool
	}{
		{0, 1, both, true, true},
		{20, 1, both, false, false},
		{30, 1, both[:1], false, true},
		{49, 1, both[:1], false, true},
		{50, 1, both[:1], false, false},
		{60, 2, both[:1], true, true},
		{70, 2, both, true, true},
		{80, 2, both[:1], false, false},
	} {
		taking.observe(time.Unix(step.second, 0), &view.View{Self: self, Session: step.session, Working: step.working}, 20*time.Second)
		if own, other := taking.waitsFor(groupOf[self], self), taking.waitsFor(groupOf[both[1]], self); own != step.ownWaits || other != step.newWaits {
			t.Errorf("at %d s its own group waits: %v; the other keeper's: %v", step.second, own, other)
		}
	}
}
