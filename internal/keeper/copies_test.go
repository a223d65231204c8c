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

// splitCopies leaves each of two copies of a file with one slot, and the two with different indexes.
// It returns the hosts that it has stopped.
func splitCopies(t *testing.T) (s *swarm, f file, stopped []*node) {
	s = newSwarm(t)
	s.addHost()
	s.awaitGoodHosts()
	s.addWitnesses()
	f = s.put(1000)
	first := s.awaitWhole(f)
	// The second copy goes to the other four hosts.
	stop(first...)
	s.awaitStatus("the first copy to be lost", func(r api.SwarmReport) bool { return r.SlotsLost == 4 })
	s.put(2000) // so that the copies have different offsets
	s.putAgain(f)
	second := s.awaitWhole(f)
	stop(second[1:]...)
	s.start(first[1])
	return s, f, slices.Concat(first[:1], first[2:], second[1:])
}

func TestTwoCopiesOfOneRootAreRebuiltFromEachOther(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f, stopped := splitCopies(t)
		s.wantReadNow(f)
		s.addHosts(4)
		s.awaitWhole(f, stopped...)
		s.wantReadNow(f)
	})
}
