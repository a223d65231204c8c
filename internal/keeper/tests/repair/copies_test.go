package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// These tests are of a file that has been stored twice.

// soundSourcesIn returns how many sources a keeper vouches for, of a file's copy in one group.
func soundSourcesIn(s *rig.Swarm, id group.ID, f rig.File) (n int) {
	c := rpctest.Client(s.T, s.Operator)
	defer c.Close()
	found, err := api.Lookup.Do(s.Context(), c, s.Keeper.Peer(), api.LookupRequest{CIDs: []slot.ContentID{f.Cid}})
	s.Must(err)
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
		s := rig.NewSwarm(t)
		f := s.Put(1000)
		holders, first := s.AwaitWhole(f), s.ShelfOf(f, 0).Group
		for _, h := range holders[1:] {
			h.Stop()
		}
		s.AwaitStatus("the file to be lost", func(r api.SwarmReport) bool { return r.SlotsLost == 3 })
		s.PutAgain(f)
		s.AwaitStatus("the loss to end", func(r api.SwarmReport) bool { return r.SlotsLost == 0 })
		time.Sleep(s.Deadline.Grace())

		s.Start(holders[1])
		s.Await("the first copy to be whole", func() bool { return soundSourcesIn(s, first, f) == s.Code.N })
	})
}

func TestTwoCopiesOfOneRootAreRebuiltFromEachOther(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f, stopped := rig.SplitCopies(t)
		s.WantReadNow(f)
		s.AddHosts(4)
		s.AwaitWhole(f, stopped...)
		s.WantReadNow(f)
	})
}

// A store that is tried twice leaves two copies with one root, so their slots are the same.
func TestKSlotsThatAreSplitBetweenTwoCopiesGiveTheFileBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		first := s.Holders
		rig.Stop(first[1:]...)
		s.AwaitStatus("the file to be lost", func(r api.SwarmReport) bool { return r.SlotsLost == 3 })
		s.PutAgain(s.F)
		second := s.AwaitWhole(s.F, first[1:]...)

		other := second[slices.IndexFunc(second, func(h *rig.Node) bool { return h != first[0] && h != second[1] })]
		rig.Stop(s.HostsBut(other)...)
		s.Start(first[1])
		s.Await("the host to be back", func() bool { return s.Standing(first[1]) == api.Good })
		s.WantReadNow(s.F)
	})
}
