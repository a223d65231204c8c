package keeper_test

import (
	"errors"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestARemovedKeeperThatStillRunsWorksOnceASetBringsItBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		second, admin := s.addKeeper(), rpctest.Client(t, s.network.Admin)
		for _, set := range []identity.SignedSet{s.network.Set(2, s.code, s.deadline, second.self.ID()), s.network.Set(3, s.code, s.deadline)} {
			_, _ = api.AnnounceSet.Do(t.Context(), admin, second.peer(), set) // It adopts the set, but cannot confirm it.
			s.announce(set)
			time.Sleep(s.deadline.Grace())
		}
		var idle error
		if !s.isWorking(second) {
			idle = errors.New("it does not work until it is restarted")
		}
		knownbug.Shows(t, "B2434", idle)
	})
}
