package planner

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/seats/seatstest"
)

// world has groups on hosts 1 to 24, of which host 1 is gone, and some more hosts.
type world struct {
	*Planner
	now      time.Time
	hosts    []Host
	number   int // of the planner, among so many
	among    int
	groups   map[group.ID]*group.Record
	spares   []group.HostNum // have an old shelf for every seat
	standbys []group.HostNum // for every seat
	storm    bool
	looks    int // at a record, by the planner
}

func newWorld(hosts, groups int) *world {
	w := &world{
		Planner: New(settings.DefaultDeadline, rand.New(rand.NewPCG(1, 2))),
		now:     time.Unix(1e9, 0), hosts: make([]Host, hosts+1), groups: map[group.ID]*group.Record{},
	}
	for i := 1; i <= hosts; i++ {
		w.hosts[i] = Host{
			Host:   placement.Host{Num: group.HostNum(i), Machine: fmt.Sprint(i), Region: fmt.Sprint(i), Weight: 1},
			Member: i > 1, Reachable: i > 1, Free: 1 << 30, Spare: 2, AsOf: w.now,
		}
	}
	for i := range groups {
		w.groups[group.ID{byte(i)}] = seatstest.Sealed(byte(i))
	}
	return w
}

func (w *world) swarm() Swarm {
	s := Swarm{Planner: w.number, Planners: w.among, Hosts: w.hosts, Limits: placement.Ideal(seatstest.Code), Link: 100e6 / 8}
	s.Group = func(id group.ID) (*group.Record, bool) {
		w.looks++
		return w.groups[id], w.groups[id] != nil
	}
	s.Spares = func(group.ShelfID) []group.HostNum { return w.spares }
	s.Standbys = func(group.ShelfID) []group.HostNum { return w.standbys }
	s.SaveTried = func(need seats.Need, hosts []group.HostNum) { seats.AddTried(w.groups[need.Shelf.Group], need, hosts) }
	var answering []placement.Host
	for _, h := range w.hosts {
		if h.answering() {
			answering = append(answering, h.Host)
		}
	}
	s.Pool = placement.NewPool(answering)
	return s
}

func (w *world) dispatch() []*Move {
	var needs []seats.Need
	for _, rec := range w.groups {
		needs = append(needs, seats.Needs(rec, func(num group.HostNum) seats.Holder {
			if !w.hosts[num].Member {
				return seats.Holder{Presence: seats.Gone}
			}
			return seats.Holder{}
		})...)
	}
	moves, _ := w.Dispatch(w.now, w.swarm(), w.Queue(w.now, needs, w.storm))
	return moves
}

// wait lets time pass, after which every host says again what it has to spare.
func (w *world) wait(d time.Duration) {
	w.now = w.now.Add(d)
	for i := range w.hosts {
		w.hosts[i].AsOf, w.hosts[i].StatusCount = w.now, w.hosts[i].StatusCount+1
	}
}

func (w *world) wantOneMoveTo(t *testing.T, to group.HostNum) *Move {
	t.Helper()
	moves := w.dispatch()
	if len(moves) != 1 || moves[0].To != to {
		t.Fatalf("got %d moves (%+v), want one to host %d", len(moves), moves, to)
	}
	return moves[0]
}

func TestAHostIsNeverHandedMoreThanItAskedFor(t *testing.T) {
	w := newWorld(27, 20)
	w.hosts[27].Spare = 1000
	moves := w.dispatch()
	given := map[group.HostNum]int{}
	for _, mv := range moves {
		given[mv.To]++
	}
	if len(given) != 3 || given[25] != 2 || given[26] != 2 || given[27] != untestedMoves || len(w.dispatch()) != 0 {
		t.Fatalf("moves by host: %v", given)
	}
	w.Release(w.now, moves[0], 1)
	w.wantOneMoveTo(t, moves[0].To)
}

func TestHostsThatLeaveAFullRegionAreReplacedWithinIt(t *testing.T) {
	w := newWorld(26, 1)
	w.hosts[1].Reachable, w.hosts[2].Member = true, false
	for _, num := range []int{1, 2, 3, 4, 25, 26} {
		w.hosts[num].Region = "full"
	}
	moves := w.dispatch()
	if len(moves) != 2 || !reflect.DeepEqual(moves[0].Limits, placement.Ideal(seatstest.Code)) || !reflect.DeepEqual(moves[1].Limits, placement.Ideal(seatstest.Code)) {
		t.Errorf("got %d moves: %+v", len(moves), moves)
	}
}

func TestLoadNeverLoosensPlacementButShapeDoes(t *testing.T) {
	w := newWorld(26, 1)
	w.hosts[25].Spare, w.hosts[26].Machine = 0, w.hosts[2].Machine
	if moves := w.dispatch(); len(moves) != 0 {
		t.Fatalf("settled for %+v", moves[0])
	}
	w.hosts[25].Member = false
	w.wantOneMoveTo(t, 26)
}

func TestAStormRebuildsNothingInTheRegionThatIsFailing(t *testing.T) {
	w := newWorld(26, 1)
	w.storm, w.hosts[25].Region, w.hosts[26].Spare = true, w.hosts[1].Region, 0
	if moves := w.dispatch(); len(moves) != 0 {
		t.Fatalf("settled for %+v", moves[0])
	}
	w.hosts[26].Member = false
	w.wantOneMoveTo(t, 25)
}

func TestExtantShelvesWaitWhileLostOnesFillTheSwarm(t *testing.T) {
	w := newWorld(40, 20)
	w.storm = true
	lost := w.dispatch()
	leaving := seatstest.Sealed(99)
	w.groups[leaving.ID] = leaving
	extant := func() int {
		w.wait(time.Minute)
		need := seats.Need{Shelf: group.ShelfID{Group: leaving.ID, Index: 1}, Holder: 2, Reason: seats.Departing, Extant: true}
		moves, _ := w.Dispatch(w.now, w.swarm(), []seats.Need{need})
		return len(moves)
	}
	if len(lost) != 20 || extant() != 0 {
		t.Fatalf("it did not wait for %d lost shelves on 39 hosts", len(lost))
	}
	for _, mv := range lost[5:] {
		w.End(w.now, mv, Healed)
	}
	if extant() != 0 {
		t.Fatal("it did not wait for the storm's last 5")
	}
	if w.End(w.now, lost[0], Healed); extant() != 1 {
		t.Error("it still waits, for 4")
	}
}

func TestAnExtantShelfThatCannotWaitYieldsOnlyToLostOnesThatHaveAllBegun(t *testing.T) {
	for _, allBegun := range []bool{true, false} {
		w := newWorld(40, 20)
		w.storm = true
		lost := w.dispatch()
		rec := seatstest.Sealed(99)
		w.groups[rec.ID] = rec
		var queue []seats.Need
		if !allBegun {
			w.End(w.now, lost[0], LeftHoles)
			queue = append(queue, lost[0].Need)
		}
		since := w.now.Add(-w.deadline.ExtantWait()).UnixMilli()
		queue = append(queue, seats.Need{Shelf: group.ShelfID{Group: rec.ID, Index: 1}, Holder: 2, Reason: seats.Lost, SinceMS: since, Extant: true})
		if moves, _ := w.Dispatch(w.now, w.swarm(), queue); len(moves) != 1 || moves[0].Yields != allBegun || lost[1].Yields {
			t.Errorf("all lost shelves have begun: %v; moves: %+v", allBegun, moves)
		}
	}
}

func TestExtantShelvesLeaveAHostForAStormsLastLostShelf(t *testing.T) {
	w := newWorld(200, 1)
	for num := 2; num <= 24; num++ { // They sit in every group, so no shelf could go to them.
		w.hosts[num].Spare = 0
	}
	w.storm = true
	lost := w.dispatch()[0]
	var extant []seats.Need
	since := w.now.Add(-w.deadline.ExtantWait()).UnixMilli()
	for i := range 400 {
		rec := seatstest.Sealed(byte(1 + i/2))
		w.groups[rec.ID] = rec
		extant = append(extant, seats.Need{Shelf: group.ShelfID{Group: rec.ID, Index: 1 + i%2}, Holder: group.HostNum(2 + i%2), Reason: seats.Lost, SinceMS: since, Extant: true})
	}
	moves, rest := w.Dispatch(w.now, w.swarm(), extant)
	if len(moves) < 300 {
		t.Errorf("only %d extant shelves began, on hosts that had room for 351", len(moves))
	}
	w.End(w.now, lost, Abandoned)
	if moves, _ = w.Dispatch(w.now, w.swarm(), append([]seats.Need{lost.Need}, rest...)); len(moves) == 0 || moves[0].Shelf != lost.Shelf {
		t.Error("the lost shelf found no other host")
	}
}

func TestAStormPaysForKBlocksOnlyUntilThereAreDHelpers(t *testing.T) {
	w := newWorld(100, 1)
	rec := w.groups[group.ID{}]
	rec.Code, _ = erasure.NewCode(erasure.Regenerating, 8, 24)
	w.storm, w.hosts[24].Slow = true, true
	for num := 1; num <= 10; num++ {
		w.hosts[num].Member, w.hosts[num].Reachable = false, false
	}
	first := w.dispatch()
	if len(first) != 2 || len(w.dispatch()) != 0 {
		t.Fatalf("%d moves with 13 helpers, want 2 and no more", len(first))
	}
	for _, mv := range first {
		rec.Seats[mv.Shelf.Index].Host = mv.To
		w.End(w.now, mv, Healed)
	}
	if rest := w.dispatch(); len(rest) != 8 {
		t.Errorf("%d moves with 15 helpers, want all 8", len(rest))
	}
}

// B644: a shelf that waited for the grace counted as a helper to come, so the group's other seats waited too.
func TestAGroupAtKSlotsWaitsForNoHelpers(t *testing.T) {
	w := newWorld(100, 1)
	w.groups[group.ID{}].Code, _ = erasure.NewCode(erasure.Regenerating, 8, 24)
	w.storm = true
	for num := 1; num <= 16; num++ {
		w.hosts[num].Member, w.hosts[num].Reachable = false, false
	}
	built := 0
	for moves := w.dispatch(); len(moves) > 0; moves = w.dispatch() {
		for _, mv := range moves {
			w.Release(w.now, mv, 0) // It waits for its seat.
			built++
		}
	}
	if built != 16 {
		t.Errorf("%d shelves of 16 were rebuilt", built)
	}
}

func TestAGroupsLastKSourcesServeTwoRebuildsAtATime(t *testing.T) {
	w := newWorld(100, 1)
	rec := w.groups[group.ID{}]
	for num := 1; num <= 16; num++ {
		w.hosts[num].Member, w.hosts[num].Reachable = false, false
	}
	first := w.dispatch()
	if len(first) != 2 || len(w.dispatch()) != 0 {
		t.Fatalf("%d moves with k sources, want 2 and no more", len(first))
	}
	w.Release(w.now, first[0], 0) // It has read all that it needs, and waits for its seat.
	if next := w.dispatch(); len(next) != 1 {
		t.Fatalf("%d moves in the place of one", len(next))
	}
	rec.Seats[first[0].Shelf.Index].Host = first[0].To
	w.End(w.now, first[0], Healed)
	if rest := w.dispatch(); len(rest) != 13 {
		t.Errorf("%d moves with a source to spare, want all 13", len(rest))
	}
}

// inPlace is the latest loss of [atKSlots]. It needs neither of the two free hosts, which fail every move.
const inPlace = 15

func atKSlots() *world {
	w := newWorld(26, 1)
	for num := 1; num <= 15; num++ {
		w.hosts[num].Member, w.hosts[num].Reachable = false, false
	}
	seats.Lose(w.groups[group.ID{}], inPlace, w.now.UnixMilli())
	return w
}

func TestTwoSeatsThatKeepFailingDoNotKeepTheLastSourcesFromTheOthers(t *testing.T) {
	w := atKSlots()
	for range 4 {
		for _, mv := range w.dispatch() {
			if mv.Shelf.Index == inPlace {
				return
			}
			w.End(w.now, mv, Abandoned)
		}
		w.wait(w.deadline.Grace())
	}
	t.Error("a shelf that its holder could rebuild was never ordered")
}

// B1162: each keeper offered the same two seats to the same hosts.
func TestAKeeperThatKeepsRestartingRemembersWhoHasFailedASeat(t *testing.T) {
	w := atKSlots()
	for minute := range 15 {
		if minute%3 == 0 {
			w.Planner = New(w.deadline, w.rng)
		}
		if slices.ContainsFunc(w.dispatch(), func(mv *Move) bool { return mv.Shelf.Index == inPlace }) {
			return
		}
		w.wait(time.Minute)
	}
	t.Error("a shelf that its holder could rebuild was not ordered in half a deadline")
}

// B1706: each rebuild may wait half a grace for the destroyed file, and they went two at a time.
func TestShelvesThatAllLackOneFileAreRebuiltTogether(t *testing.T) {
	w := newWorld(60, 1)
	for index := range seatstest.Code.N {
		seats.Lose(w.groups[group.ID{}], index, w.now.UnixMilli())
	}
	if moves := w.dispatch(); len(moves) != seatstest.Code.N {
		t.Errorf("%d moves have begun", len(moves))
	}
}

func TestANewKeeperPicksUpARebuildWhereItIs(t *testing.T) {
	w := newWorld(100, 1)
	w.hosts[77].Spare, w.hosts[77].Orders = 0, []Order{{}}
	w.wantOneMoveTo(t, 77)
}

func TestAnOldOrderSteersNothing(t *testing.T) {
	w := newWorld(26, 1)
	w.hosts[25].Spare, w.hosts[25].Orders = 0, []Order{{Version: 3}, {Shelf: group.ShelfID{Index: -1}}}
	seats.Fence(w.groups[group.ID{}], 0, 3)
	w.wantOneMoveTo(t, 26)
}

func TestHostsWithOrdersCannotTakeTurnsAtAShelf(t *testing.T) {
	w := newWorld(27, 1)
	for _, num := range []int{25, 26} {
		w.hosts[num].Spare, w.hosts[num].Orders = 0, []Order{{}}
	}
	w.End(w.now, w.wantOneMoveTo(t, 26), Abandoned)
	w.hosts[26].Orders = nil
	w.wantOneMoveTo(t, 27)
}

func TestAHostsFailureDoesNotDelayTheShelf(t *testing.T) {
	for _, how := range []Ending{Abandoned, FalseHoles} {
		w, failed := newWorld(100, 1), map[group.HostNum]bool{}
		for try := range 20 {
			if try >= immediateRetries {
				w.wait(settings.DefaultDeadline.Beat())
			}
			moves := w.dispatch()
			if len(moves) != 1 || failed[moves[0].To] {
				t.Fatalf("after %d hosts have failed, the moves are %+v", try, moves)
			}
			failed[moves[0].To] = true
			w.End(w.now, moves[0], how)
		}
	}
}

func TestAHostThatKeepsFailingIsALastResortForLongerEachTime(t *testing.T) {
	w, move := newWorld(26, 0), settings.DefaultDeadline.Move()
	w.hosts[26].Spare = 0
	lose := func(id byte) { w.groups = map[group.ID]*group.Record{{id}: seatstest.Sealed(id)} }
	for id, rest := range []time.Duration{move, 4 * move, 16 * move} {
		lose(byte(id))
		w.End(w.now, w.wantOneMoveTo(t, 25), Abandoned)
		lose(byte(id + 1))
		if w.wait(rest - time.Second); len(w.dispatch()) != 0 {
			t.Fatalf("after %d failures it rested for under %v", id+1, rest)
		}
		w.wait(time.Second)
	}
	w.End(w.now, w.wantOneMoveTo(t, 25), Abandoned)
	lose(9)
	w.hosts[26].Member = false
	w.wait(move)
	w.wantOneMoveTo(t, 25) // as there is nobody else
}

func TestAShelfThatEveryHostFailsDoesNotKeepThemFromOthers(t *testing.T) {
	w, tries := newWorld(25, 2), 0
	stuck, other := w.groups[group.ID{0}], w.groups[group.ID{1}]
	delete(w.groups, other.ID)
	for ; tries < 10; w.wait(time.Second) {
		for _, mv := range w.dispatch() {
			tries = w.End(w.now, mv, Abandoned)
		}
	}
	w.groups[other.ID] = other
	if w.wait(settings.DefaultDeadline.Move()); w.wantOneMoveTo(t, 25).Shelf.Group == stuck.ID {
		t.Error("the shelf that cannot be rebuilt went first again")
	}
}

func TestAHolderOfFalseHolesHasOneRepair(t *testing.T) {
	for _, repair := range []Ending{FalseHoles, LeftHoles, Abandoned} {
		w := newWorld(26, 1)
		rec, first := w.groups[group.ID{}], w.dispatch()[0]
		if swapped, err := seats.Swap(rec, seats.Rebuilt{Host: first.To, Order: rec.Version, Holes: []int64{1}}, seats.Need{Reason: seats.Lost}); !swapped || err != nil {
			t.Fatalf("swapped: %v (%v)", swapped, err)
		}
		w.End(w.now, first, FalseHoles)
		w.wait(time.Second)
		w.End(w.now, w.wantOneMoveTo(t, first.To), repair)
		w.wait(settings.DefaultDeadline.Grace() / 2)
		w.wantOneMoveTo(t, 25+26-first.To)
	}
}

func TestAnAbandonedMoveGoesToAnotherHost(t *testing.T) {
	w := newWorld(26, 1)
	first := w.dispatch()[0]
	w.End(w.now, first, Abandoned)
	w.wait(time.Minute)
	w.wantOneMoveTo(t, 25+26-first.To)
}

func TestHolesAreTheHoldersToFillButNotForEver(t *testing.T) {
	w := newWorld(25, 1)
	w.hosts[1].Member, w.hosts[1].Reachable = true, true
	seats.AddHoles(w.groups[group.ID{}], 0, []int64{0}, 1)
	for _, to := range []group.HostNum{1, 1, 25, 1} {
		w.End(w.now, w.wantOneMoveTo(t, to), LeftHoles)
		w.wait(5 * time.Minute)
	}
}

func TestANewLossDoesNotWaitOutThePauseAfterFailedRepairsInPlace(t *testing.T) {
	w := newWorld(25, 1)
	w.hosts[1].Member, w.hosts[1].Reachable = true, true
	seats.AddHoles(w.groups[group.ID{}], 0, []int64{0}, 1)
	w.End(w.now, w.wantOneMoveTo(t, 1), LeftHoles)
	if w.wait(time.Second); len(w.dispatch()) != 0 {
		t.Fatal("a repair in place was tried again at once")
	}
	w.hosts[1].Member, w.hosts[1].Reachable = false, false
	if tries := w.End(w.now, w.wantOneMoveTo(t, 25), LeftHoles); tries != 1 {
		t.Errorf("its first failure counted as number %d", tries)
	}
	if w.wait(time.Second); len(w.dispatch()) != 0 {
		t.Error("the same loss was tried again at once")
	}
}

func TestWithNoOtherHostALostShelfIsRepairedInPlace(t *testing.T) {
	w := newWorld(24, 1)
	w.hosts[1].Member, w.hosts[1].Reachable = true, true
	seats.Lose(w.groups[group.ID{}], 4, 1)
	w.wantOneMoveTo(t, 5)
}

func TestAHolderThatIsAlwaysBusyDoesNotKeepItsHoles(t *testing.T) {
	w := newWorld(25, 1)
	w.hosts[1].Member, w.hosts[1].Reachable = true, true
	seats.AddHoles(w.groups[group.ID{}], 0, []int64{0}, 1)
	for _, to := range []group.HostNum{1, 1, 1, 25} {
		w.End(w.now, w.wantOneMoveTo(t, to), Cancelled)
		w.wait(4 * time.Minute)
	}
}

func TestAHolderThatAStormKeepsBusyHasTwoGracesAndIsThenAskedToo(t *testing.T) {
	w := newWorld(25, 1)
	w.hosts[1].Member, w.hosts[1].Reachable, w.hosts[1].Spare = true, true, 0
	seats.AddHoles(w.groups[group.ID{}], 0, []int64{0}, 1)
	w.storm = true
	for end := w.now.Add(2 * w.deadline.Grace()); w.now.Before(end); w.wait(time.Minute) {
		if moves := w.dispatch(); len(moves) != 0 {
			t.Fatalf("its shelf goes to host %d", moves[0].To)
		}
	}
	w.wantOneMoveTo(t, 25)
	w.hosts[1].Spare = 1
	w.wait(2 * w.deadline.Move())
	w.wantOneMoveTo(t, 1)
}

// As in a short outage of the keeper's own link.
func TestAbandonedRepairsDoNotShortenTheHoldersTime(t *testing.T) {
	w, repairs := newWorld(25, 1), 0
	w.hosts[1].Member, w.hosts[1].Reachable = true, true
	seats.AddHoles(w.groups[group.ID{}], 0, []int64{0}, w.now.UnixMilli())
	for end := w.now.Add(2 * w.deadline.Grace()); w.now.Before(end); w.wait(time.Second) {
		for _, mv := range w.dispatch() {
			if repairs = w.End(w.now, mv, Abandoned); mv.To != 1 {
				t.Fatalf("after %d repairs its shelf goes to host %d", repairs, mv.To)
			}
		}
	}
	if repairs < 2 || repairs > 10 {
		t.Errorf("it was asked %d times", repairs)
	}
}

func TestIdleHostsThatSuitNobodyAreNotOfferedTheWholeQueue(t *testing.T) {
	const hosts, groups = 10_000, 200
	w := newWorld(hosts, groups)
	for i := range w.hosts {
		w.hosts[i].Free = 0
	}
	w.hosts[hosts].Free, w.hosts[hosts].Spare = 1<<30, 0
	if moves := w.dispatch(); len(moves) != 0 || w.looks > groups/4 {
		t.Errorf("with the only fit host busy, got %d moves after looking at %d groups", len(moves), w.looks)
	}
	w.hosts[hosts].Spare = 1
	w.wait(time.Second)
	w.wantOneMoveTo(t, hosts)
}

// A keeper that used only some hosts would let them choose its groups.
func TestFirstCallOnAHostGoesRoundThePlanners(t *testing.T) {
	const planners = 3
	var callers []int
	for beats := range planners {
		for number := range planners {
			w := newWorld(25, 1)
			w.number, w.among = number, planners
			for range beats {
				w.wait(settings.DefaultDeadline.Beat())
			}
			if len(w.dispatch()) > 0 {
				callers = append(callers, number)
			}
		}
	}
	if !slices.Equal(callers, []int{1, 2, 0}) {
		t.Errorf("in three beats, the one free host was called by %v", callers)
	}
}

func TestAHostIsUsedOutOfTurnOnlyOnceItHasBeenLeftIdle(t *testing.T) {
	w := newWorld(25, 1)
	w.among = 100
	for range 2 {
		if moves := w.dispatch(); len(moves) != 0 {
			t.Fatal("the planner whose turn it is was given no time")
		}
		w.wait(settings.DefaultDeadline.Beat())
	}
	w.wantOneMoveTo(t, 25)
}

// No prober has confirmed a silence.
func TestAKeeperThatIsCutOffLeavesAHolderItsTimeToFillHoles(t *testing.T) {
	w := newWorld(25, 1)
	w.hosts[1].Member = true
	reach := func(reachable bool) {
		for num := 1; num <= seatstest.Code.N; num++ {
			w.hosts[num].Reachable = reachable
		}
	}
	seats.AddHoles(w.groups[group.ID{}], 0, []int64{0}, 1)
	for reach(false); w.now.Before(time.Unix(1e9, 0).Add(time.Hour)); w.wait(time.Minute) {
		if moves := w.dispatch(); len(moves) != 0 {
			t.Fatalf("its shelf goes to host %d", moves[0].To)
		}
	}
	reach(true)
	w.wantOneMoveTo(t, 1)
}

func TestAHolderThatAloneIsOutOfReachDoesNotKeepItsHoles(t *testing.T) {
	w := newWorld(25, 1)
	w.hosts[1].Member = true
	seats.AddHoles(w.groups[group.ID{}], 0, []int64{0}, 1)
	if took, _ := w.timeToHeal(25, lie{}); took != 2*w.deadline.Grace() {
		t.Errorf("another host was asked after %v", took)
	}
}

// B200: what a host has made of a shelf takes up its room, and must not keep it from making the rest.
func TestAHostNeedsNoRoomForWhatItHasOfAShelf(t *testing.T) {
	for name, begin := range map[string]func(*world){
		"an earlier keeper's order": func(w *world) { w.hosts[25].Spare, w.hosts[25].Orders = 0, []Order{{}} },
		"a stray or the trash":      func(w *world) { w.spares = []group.HostNum{25} },
		"a move that failed": func(w *world) {
			w.End(w.now, w.wantOneMoveTo(t, 25), Abandoned)
			w.wait(w.deadline.Grace())
		},
	} {
		for _, machine := range []string{"25", "2"} { // The second needs looser limits.
			w := newWorld(25, 1)
			w.hosts[25].Machine = machine
			begin(w)
			w.hosts[25].Free, w.hosts[25].Weight = 0, 0
			if moves := w.dispatch(); len(moves) != 1 || moves[0].To != 25 {
				t.Errorf("after %s, on machine %s, the moves are %+v", name, machine, moves)
			}
		}
	}
}

func TestAnOldShelfWinsItsHostNoSeatWhileAnotherHasRoom(t *testing.T) {
	w := newWorld(26, 1)
	w.spares, w.hosts[25].Free, w.hosts[25].Weight = []group.HostNum{25}, 0, 0
	w.wantOneMoveTo(t, 26)
}

func TestAHostThatShedsShelvesIsNotGivenOneBack(t *testing.T) {
	w := newWorld(25, 1)
	w.spares, w.hosts[25].Free, w.hosts[25].Weight, w.hosts[25].Shedding = []group.HostNum{25}, 0, 0, true
	if moves := w.dispatch(); len(moves) > 0 {
		t.Errorf("the moves are %+v", moves)
	}
}

func TestAFullHostThatRefusesDoesNotKeepAHolderFromItsRepair(t *testing.T) {
	w := newWorld(25, 1)
	w.hosts[1].Member, w.hosts[1].Reachable = true, true
	seats.Lose(w.groups[group.ID{}], 0, 0)
	w.spares, w.hosts[25].Free, w.hosts[25].Weight = []group.HostNum{25}, 0, 0
	w.End(w.now, w.wantOneMoveTo(t, 25), Refused)
	w.wantOneMoveTo(t, 1)
}

// B311: the shelf that such a host has handed over is in its trash, and may take up all its room.
func TestAHostThatIsMostlyDownGetsNoSeatForWhatItHasOfAShelf(t *testing.T) {
	w := newWorld(25, 1)
	w.spares, w.hosts[25].Free, w.hosts[25].Weight, w.hosts[25].MostlyDown = []group.HostNum{25}, 0, 0, true
	if moves := w.dispatch(); len(moves) > 0 {
		t.Errorf("the moves are %+v", moves)
	}
}

// B411: the holder's time was counted only in memory, so each new keeper gave it all again.
func TestAHolderDoesNotKeepItsHolesWhileTheKeeperKeepsRestarting(t *testing.T) {
	const deadline, life = time.Duration(settings.DefaultDeadline), 3 * time.Minute
	for name, c := range map[string]struct {
		spare int
		age   time.Duration // of the holes, at first
	}{
		"it fails every repair":       {spare: 1},
		"it says that it is busy":     {},
		"it fails, and holes are old": {spare: 1, age: 2 * deadline},
	} {
		w := newWorld(25, 1)
		w.hosts[1].Member, w.hosts[1].Reachable, w.hosts[1].Spare = true, true, c.spare
		began, moved := w.now, false
		seats.AddHoles(w.groups[group.ID{}], 0, []int64{0}, began.Add(-c.age).UnixMilli())
		for ; !moved && w.now.Sub(began) < deadline*3/4; w.wait(w.deadline.Beat()) {
			if w.now.Sub(began)%life == 0 {
				w.Planner = New(w.deadline, w.rng)
			}
			for _, mv := range w.dispatch() {
				moved = moved || mv.To == 25
				w.End(w.now, mv, Abandoned)
			}
		}
		if !moved {
			t.Errorf("%s: no other host was asked in %v", name, w.now.Sub(began))
		}
	}
}

// B491: shelves that were finished between two statuses all counted on the same room.
func TestEarlyRebuildsCountUntilTheirHostHasReportedItsRoom(t *testing.T) {
	w := newWorld(25, 10)
	w.storm, w.hosts[25].Free, w.hosts[25].ForLosses = true, 1300, 1000
	var queue []seats.Need
	for id := range w.groups {
		queue = append(queue, seats.Need{Shelf: group.ShelfID{Group: id}, Holder: 1, Reason: seats.AtRisk, Bytes: 100})
	}
	rebuild := func() (n int) {
		for range 10 {
			var moves []*Move
			moves, queue = w.Dispatch(w.now, w.swarm(), queue)
			for _, mv := range moves {
				w.Release(w.now, mv, 2)
			}
			n += len(moves)
		}
		return n
	}
	if n := rebuild(); n != 3 {
		t.Fatalf("a host with room for 3 was given %d", n)
	}
	w.wait(w.deadline.Beat())
	w.hosts[25].Free = 1200
	if n := rebuild(); n != 2 {
		t.Errorf("once it had reported room for 2, it was given %d", n)
	}
	w.wait(w.deadline.Beat()) // This status gives priority to the first keeper of three.
	w.among, w.hosts[25].Free = 3, 1600
	if n := rebuild(); n != 2 {
		t.Errorf("one keeper of three took %d of the room for 6", n)
	}
}
