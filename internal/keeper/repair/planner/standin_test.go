package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

// closedWorld is a world with one group, in which no host is gone.
type closedWorld struct {
	*world
	perInvitation int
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
	s.Closed, s.Limits.PerInvitation = true, w.perInvitation
	return s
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
			w.perInvitation = 16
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
		if w.perInvitation = 16; stallers != guest {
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
		w.perInvitation, w.hosts[26].Newcomer, w.hosts[26].Member = 16, true, false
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
