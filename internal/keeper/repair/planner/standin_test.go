package planner

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

// closedWorld is a world with one group, in which no host is gone.
type closedWorld struct {
	*world
	sides, unsigned int // as in the swarm
}

// guest stands for no invitation.
const guest identity.InvitationID = 0

// newClosedWorld gives the invited seats to invitation 1, and the rest to invitation 2. The hosts from 25 on have
// no seat, and the invitations that are given.
func newClosedWorld(free ...identity.InvitationID) *closedWorld {
	w := &closedWorld{world: newWorld(24+len(free), 1)}
	w.hosts[1].Member, w.hosts[1].Reachable = true, true
	for i, id := range slices.Concat(slices.Repeat([]identity.InvitationID{1}, 16), slices.Repeat([]identity.InvitationID{2}, 8), free) {
		w.invite(1+i, id)
	}
	return w
}

func (w *closedWorld) invite(num int, id identity.InvitationID) {
	w.hosts[num].Invitation, w.hosts[num].Guest = id, id == guest
}

func (w *closedWorld) swarm() Swarm {
	s := w.world.swarm()
	s.Closed, s.Sides, s.UnsignedInvitations = true, w.sides, w.unsigned
	s.SomeOutOfReach = slices.ContainsFunc(w.hosts, func(h Host) bool { return h.OutOfReach })
	return s
}

// newSidedWorld has two sides. Its hosts are given by their letters, or g for a guest. The first 24 have the seats.
func newSidedWorld(hosts string) *closedWorld {
	hosts = strings.ReplaceAll(hosts, " ", "")
	w := newClosedWorld(make([]identity.InvitationID, len(hosts)-24)...)
	w.sides = 2
	for i, letter := range hosts {
		side := 1 + strings.IndexRune("AB", letter)
		w.invite(1+i, identity.InvitationID(side))
		w.hosts[1+i].Side = identity.Side{Number: uint8(side), Of: 2}
	}
	return w
}

// need returns a need of a seat that begins now. The holder of a lost shelf is gone.
func (w *closedWorld) need(index int, reason seats.Reason) seats.Need {
	holder := &w.hosts[1+index]
	holder.Member, holder.Reachable = false, reason != seats.Lost
	return seats.Need{Shelf: group.ShelfID{Index: index}, Holder: holder.Num, Reason: reason, SinceMS: w.now.UnixMilli(), Margin: 15}
}

// timeUntil returns how long it takes for a host that is wanted to be asked to meet a need, while no move ever ends.
// It gives up at the deadline.
func (w *closedWorld) timeUntil(need seats.Need, wanted group.HostNum) (took time.Duration) {
	for ; took < time.Duration(w.deadline); took += w.deadline.Beat() {
		moves, _ := w.Dispatch(w.now, w.swarm(), w.Queue(w.now, []seats.Need{need}, false))
		if slices.ContainsFunc(moves, func(mv *Move) bool { return mv.To == wanted }) {
			break
		}
		w.wait(w.deadline.Beat())
	}
	return took
}

func TestWhenARepairTakesAStandIn(t *testing.T) {
	const soon, half, never = 5 * time.Minute, 15 * time.Minute, 30 * time.Minute
	for name, c := range map[string]struct {
		proper   func(*Host) // changes the one host that the rules allow
		reason   seats.Reason
		from, to time.Duration
	}{
		"the proper host is gone":     {func(h *Host) { h.Member = false }, seats.Lost, 0, 0},
		"it never finishes":           {func(*Host) {}, seats.Lost, time.Minute, soon},
		"it is busy for ever":         {func(h *Host) { h.Spare = 0 }, seats.Lost, half, half + time.Minute},
		"the shelf is only departing": {func(h *Host) { h.Member = false }, seats.Departing, never, never},
	} {
		// A guest for an invited seat, and a 17th host of invitation 1 for another seat.
		for index, standIn := range map[int]identity.InvitationID{0: guest, 20: 1} {
			w := newClosedWorld(3, standIn)
			w.unsigned = 3
			c.proper(&w.hosts[25])
			if took := w.timeUntil(w.need(index, c.reason), 26); took < c.from || took > c.to {
				t.Errorf("%s: seat %d had a stand-in after %v", name, index, took)
			}
		}
	}
}

func TestHostsThatNeverFinishCannotKeepARepairFromTheOtherInvitation(t *testing.T) {
	for _, stallers := range []identity.InvitationID{guest, 3} {
		w := newClosedWorld(append([]identity.InvitationID{1}, slices.Repeat([]identity.InvitationID{stallers}, 1000)...)...)
		if w.unsigned = 3; stallers != guest {
			w.hosts[25].Weight = 1000 // Invited hosts are drawn by weight, and this one stands for the honest half.
		}
		if took := w.timeUntil(w.need(20, seats.Lost), 25); took > 20*time.Minute {
			t.Errorf("beside hosts of invitation %d, the honest host was asked after %v", stallers, took)
		}
	}
}

func TestAGuestTakesAGuestsSeatAtOnce(t *testing.T) {
	w := newClosedWorld(1, guest)
	w.hosts[25].Spare = 0
	if took := w.timeUntil(w.need(16, seats.Departing), 26); took > 0 {
		t.Errorf("it took %v", took)
	}
}

func TestAGuestDoesNotStandInForAHolderThatComesBackToLeave(t *testing.T) {
	w := newClosedWorld(guest)
	need := w.need(0, seats.Lost)
	moves, _ := w.Dispatch(w.now, w.swarm(), []seats.Need{need})
	if len(moves) != 1 || !moves[0].Meets(need) || moves[0].Meets(w.need(0, seats.Departing)) {
		t.Errorf("the moves are %+v", moves)
	}
}

func TestAStandInIsReplacedOnlyByAProperHost(t *testing.T) {
	for name, c := range map[string]struct {
		holders map[int]identity.InvitationID
		seat    int
	}{
		"a guest":     {map[int]identity.InvitationID{3: guest, 20: 1}, 2},
		"a 17th host": {map[int]identity.InvitationID{20: 1}, 19},
	} {
		w := newClosedWorld(1, 3)
		w.unsigned, w.hosts[26].Newcomer, w.hosts[26].Member = 3, true, false
		for num, id := range c.holders {
			w.invite(num, id)
		}
		needs := w.swarm().Replacements(w.groups[group.ID{}], nil)
		if len(needs) != 1 || needs[0].Shelf.Index != c.seat {
			t.Fatalf("%s: the needs are %+v", name, needs)
		} else if took := w.timeUntil(needs[0], 25); took < time.Duration(w.deadline) {
			t.Errorf("%s gave way to a 17th host of one invitation", name)
		}
		if w.hosts[26].Member = true; w.timeUntil(needs[0], 26) > 0 {
			t.Errorf("%s did not give way at once to a new host of another invitation", name)
		}
	}
}

func TestAStandInCannotCancelItsReplacementByReportingHoles(t *testing.T) {
	w := newClosedWorld(1)
	w.invite(1, guest)
	moves, _ := w.Dispatch(w.now, w.swarm(), w.swarm().Replacements(w.groups[group.ID{}], nil))
	if len(moves) != 1 || !moves[0].Meets(w.need(0, seats.Holed)) {
		t.Errorf("the moves are %+v", moves)
	}
}

func TestARepairTakesItsOwnSideThenAnotherThenAGuest(t *testing.T) {
	for free, want := range map[string]group.HostNum{"gAB": 27, "gA": 26, "g": 25} {
		w := newSidedWorld("ABABABABABABABAB gggggggg " + free)
		moves, _ := w.Dispatch(w.now, w.swarm(), []seats.Need{w.need(1, seats.Lost)})
		if len(moves) != 1 || moves[0].To != want {
			t.Errorf("with %s free, the moves are %+v", free, moves)
		}
	}
	w := newSidedWorld("ABABABABABABABAB gggggggg gA")
	if moves, _ := w.Dispatch(w.now, w.swarm(), []seats.Need{w.need(1, seats.Departing)}); len(moves) > 0 {
		t.Errorf("a good shelf of side B moves to host %d", moves[0].To)
	}
}

func TestNoMoveToTheRightSideLeavesAFileMoreDependentOnOne(t *testing.T) {
	for name, c := range map[string]struct {
		hosts string
		lost  []int
		want  []int
	}{
		"side A has too many":                   {"BAAAABABABABABAB gggggggg AB", nil, []int{1}},
		"side A has all that it may":            {"BABAABABABABABAB AAAAAAAA AB", nil, []int{1, 3}},
		"side B has one to spare":               {"BABAABABABABABAB BAAAAAAA AB", nil, []int{0, 1, 3}},
		"but has lost it":                       {"BABAABABABABABAB BAAAAAAA AB", []int{16}, []int{1, 3}},
		"a guest would make it one too many":    {"gAAAABABABABABAB AAAAAAAA AB", nil, []int{1, 3}},
		"each has just enough":                  {"BABAABABABABABAB gggggggg AB", nil, []int{0, 1}},
		"and only one of them has a free host":  {"BABAABABABABABAB gggggggg AA", nil, nil},
		"or the group is waiting for a rebuild": {"BABAABABABABABAB gggggggg AB", []int{20}, nil},
	} {
		w := newSidedWorld(c.hosts)
		var others []seats.Need
		for _, index := range c.lost {
			others = append(others, w.need(index, seats.Lost))
		}
		var got []int
		for _, need := range w.swarm().Replacements(w.groups[group.ID{}], others) {
			got = append(got, need.Shelf.Index)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: seats %v move, want %v", name, got, c.want)
		}
	}
}

// Each step makes any one of the moves that are wanted. Only a tie may cost a seat, and only until the next step.
func TestAnyOldGroupComesIntoLineWithoutLosingProtection(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		hosts, ofA, ofGuests := []byte(strings.Repeat("B", 24)), rng.Float64(), rng.Float64()
		for i := range hosts {
			if i >= 16 && rng.Float64() < 2*ofGuests {
				hosts[i] = 'g'
			} else if rng.Float64() < ofA {
				hosts[i] = 'A'
			}
		}
		protection := func() int { return min(8, bytes.Count(hosts, []byte("A")), bytes.Count(hosts, []byte("B"))) }
		began, best, short := string(hosts), protection(), false
		for {
			w := newSidedWorld(string(hosts) + "AB")
			needs := w.swarm().Replacements(w.groups[group.ID{}], nil)
			if len(needs) == 0 {
				break
			}
			index := needs[rng.IntN(len(needs))].Shelf.Index
			hosts[index] = "AB"[index%2]
			if now := protection(); now < best && (short || now != 7 || bytes.Count(hosts, []byte("g")) < 8) {
				t.Fatalf("%s came to %s", began, hosts)
			}
			best, short = max(best, protection()), protection() < best
		}
		if string(hosts[:16]) != strings.Repeat("AB", 8) {
			t.Fatalf("%s stopped at %s", began, hosts)
		}
	}
}

func TestHostsThatAreOutOfReachComeAfterGuestsAndGetNoGoodShelf(t *testing.T) {
	const inReach = 25
	for _, reason := range []seats.Reason{seats.Lost, seats.Departing} {
		for _, room := range []bool{true, false} {
			w := newClosedWorld(append([]identity.InvitationID{guest}, slices.Repeat([]identity.InvitationID{1}, 50)...)...)
			for num := inReach + 1; num < len(w.hosts); num++ {
				w.hosts[num].OutOfReach = true
			}
			need := w.need(23, reason) // A guest may have this seat.
			if need.Bytes = 1; !room {
				w.hosts[inReach].Free = 0
			}
			moves, _ := w.Dispatch(w.now, w.swarm(), w.Queue(w.now, []seats.Need{need}, false))
			if wanted := room || reason == seats.Lost; (len(moves) == 1) != wanted || wanted && (moves[0].To == inReach) != room {
				t.Errorf("for reason %v, with room in reach: %v, the moves are %+v", reason, room, moves)
			}
		}
	}
}

// B2784. One host can do the work, and a thousand that are drawn like it never finish.
func TestHostsInReachThatNeverFinishCannotKeepARepairFromOneThatIsNot(t *testing.T) {
	w := newClosedWorld(slices.Repeat([]identity.InvitationID{1}, 1001)...)
	w.hosts[25].OutOfReach = true
	if took := w.timeUntil(w.need(20, seats.Lost), 25); took < 15*time.Minute || took > 20*time.Minute {
		t.Errorf("the host that is out of reach was asked after %v", took)
	}
}
