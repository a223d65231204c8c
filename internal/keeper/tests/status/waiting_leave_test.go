package status_test

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// The group has every invited host. Guests are free, but may not take the first seat.
func TestStatusWarnsOfALeaveThatWaitsForAnInvitedHost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartClosedSwarmOf(t, 4, 4)
		f := s.Put(rig.OwnGroup)
		s.AddGuest()
		s.AddGuest()
		time.Sleep(2 * s.Deadline.Grace())
		leaver := s.AwaitWhole(f)[0]
		leaver.Stop()
		leaver.Leaving = true
		s.Start(leaver)
		time.Sleep(2 * time.Duration(s.Deadline))
		account, err := api.AccountOf.Do(t.Context(), rpctest.Client(t, leaver.Self), s.Keeper.Peer(), api.AccountRequest{})
		if s.Must(err); account.Seats == 0 {
			t.Fatal("the host has left")
		}
		if status := s.AnyStatus(); !rig.Warns(status, "leaving") || !rig.Warns(status, "private invitation") {
			t.Errorf("the host still has its seat, and the warnings are %q", status.Warnings)
		}
		s.AddHost()
		s.AwaitWhole(f, leaver)
		s.AwaitStatus("the warning to end", func(r api.SwarmReport) bool { return !rig.Warns(r, "leaving") })
	})
}
