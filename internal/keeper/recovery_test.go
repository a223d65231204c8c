package keeper_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/wire"
	"github.com/ferrowood/holdfast/internal/wire/wiretest"
)

func TestAShelfRebuiltInsideTheGraceTakesNoSeatFromALostCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const deadline = settings.Deadline(time.Minute)
		s := newSwarmWith(t, deadline)
		f := s.put(3 << 20)
		holders, c := s.awaitWhole(f), wiretest.Client(t, s.network.Keeper())
		shelf := s.shelfOf(f, 0)

		holders[0].stop()
		silent := time.Now()
		s.await("an early rebuild", func() bool {
			return slices.ContainsFunc(s.hosts, func(h *node) bool {
				p, _ := wire.AwaitRebuild.Do(t.Context(), c, h.peer(), wire.RebuildWait{Shelf: shelf})
				return p.Done || time.Since(silent) > deadline.Grace()
			})
		})
		s.keeper.stop()
		if time.Since(silent) > deadline.Grace() {
			t.Fatal("no shelf was rebuilt inside the grace")
		}
		for _, h := range s.hosts { // so that none says that it is still building
			h.stop()
			s.start(h)
		}
		s.erase(s.keeper)
		s.start(s.keeper)

		s.awaitSure()
		if now := s.awaitWhole(f); !slices.Equal(now, holders) {
			t.Fatal("a seat changed hands")
		}
	})
}

func TestShelvesThatARevokedKeeperSignedCanStillRebuildTheCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(3 << 20)
		holders, stolen := s.awaitWhole(f), s.network.Keeper()
		c := wiretest.Client(t, s.network.Keeper())
		describe := func(index int) wire.Description {
			d, err := wire.Describe.Do(t.Context(), c, holders[index].peer(), s.shelfOf(f, index))
			s.must(err)
			return d
		}
		for i, h := range holders {
			label, err := describe(i).Label.Peek()
			s.must(err)
			label.Mark.Revision++
			_, err = wire.OpenShelf.Do(t.Context(), c, h.peer(), identity.Sign(stolen, label))
			s.must(err)
		}

		s.revoke(stolen.ID())
		for i := range holders {
			s.await("the label to be signed again", func() bool { return !slices.Equal(describe(i).Label.Cert, identity.Sign(stolen, group.Mark{}).Cert) })
		}
		s.keeper.stop()
		s.erase(s.keeper)
		s.start(s.keeper)
		s.awaitFile(f)
	})
}

func (s *swarm) shelfOf(f file, index int) group.ShelfID {
	found, err := wire.Lookup.Do(s.Context(), wiretest.Client(s.T, s.operator), s.keeper.peer(), wire.LookupRequest{CIDs: []client.ContentID{f.cid}})
	s.must(err)
	return group.ShelfID{Group: found[0].Locations[0].Group, Index: index}
}

func (s *swarm) awaitSure() {
	s.await("a miss to be sure", func() bool {
		_, err := s.client.Stat(s.Context(), client.ContentID{1})
		return client.CodeOf(err) == client.NotFound
	})
}
