package keeper_test

import "testing"

// It needs a real member, and so real time.
func TestAMemberLeavesTheWorkToThreePlainKeepers(t *testing.T) {
	s := newSwarm(t)
	before := s.put(10_000)
	s.addKeeper()
	s.addKeeper()
	if !s.isWorking(s.keeper) {
		t.Fatal("the member is in reserve beside two plain keepers")
	}
	third := s.addKeeper()
	s.await("the member to go into reserve", func() bool { return !s.isWorking(s.keeper) })

	after, lost := s.put(10_000), s.holders(before)[0]
	lost.stop()
	s.awaitWhole(before, lost)
	s.awaitWhole(after, lost)
	if status := s.anyStatus(); status.KeepersResting > 0 {
		t.Errorf("status takes the reserve for trouble: %q", status.Warnings)
	}

	third.stop()
	s.await("the member to work again", func() bool { return s.isWorking(s.keeper) })
}
