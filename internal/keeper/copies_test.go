package keeper_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// These tests are of a file that has been stored twice.

// soundSourcesIn returns how many sources a keeper vouches for, of a file's copy in one group.
func (s *swarm) soundSourcesIn(id group.ID, f file) (n int) {
	c := rpctest.Client(s.T, s.operator)
	defer c.Close()
	found, err := api.Lookup.Do(s.Context(), c, s.keeper.peer(), api.LookupRequest{CIDs: []slot.ContentID{f.cid}})
	s.must(err)
	for _, loc := range found[0].Locations {
		if loc.Group == id {
			n += len(slices.DeleteFunc(loc.Sources, func(source api.Source) bool { return source.Doubtful }))
		}
	}
	return n
}

// The new copy may be on hosts that collude, or be lost in its turn.
func TestALostCopyIsStillRepairedAfterItsFileWasStoredAgain(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(1000)
		holders, first := s.awaitWhole(f), s.shelfOf(f, 0).Group
		for _, h := range holders[1:] {
			h.stop()
		}
		s.awaitStatus("the file to be lost", func(r api.SwarmReport) bool { return r.SlotsLost == 3 })
		s.putAgain(f)
		s.awaitStatus("the loss to end", func(r api.SwarmReport) bool { return r.SlotsLost == 0 })
		time.Sleep(s.deadline.Grace())

		s.start(holders[1])
		s.await("the first copy to be whole", func() bool { return s.soundSourcesIn(first, f) == s.code.N })
	})
}
