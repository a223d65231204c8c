package long_test

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// All the hosts that the first wait is for come back, but they never had this file.
func TestAFileThatIsStoredDuringAWaitIsNotDeniedAfterASecondLoss(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		forget := s.AddForgetfulWitnesses()
		s.AddHost()
		s.AddHost() // so that one has no seat, and is there to bring the news
		rig.Stop(s.Most...)
		s.LoseCatalog()
		s.AwaitWarning("2 of 4 seats")
		rig.Stop(s.Holders...)
		time.Sleep(s.Deadline.Day()) // The hosts that are left have no shelf to show their age.
		second := s.Put(rig.OwnGroup)
		away := s.AwaitWhole(second)
		time.Sleep(s.Deadline.Grace()) // for the hosts to be told
		rig.Stop(s.Keeper)
		rig.Stop(away...)
		forget()
		for _, h := range s.Holders {
			s.Start(h)
		}
		s.LoseCatalog()
		s.WantNeverDenied(second)
	})
}
