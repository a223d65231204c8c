package groups

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/node/nodetest"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAShelfWithNoRoomForItsListHoldsUpIndexingOnlyUntilMostOthersHaveIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, code := New(nodetest.New(t).Open(nil, nil).Node, nil, nil), nodetest.TwoOfFour
		rec := &group.Record{ID: group.NewID(), Code: code, Stage: group.Indexed, Contents: group.Contents{Files: 1}, Seats: make([]group.Seat, code.N)}
		rec.Seats[0].Host = 1
		nodetest.Check(t, s.Catalog.CreateGroup(t.Context(), rec, nil))
		held, _ := HoldingOf(rec, 1)
		fault := func() group.FaultKind {
			rec, _ := s.Catalog.Group(rec.ID)
			return seats.FaultOf(rec, 0).Kind
		}

		p := &progress{listed: map[Holding]bool{}, failing: map[Holding]time.Time{held: time.Now().Add(-time.Hour)}}
		for others, want := range []bool{false, false, false, true} {
			for i := range others {
				p.listed[Holding{Seat: group.Seat{Host: group.HostNum(100 + i)}}] = true
			}
			if _ = s.noteList(t.Context(), p, held, rpc.Errorf(rpc.Busy, "no room left"), false); p.listed[held] != want || fault() != 0 {
				t.Errorf("with the list on %d other shelves, excused: %v, with fault %d", others, p.listed[held], fault())
			}
		}
		if _ = s.noteList(t.Context(), p, held, rpc.Errorf(rpc.Unavailable, "its disk fails"), false); fault() != group.Holed {
			t.Errorf("a shelf whose disk fails has fault %d", fault())
		}
	})
}
