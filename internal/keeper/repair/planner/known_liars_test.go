package planner

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

func TestAPartialFilesHoleMovesFromALiarWhoseBanWaits(t *testing.T) {
	w := newWorld(25, 1)
	w.hosts[1].Member, w.hosts[1].Reachable, w.hosts[1].BanWaits = true, true, true
	w.groups[group.ID{}].Partial = []int64{0}
	seats.AddHoles(w.groups[group.ID{}], 0, []int64{0}, 1)
	var broken error
	if took, _ := w.timeToHeal(25, lie{ending: Abandoned}); took > time.Duration(w.deadline) {
		broken = fmt.Errorf("the hole was open for %v", took)
	}
	knownbug.Shows(t, "B3976", broken)
}

func TestAStandInsGoodShelfDoesNotMoveToALiarWhoseBanWaits(t *testing.T) {
	w := newClosedWorld(1)
	w.invite(1, guest)
	w.hosts[25].BanWaits = true
	var broken error
	if moves, _ := w.Dispatch(w.now, w.swarm(), w.swarm().Replacements(w.groups[group.ID{}], nil)); len(moves) > 0 {
		broken = fmt.Errorf("the shelf moves to host %d", moves[0].To)
	}
	knownbug.Shows(t, "B3978", broken)
}

// The guest's first rebuild fails too. The liars fail at once, so they are always free.
func TestInvitedLiarsKeepNoRepairFromAnHonestGuest(t *testing.T) {
	const honest = 25
	w := newClosedWorld(guest, 1, 1, 1, 1, 1, 1, 1, 1)
	need, began, asked := w.need(0, seats.Lost), w.now, 0
	for ; asked < 2 && w.now.Sub(began) < time.Duration(w.deadline); w.wait(w.deadline.Beat()) {
		moves, _ := w.Dispatch(w.now, w.swarm(), []seats.Need{need})
		for _, mv := range moves {
			if mv.To == honest {
				asked++
			}
			w.End(w.now, mv, Abandoned)
		}
	}
	var broken error
	if asked < 2 {
		broken = fmt.Errorf("the guest was asked %d times within the deadline", asked)
	}
	knownbug.Shows(t, "B3977", broken)
}
