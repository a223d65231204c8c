//go:build !race

// Under the race detector, the test of guests would take a quarter of an hour, and the other only adds a day with no keeper.
// TestOldGuestsTakeNoFileWithANewlyLeakedInvitation runs the same code on fewer hosts.

package long_test

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B2130. By a date, all hosts would be old once the keeper is back.
func TestNewKeysDoNotAgeWhileNoKeeperRuns(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newDayOldSwarm(t)
		time.Sleep(time.Duration(s.Deadline)) // A restart loses the clock's last step.
		strangers := addBoasters(s)
		rig.Stop(s.Keeper)
		time.Sleep(s.Deadline.Day())
		s.Start(s.Keeper)
		s.AwaitGoodHosts()
		s.Must(fileTaken(s, 8, strangers))
	})
}

func TestGuestsTakeNoFileHoweverManyAndOld(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewClosedSwarm(t)
		guests := addBoasters(s)
		s.Must(fileTaken(s, 20, guests))
		time.Sleep(s.Deadline.Day())
		s.Must(fileTaken(s, 20, guests))
	})
}
