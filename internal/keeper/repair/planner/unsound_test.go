package planner

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

func TestAPartialFilesHoleMovesFromALiarWhoseBanWaits(t *testing.T) {
	w := newWorld(25, 1)
	w.hosts[1].Member, w.hosts[1].Reachable, w.hosts[1].BanWaits = true, true, true
	w.groups[group.ID{}].Partial = []int64{0}
	seats.AddHoles(w.groups[group.ID{}], 0, []int64{0}, 1)
	if took, _ := w.timeToHeal(25, lie{ending: Abandoned}); took > time.Duration(w.deadline) {
		t.Errorf("the hole was open for %v", took)
	}
}

func TestAStandInsGoodShelfDoesNotMoveToALiarWhoseBanWaits(t *testing.T) {
	w := newClosedWorld(1)
	w.invite(1, guest)
	w.hosts[25].BanWaits = true
	if moves, _ := w.Dispatch(w.now, w.swarm(), w.swarm().Replacements(w.groups[group.ID{}], nil)); len(moves) > 0 {
		t.Errorf("the shelf moves to host %d", moves[0].To)
	}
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
	if asked < 2 {
		t.Errorf("the guest was asked %d times within the deadline", asked)
	}
}

// Each group is down to k slots. Every free host is slow, and only the last is not also mostly down.
func TestASteadyHostIsPreferredToOneThatIsMostlyDown(t *testing.T) {
	const steady = 32
	for seed := range uint64(20) {
		w := newWorld(steady, 1)
		w.Planner = New(w.deadline, rand.New(rand.NewPCG(seed, 0)))
		for num := 25; num <= steady; num++ {
			w.hosts[num].Slow, w.hosts[num].MostlyDown = true, num != steady
		}
		need := seats.Need{Holder: 1, Reason: seats.Lost, SinceMS: w.now.UnixMilli(), Margin: 0}
		moves, _ := w.Dispatch(w.now, w.swarm(), []seats.Need{need})
		if len(moves) == 0 {
			t.Fatal("nobody is asked to rebuild the shelf")
		} else if moves[0].To != steady {
			t.Errorf("the shelf goes to host %d, which is mostly down", moves[0].To)
		}
	}
}

// Bans wait because the fault may be the keepers' own, so such a host is still better than none.
func TestALostShelfGoesToALiarWhoseBanWaitsOnlyIfNoOtherHostCanTakeIt(t *testing.T) {
	w := newWorld(40, 1)
	for num := 26; num <= 40; num++ {
		w.hosts[num].BanWaits = true
	}
	w.End(w.now, w.wantOneMoveTo(t, 25), Abandoned)
	w.hosts[25].Member = false
	if moves := w.dispatch(); len(moves) != 1 {
		t.Errorf("%d hosts are asked", len(moves))
	}
}

// B5012
func TestAStarversShelfGoesBeforeNewerLossesOnceItCanWaitNoLonger(t *testing.T) {
	w := newWorld(25, 2)
	starved := seats.Need{Holder: 1, Reason: seats.Lost, SinceMS: w.now.UnixMilli(), Margin: 15, Extant: true}
	for _, first := range []bool{false, true} {
		w.wait(w.deadline.ExtantWait() * 2 / 3)
		lost := seats.Need{Shelf: group.ShelfID{Group: group.ID{1}}, Holder: 1, Reason: seats.Lost, SinceMS: w.now.UnixMilli(), Margin: 15}
		if queue := w.Queue(w.now, []seats.Need{lost, starved}, false); queue[0].Extant != first {
			t.Errorf("after %v the queue is %+v", w.now.Sub(time.UnixMilli(starved.SinceMS)), queue)
		}
	}
}
