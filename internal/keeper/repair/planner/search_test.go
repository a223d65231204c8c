package planner

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/seats/seatstest"
)

// B1314: a silent holder and its successor counted as two seats, so there were n without the one to be filled.
func TestASeatThatIsMovingCountsOnceAgainstTheLimits(t *testing.T) {
	n := seatstest.Code.N
	for name, share := range map[string]func(*Host, *placement.Limits){
		"newcomers":      func(h *Host, l *placement.Limits) { h.Newcomer, l.Newcomers = true, n },
		"in one region":  func(h *Host, l *placement.Limits) { h.Region, l.PerRegion = "", n },
		"on one machine": func(h *Host, l *placement.Limits) { h.Machine, l.PerMachine = "one", n },
	} {
		w, limits := newWorld(26, 1), placement.Ideal(seatstest.Code)
		for i := range w.hosts {
			share(&w.hosts[i], &limits)
		}
		w.hosts[2].Reachable = false
		swarm := w.swarm()
		swarm.Limits = limits
		moves, _ := w.Dispatch(w.now, swarm, []seats.Need{
			{Shelf: group.ShelfID{Index: 1}, Holder: 2, Reason: seats.AtRisk},
			{Shelf: group.ShelfID{Index: 0}, Holder: 1, Reason: seats.Lost},
		})
		if len(moves) != 2 {
			t.Errorf("all hosts are %s, and two seats got %d moves", name, len(moves))
		} else if got := moves[1].Limits.PerMachine; got != limits.PerMachine {
			t.Errorf("all hosts are %s, and the limit for a machine was loosened to %d", name, got)
		}
	}
}
