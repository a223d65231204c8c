package keeper_test

import (
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/wire"
)

// The host that comes back still has its old shelf, which is not handed over while
// the group lacks a seat. And it is the only one that could take that seat.
func TestTheLastFreeHostHandsItsOldShelfOverToTakeALostSeat(t *testing.T) {
	s := newSwarm(t)
	f := s.put(3 << 20)
	away := s.awaitWhole(f)[0]
	away.stop()
	holders := s.awaitWhole(f, away)
	for _, h := range s.hosts {
		if h == holders[1] || !slices.Contains(holders, h) {
			h.stop()
		}
	}
	s.await("a seat to be lost", func() bool { return s.standing(holders[1]) == wire.Gone })
	s.start(away)
	if got := s.awaitWhole(f, holders[1]); got[1] != away || len(s.shelvesOn(away)) != 1 {
		t.Errorf("the seat is %v's, and the host that came back has %v", got[1].peer(), s.shelvesOn(away))
	}
	s.awaitFile(f)
}
