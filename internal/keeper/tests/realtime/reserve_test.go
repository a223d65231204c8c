package realtime_test

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
)

// It needs a real member, and so real time.
func TestAMemberLeavesTheWorkToThreePlainKeepers(t *testing.T) {
	s := rig.NewSwarm(t)
	before := s.Put(10_000)
	s.AddKeeper()
	s.AddKeeper()
	if !s.IsWorking(s.Keeper) {
		t.Fatal("the member is in reserve beside two plain keepers")
	}
	third := s.AddKeeper()
	s.Await("the member to go into reserve", func() bool { return !s.IsWorking(s.Keeper) })

	after, lost := s.Put(10_000), s.Holders(before)[0]
	lost.Stop()
	s.AwaitWhole(before, lost)
	s.AwaitWhole(after, lost)
	if status := s.AnyStatus(); status.KeepersResting > 0 {
		t.Errorf("status takes the reserve for trouble: %q", status.Warnings)
	}

	third.Stop()
	s.Await("the member to work again", func() bool { return s.IsWorking(s.Keeper) })
}
