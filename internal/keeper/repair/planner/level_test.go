package planner

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

// unevenWorld has sound groups on the full hosts 1 to 24. The others are empty, and each stands by for the first seat of every group.
func unevenWorld(hosts, groups int) *world {
	w := newWorld(hosts, groups)
	for i := 1; i <= hosts; i++ {
		h := &w.hosts[i]
		if h.Member, h.Reachable, h.Surplus = true, true, -0.5; i <= 24 {
			h.Seats, h.Surplus = groups+placement.MostTakenBack, 0.5
		}
	}
	for _, rec := range w.groups {
		rec.Stage = group.Indexed
	}
	return w
}

func (w *world) level(s Swarm, turn int) (moves []*Move) {
	standbys := func(group.HostNum) (shelves []group.ShelfID) {
		for id := range w.groups {
			shelves = append(shelves, group.ShelfID{Group: id})
		}
		return shelves
	}
	for _, ofHost := range s.Levelling(w.rng, turn, standbys) {
		moves = append(moves, ofHost...)
	}
	return moves
}

func TestAStandbyTakesASoundSeatOnlyWhereAllIsWell(t *testing.T) {
	w := unevenWorld(25, 1)
	if moves := w.level(w.swarm(), 0); len(moves) != 1 || moves[0].To != 25 || moves[0].Holder != 1 || !moves[0].Standby || !moves[0].Yields {
		t.Fatalf("got %+v", moves)
	}
	for name, spoil := range map[string]func(*Swarm, *Host, *group.Record){
		"it is near its part":           func(_ *Swarm, h *Host, _ *group.Record) { h.Surplus = 0 },
		"the holder is":                 func(s *Swarm, _ *Host, _ *group.Record) { s.Hosts[1].Surplus = 0 },
		"only the holder's machine has": func(_ *Swarm, h *Host, _ *group.Record) { h.Seats = 1 },
		"it is away":                    func(_ *Swarm, h *Host, _ *group.Record) { h.Reachable = false },
		"it is leaving or banned":       func(_ *Swarm, h *Host, _ *group.Record) { h.Member = false },
		"its ban waits":                 func(_ *Swarm, h *Host, _ *group.Record) { h.BanWaits = true },
		"it is slow":                    func(_ *Swarm, h *Host, _ *group.Record) { h.Slow = true },
		"it is mostly down":             func(_ *Swarm, h *Host, _ *group.Record) { h.MostlyDown = true },
		"it sheds shelves":              func(_ *Swarm, h *Host, _ *group.Record) { h.Shedding = true },
		"it cannot write":               func(_ *Swarm, h *Host, _ *group.Record) { h.Unwritable = true },
		"it is out of reach":            func(_ *Swarm, h *Host, _ *group.Record) { h.OutOfReach = true },
		"it is a guest":                 func(s *Swarm, h *Host, _ *group.Record) { s.Closed, h.Guest = true, true },
		"it shares a holder's machine":  func(s *Swarm, h *Host, _ *group.Record) { h.Machine = s.Hosts[2].Machine },
		"it has another seat":           func(_ *Swarm, h *Host, rec *group.Record) { rec.Seats[5].Host = h.Num },
		"its region is full":            func(s *Swarm, h *Host, _ *group.Record) { s.Limits.PerRegion, h.Region = 1, s.Hosts[2].Region },
		"it is a newcomer":              func(_ *Swarm, h *Host, _ *group.Record) { h.Newcomer = true },
		"it is short of room":           func(s *Swarm, h *Host, _ *group.Record) { s.Hosts[1].Seats, h.Seats, h.Free = 9, 1, 0 },
		"another holder is silent":      func(s *Swarm, _ *Host, _ *group.Record) { s.Hosts[2].Reachable = false },
		"or sheds shelves":              func(s *Swarm, _ *Host, _ *group.Record) { s.Hosts[2].Shedding = true },
		"or is a stand-in":              func(s *Swarm, _ *Host, _ *group.Record) { s.Closed, s.Hosts[2].Guest = true, true },
		"another shelf is lost":         func(_ *Swarm, _ *Host, rec *group.Record) { seats.Lose(rec, 3, 1) },
		"a seat is to be drawn anew":    func(_ *Swarm, _ *Host, rec *group.Record) { seats.Redraw(rec, 1, 0) },
	} {
		w := unevenWorld(25, 1)
		s := w.swarm()
		spoil(&s, &s.Hosts[25], w.groups[group.ID{}])
		if moves := w.level(s, 0); len(moves) > 0 {
			t.Errorf("%s: got %+v", name, moves[0])
		}
	}
}

func TestATurnOfLevellingIsBoundedForEachHostAndForAllKeepers(t *testing.T) {
	const hosts, keepers = 100, 3
	w, served := unevenWorld(hosts, 200), map[group.HostNum]bool{}
	for turn := range 40 {
		all, byHost := 0, map[group.HostNum]int{}
		for number := range keepers {
			w.number, w.among = number, keepers
			groups := map[group.ID]bool{}
			for _, mv := range w.level(w.swarm(), turn) {
				if byHost[mv.To]++; byHost[mv.To] > placement.MostTakenBack || groups[mv.Shelf.Group] {
					t.Fatalf("host %d has %d moves, or a group two", mv.To, byHost[mv.To])
				}
				all, groups[mv.Shelf.Group], served[mv.To] = all+1, true, true
			}
		}
		if all > hosts/2 || all < hosts/2-keepers {
			t.Fatalf("%d moves in a turn", all)
		}
	}
	if len(served) < (hosts-24)*9/10 {
		t.Errorf("only %d hosts had a turn", len(served))
	}
}
