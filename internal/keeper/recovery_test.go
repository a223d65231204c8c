package keeper_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAShelfRebuiltInsideTheGraceTakesNoSeatFromALostCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const deadline = settings.Deadline(time.Minute)
		s := newSwarmWith(t, deadline)
		f := s.put(3 << 20)
		holders, c := s.awaitWhole(f), rpctest.Client(t, s.network.Keeper())
		shelf := s.shelfOf(f, 0)

		holders[0].stop()
		silent := time.Now()
		s.await("an early rebuild", func() bool {
			return slices.ContainsFunc(s.hosts, func(h *node) bool {
				p, _ := api.AwaitRebuild.Do(t.Context(), c, h.peer(), api.RebuildWait{Shelf: shelf})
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

		s.awaitComplete()
		if now := s.awaitWhole(f); !slices.Equal(now, holders) {
			t.Fatal("a seat changed hands")
		}
	})
}

func TestALostCatalogGivesASeatToTheHostThatItHadMovedTo(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(3 << 20)
		old, shelf := s.awaitWhole(f)[0], s.shelfOf(f, 0)
		old.stop()
		var holders []*node
		s.await("the move", func() bool { holders = s.awaitWhole(f); return holders[0] != old })
		s.await("the assignment", func() bool {
			label, err := s.describe(holders[0], shelf).Label.Peek()
			return err == nil && label.Assigned
		})

		s.keeper.stop()
		s.start(old)
		s.erase(s.keeper)
		s.start(s.keeper)
		s.awaitComplete()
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
		c := rpctest.Client(t, s.network.Keeper())
		describe := func(index int) api.Description {
			d, err := api.Describe.Do(t.Context(), c, holders[index].peer(), s.shelfOf(f, index))
			s.must(err)
			return d
		}
		for i, h := range holders {
			label, err := describe(i).Label.Peek()
			s.must(err)
			label.Mark.Revision++
			_, err = api.OpenShelf.Do(t.Context(), c, h.peer(), identity.Sign(stolen, label))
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
	found, err := api.Lookup.Do(s.Context(), rpctest.Client(s.T, s.operator), s.keeper.peer(), api.LookupRequest{CIDs: []client.ContentID{f.cid}})
	s.must(err)
	return group.ShelfID{Group: found[0].Locations[0].Group, Index: index}
}

// awaitComplete waits until the keeper stops waiting for hosts by itself, and then runs end-wait.
func (s *swarm) awaitComplete() {
	s.Helper()
	if s.awaitSure(); s.endWait().CatalogLost {
		s.awaitCatalogLost()
	} else {
		s.awaitNotFound()
	}
}

func (s *swarm) awaitCatalogLost() {
	s.Helper()
	s.await("a miss to be put down to the lost catalog", func() bool {
		_, err := s.client.Stat(s.Context(), client.ContentID{1})
		if client.CodeOf(err) == client.NotFound {
			s.Fatalf("a catalog that was lost says: %v", err)
		}
		return errors.Is(err, client.ErrCatalogLost)
	})
}

func (s *swarm) awaitSure() api.SwarmReport {
	s.Helper()
	return s.awaitStatus("the wait for hosts to end", func(r api.SwarmReport) bool { return r.Complete && !r.AwaitsHosts })
}

func (s *swarm) awaitNotFound() {
	s.Helper()
	s.await("a miss to be sure", func() bool {
		_, err := s.client.Stat(s.Context(), client.ContentID{1})
		return client.CodeOf(err) == client.NotFound
	})
}

// The former holders bring old assignments to the second catalog, and the present ones are late.
func TestOldAssignmentsLoseNoFileThroughTwoLossesOfTheCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.addHost() // so that n are left when the present holders are off
		present := s.loseCatalogAndRebuild(s.most...)
		second := s.put(1000)
		time.Sleep(s.deadline.Grace()) // for the hosts to be told
		stop(s.keeper)
		stop(present...)
		for _, h := range s.most {
			s.start(h)
		}
		s.loseCatalog()
		s.awaitWhole(s.f, present...)
		for _, h := range present {
			s.start(h)
		}
		s.awaitAllWell(s.f, second)
	})
}

// After a lost catalog nobody knows who held such a seat, so no host's record dates its loss.
func TestTheAgeOfAVacantSeatOutlivesItsKeeper(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		holders := s.awaitWhole(s.put(ownGroup))
		time.Sleep(s.deadline.Grace()) // until the shelves have their packing list
		for _, h := range holders[1:] {
			h.stop()
		}
		s.loseCatalog()
		s.awaitWarning("oldest loss")

		s.keeper.stop()
		s.start(s.keeper)
		restarted := time.Now()
		s.awaitWarning("oldest loss")
		if took := time.Since(restarted); took >= s.deadline.LossLimit() {
			t.Errorf("after a restart, the warning came back only after %v", took)
		}
	})
}
