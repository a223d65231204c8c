package quorum

import (
	"testing"
	"time"
)

func TestAPlainKeeperSeeksTheLeaderOnlyAmongFarMembersAndOnceInATerm(t *testing.T) {
	movesIn := func(s *leaderSearch, term uint64, detour time.Duration) (moves int) {
		for range 20 {
			if s.atFollower(term, detour) {
				s.moves, moves = s.moves+1, moves+1
			}
		}
		return moves
	}
	far, near := &leaderSearch{members: 3}, &leaderSearch{members: 3}
	if far.atFollower(1, time.Second) {
		t.Error("it moved after one slow read")
	}
	if first, second := movesIn(far, 1, 60*time.Millisecond), movesIn(far, 2, 60*time.Millisecond); first != 2 || second != 2 {
		t.Errorf("among three far members it moved %d times in one term, and %d in the next", first, second)
	}
	if moves := movesIn(near, 1, time.Millisecond) + movesIn(near, 2, time.Second); moves != 0 {
		t.Errorf("among near members that then came under load it moved %d times", moves)
	}
}
