package keeper

import (
	"context"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/wire"
)

func TestAShelfWithNoRoomForItsListIsNotInDoubt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := newClaim(t)
		full := wire.Errorf(wire.Busy, "no room left")
		wire.SealShelf.Handle(c.server, func(context.Context, wire.Caller, wire.SealOrder) (wire.None, error) { return wire.None{}, full })
		held, _ := holdingOf(c.rec, c.host.Num)
		_ = c.restoreList(t.Context(), held, c.host.Peer)
		c.want(0, c.host)

		// It holds up its group's roll-up only until most of the others have the list.
		p := &progress{listed: map[holding]bool{}, failing: map[holding]time.Time{held: time.Now().Add(-time.Hour)}}
		for others, want := range []bool{false, false, false, true} {
			for i := range others {
				p.listed[holding{seat: group.Seat{Host: group.HostNum(100 + i)}}] = true
			}
			if _ = c.noteList(t.Context(), p, held, full, false); p.listed[held] != want {
				t.Errorf("with the list on %d other shelves, excused: %v", others, p.listed[held])
			}
			c.want(0, c.host)
		}

		_ = c.noteList(t.Context(), p, held, wire.Errorf(wire.Unavailable, "its disk fails"), false)
		c.want(group.Holed, c.host)
	})
}
