package planner

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
)

func TestAHostThatIsOutKeepsItsPlaceInARegionWhileItAnswers(t *testing.T) {
	rec := &group.Record{Seats: []group.Seat{{Host: 1}, {}}}
	limits := placement.Limits{PerMachine: 1, PerRegion: 1}
	out, neighbour := placement.Host{Num: 1, Machine: "a", Region: "r"}, placement.Host{Num: 2, Machine: "b", Region: "r"}
	for _, answers := range []bool{true, false} {
		s := Swarm{Hosts: []Host{1: {Host: out, Reachable: answers}}}
		if admitted := limits.Admits(s.Seated(rec, 1), neighbour); admitted == answers {
			t.Errorf("it answers: %v; its neighbour is admitted: %v", answers, admitted)
		}
	}
}
