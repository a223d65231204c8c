package keeper_test

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// An older copy of the network's folder knows neither the keeper that took the file, nor its code.
func TestShelvesOfACodeThatTheSetLacksAreWarnedOfUntilItIsBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		first, next := s.keeper, s.addKeeper()
		other, err := erasure.NewCode(erasure.Lanes, 3, 6)
		s.must(err)
		lacking := s.network.Set(2, other, quorumtest.Deadline, first.self.ID())
		time.Sleep(s.deadline.Grace()) // for the hosts to hear of it
		s.keeper = next
		s.announce(lacking)
		stop(first, next)
		s.erase(first)
		s.erase(next)
		first.etcd.SetRunning(true)
		s.start(next)
		s.client = s.clientOf(s.operator)
		s.awaitWarning("shelves whose code the network's set lacks")

		set, err := lacking.Open(s.network.Admin.Network())
		s.must(err)
		set.Number, set.EarlierCodes = 3, []erasure.Code{s.code}
		s.announce(identity.SignSet(s.network.Admin, set))
		s.awaitWhole(s.f)
	})
}
