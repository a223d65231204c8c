package planner

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/seats/seatstest"
)

// Every host of a world has room for a small shelf. None has for a large one, unless a test gives it that.
const small, large = 3 << 20, 2 << 30

// lose returns a need for a seat in each of some new groups. Host 1 is gone, and any other holder has an empty disk.
func (w *world) lose(count int, holder group.HostNum, bytes int64) (needs []seats.Need) {
	for range count {
		rec := seatstest.Sealed(0)
		binary.BigEndian.PutUint32(rec.ID[:], uint32(len(w.groups)))
		w.groups[rec.ID] = rec
		needs = append(needs, seats.Need{
			Shelf: group.ShelfID{Group: rec.ID, Index: int(holder) - 1}, Holder: holder, Reason: seats.Lost, SinceMS: w.now.UnixMilli(), Bytes: bytes, Margin: 15,
		})
	}
	return needs
}

// roundsToHeal makes a round each second, and lets every move succeed before the next, until so many have. It gives up after most rounds.
func (w *world) roundsToHeal(queue []seats.Need, count, most int) (rounds int) {
	for ; count > 0 && rounds < most; rounds++ {
		w.wait(time.Second)
		var moves []*Move
		moves, queue = w.Dispatch(w.now, w.swarm(), queue)
		for _, mv := range moves {
			w.End(w.now, mv, Healed)
			count--
		}
	}
	return rounds
}

// B5010: each round spent its whole search on the head of the queue.
func TestSeatsThatFitNowhereHoldUpNoOthers(t *testing.T) {
	for name, c := range map[string]struct {
		hosts, stuck, others int
		holder               group.HostNum
	}{
		"an empty disk, where every host has a seat": {hosts: 24, stuck: 3000, others: 40, holder: 2},
		"among 1,000 idle hosts":                     {hosts: 1000, stuck: 100, others: 5000, holder: 1},
		"among 40,000 idle hosts":                    {hosts: 40_000, stuck: 5000, others: 5000, holder: 1},
	} {
		rounds := func(stuck, most int) int {
			w := newWorld(c.hosts, 0)
			return w.roundsToHeal(append(w.lose(stuck, 1, large), w.lose(c.others, c.holder, small)...), c.others, most)
		}
		alone := rounds(0, 1000)
		// A round can afford to find out that about 1,000 seats fit nowhere, and that is done once.
		if most := alone + c.stuck/1000 + 1; rounds(c.stuck, most+1) > most {
			t.Errorf("%s: %d shelves healed in %d rounds alone, and not in %d behind %d seats that fit nowhere", name, c.others, alone, most, c.stuck)
		}
	}
}

func TestSeatsThatWaitForAHostThatIsAlwaysBusyHoldUpNoOthers(t *testing.T) {
	const waiting, others = 5000, 30
	w := newWorld(25, 0)
	w.hosts[25].Spare = 0
	queue := w.lose(waiting, 1, small)
	for _, need := range w.lose(others, 2, small) {
		w.groups[need.Shelf.Group].Seats[0].Host = 25 // so only the holder can rebuild it, two shelves in a round
		queue = append(queue, need)
	}
	if most := others/2 + waiting/1000; w.roundsToHeal(queue, others, most+1) > most {
		t.Errorf("the others did not heal in %d rounds", most)
	}
}

func TestEverySeatThatFitNowhereIsSearchedAgain(t *testing.T) {
	const stuck = 5000
	w := newWorld(30, 0)
	queue := append(w.lose(stuck, 1, 2*large), w.lose(1, 1, large)...)
	if w.roundsToHeal(slices.Clone(queue), 1, 20) < 20 {
		t.Fatal("a shelf was given to a host with no room")
	}
	w.hosts[30].Free = large
	if most := stuck/1000 + 2; w.roundsToHeal(queue, 1, most+1) > most {
		t.Errorf("a host has room for the last seat, and did not get it in %d rounds", most)
	}
}

func TestAHostThatComesFreeGoesToTheMostUrgentSeatThatMissed(t *testing.T) {
	w := newWorld(25, 0)
	w.hosts[25].Spare = 0
	queue := append(w.lose(3000, 1, large), w.lose(3000, 1, small)...)
	first := queue[3000].Shelf
	w.roundsToHeal(slices.Clone(queue), 1, 20)
	w.hosts[25].Spare = 1
	w.wait(time.Second)
	if moves, _ := w.Dispatch(w.now, w.swarm(), queue); len(moves) != 1 || moves[0].Shelf != first {
		t.Errorf("got %d moves, want one for the first seat that fits: %+v", len(moves), moves)
	}
}

func TestSeatsThatFitNowhereLeaveAStalledRepairItsExtraMove(t *testing.T) {
	w := newWorld(26, 0)
	last := w.lose(1, 2, small)
	last[0].Reason, last[0].Extant = seats.Departing, true // It gets no second first move.
	if moves, _ := w.Dispatch(w.now, w.swarm(), slices.Clone(last)); len(moves) != 1 {
		t.Fatalf("got %d first moves", len(moves))
	}
	queue := append(w.lose(5000, 1, large), last...)
	w.roundsToHeal(slices.Clone(queue), 1, 20)
	w.wait(w.deadline.InPlaceLimit() + 2*w.deadline.Move())
	for range 20 {
		w.wait(time.Second)
		if moves, _ := w.Dispatch(w.now, w.swarm(), slices.Clone(queue)); len(moves) > 0 && moves[0].Extra {
			return
		}
	}
	t.Error("no second host was asked")
}
