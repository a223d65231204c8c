package recovery_test

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// An older copy of the network's folder knows neither the keeper that took the file, nor its code.
func TestShelvesOfACodeThatTheSetLacksAreWarnedOfUntilItIsBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		first, next := s.Keeper, s.AddKeeper()
		other, err := erasure.NewCode(erasure.Lanes, 3, 6)
		s.Must(err)
		lacking := s.Network.Set(2, other, quorumtest.Deadline, first.Self.ID())
		time.Sleep(s.Deadline.Grace()) // for the hosts to hear of it
		s.Keeper = next
		s.Announce(lacking)
		rig.Stop(first, next)
		s.Erase(first)
		s.Erase(next)
		first.Etcd.SetRunning(true)
		s.Start(next)
		s.Client = s.ClientOf(s.Operator)
		s.AwaitWarning("shelves whose code the network's set lacks")

		set, err := lacking.Open(s.Network.Admin.Network())
		s.Must(err)
		set.Number, set.EarlierCodes = 3, []erasure.Code{s.Code}
		s.Announce(identity.SignSet(s.Network.Admin, set))
		s.AwaitWhole(s.F)
	})
}
