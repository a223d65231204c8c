package planner

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

const standbyHost = 30

func worldWithStandby(groups int) *world {
	w := newWorld(100, groups)
	w.standbys = []group.HostNum{standbyHost}
	return w
}

func (w *world) wantOnlyDrawnHosts(t *testing.T) {
	t.Helper()
	moves := w.dispatch()
	for _, mv := range moves {
		if mv.Standby {
			t.Fatalf("the standby was asked: %+v", mv)
		}
	}
	if len(moves) == 0 {
		t.Fatal("no host was asked")
	}
}

func TestAStandbyIsAskedFirstThoughItHasNeitherRoomNorLink(t *testing.T) {
	w := worldWithStandby(1)
	w.hosts[standbyHost].Free, w.hosts[standbyHost].Spare = 0, 0
	if mv := w.wantOneMoveTo(t, standbyHost); !mv.Standby {
		t.Errorf("the move is %+v", mv)
	}
}

func TestAStandbyIsPassedOverWhereADrawnHostWouldBe(t *testing.T) {
	for name, spoil := range map[string]func(*world, *Host){
		"it is away":                   func(_ *world, h *Host) { h.Reachable = false },
		"it is leaving or banned":      func(_ *world, h *Host) { h.Member = false },
		"its ban waits":                func(_ *world, h *Host) { h.BanWaits = true },
		"it is slow":                   func(_ *world, h *Host) { h.Slow = true },
		"it is mostly down":            func(_ *world, h *Host) { h.MostlyDown = true },
		"it is shedding shelves":       func(_ *world, h *Host) { h.Shedding = true },
		"it cannot write":              func(_ *world, h *Host) { h.Unwritable = true },
		"it shares a holder's machine": func(w *world, h *Host) { h.Machine = w.hosts[2].Machine },
		"it has another seat":          func(w *world, h *Host) { w.groups[group.ID{}].Seats[5].Host = h.Num },
		"the seat is to be drawn anew": func(w *world, _ *Host) { seats.Redraw(w.groups[group.ID{}], 1, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			w := worldWithStandby(1)
			spoil(w, &w.hosts[standbyHost])
			w.wantOnlyDrawnHosts(t)
		})
	}
}

func TestAStandbyTakesNoSeatThatInvitationsOrItsAddressDenyIt(t *testing.T) {
	for name, spoil := range map[string]func(*Swarm){
		"a guest":      func(s *Swarm) { s.Closed, s.Hosts[standbyHost].Guest = true, true },
		"out of reach": func(s *Swarm) { s.SomeOutOfReach, s.Hosts[standbyHost].OutOfReach = true, true },
	} {
		w := worldWithStandby(1)
		s := w.swarm()
		spoil(&s)
		need := seats.Need{Holder: 1, Reason: seats.Lost, SinceMS: w.now.UnixMilli(), Margin: 15}
		if moves, _ := w.Dispatch(w.now, s, []seats.Need{need}); len(moves) != 1 || moves[0].Standby {
			t.Errorf("%s: got %+v", name, moves)
		}
	}
}

func TestAStandbyThatFailsIsFollowedAtOnceByARebuild(t *testing.T) {
	w := worldWithStandby(1)
	w.End(w.now, w.wantOneMoveTo(t, standbyHost), Abandoned)
	w.wantOnlyDrawnHosts(t)
}

func TestAStandbyThatStallsCostsItsSeatOneMovesTimeWhateverItClaims(t *testing.T) {
	w := worldWithStandby(1)
	w.groups[group.ID{}].Contents.Span = 1 << 29
	mv := w.wantOneMoveTo(t, standbyHost)
	w.wait(w.deadline.Move() - time.Second)
	if w.NoteProgress(w.now, mv, mv.Bytes-1) || len(w.dispatch()) > 0 {
		t.Fatal("its progress is to be checked, or it has a rival early")
	}
	w.wait(2 * time.Second)
	w.wantOnlyDrawnHosts(t)
}

func TestAStandbyThatKeepsRefusingCostsItsSeatOneStep(t *testing.T) {
	w := worldWithStandby(1)
	for began, asked := w.now, 0; w.now.Sub(began) < 2*w.deadline.Move()+4*w.deadline.Beat(); w.wait(time.Second) {
		for _, mv := range w.dispatch() {
			if !mv.Standby {
				if most := 1 + int(w.now.Sub(began)/w.deadline.Beat()); asked < 2 || asked > most {
					t.Errorf("the standby was asked %d times, not 2 to %d", asked, most)
				}
				return
			}
			asked++
			w.End(w.now, mv, Refused)
		}
	}
	t.Error("no other host was asked")
}

func TestTheStandbysOfOneHostTakeTurnsAndNoneIsRebuilt(t *testing.T) {
	const groups = 5 * maxStandbysAtOnce
	w := worldWithStandby(groups)
	for len(w.groups) > 0 {
		moves := w.dispatch()
		if len(moves) != maxStandbysAtOnce {
			t.Fatalf("%d moves at once", len(moves))
		}
		for _, mv := range moves {
			if w.End(w.now, mv, Healed); !mv.Standby {
				t.Fatalf("host %d was drawn", mv.To)
			}
			delete(w.groups, mv.Shelf.Group)
		}
	}
}

// B5016: the absence that made it a standby had also failed its rebuilds.
func TestAStandbyIsAskedFirstThoughItsHostHasLatelyFailedRebuilds(t *testing.T) {
	w := worldWithStandby(0)
	w.rebuilders = make([]rebuilder, len(w.hosts))
	for range 3 {
		w.rebuilders[standbyHost].fail(w.now, w.deadline)
		w.wait(w.deadline.Move())
	}
	w.wait(w.deadline.Grace())
	w.groups = worldWithStandby(1).groups
	if mv := w.wantOneMoveTo(t, standbyHost); !mv.Standby {
		t.Errorf("the move is %+v", mv)
	}
}
