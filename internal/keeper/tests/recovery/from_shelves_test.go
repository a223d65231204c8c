package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAShelfRebuiltInsideTheGraceTakesNoSeatFromALostCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const deadline = settings.Deadline(time.Minute)
		s := rig.NewSwarmWith(t, deadline)
		f := s.Put(3 << 20)
		holders, c := s.AwaitWhole(f), rpctest.Client(t, s.Network.Keeper())
		shelf := s.ShelfOf(f, 0)

		holders[0].Stop()
		silent := time.Now()
		s.Await("an early rebuild", func() bool {
			return slices.ContainsFunc(s.Hosts, func(h *rig.Node) bool {
				p, _ := api.AwaitRebuild.Do(t.Context(), c, h.Peer(), api.RebuildWait{Shelf: shelf})
				return p.Done || time.Since(silent) > deadline.Grace()
			})
		})
		s.Keeper.Stop()
		if time.Since(silent) > deadline.Grace() {
			t.Fatal("no shelf was rebuilt inside the grace")
		}
		for _, h := range s.Hosts { // so that none says that it is still building
			h.Stop()
			s.Start(h)
		}
		s.Erase(s.Keeper)
		s.Start(s.Keeper)

		s.AwaitComplete()
		if now := s.AwaitWhole(f); !slices.Equal(now, holders) {
			t.Fatal("a seat changed hands")
		}
	})
}

func TestALostCatalogGivesASeatToTheHostThatItHadMovedTo(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(3 << 20)
		old, shelf := s.AwaitWhole(f)[0], s.ShelfOf(f, 0)
		old.Stop()
		var holders []*rig.Node
		s.Await("the move", func() bool { holders = s.AwaitWhole(f); return holders[0] != old })
		s.Await("the assignment", func() bool {
			label, err := s.Describe(holders[0], shelf).Label.Peek()
			return err == nil && label.Assigned
		})

		s.Keeper.Stop()
		s.Start(old)
		s.Erase(s.Keeper)
		s.Start(s.Keeper)
		s.AwaitComplete()
		if now := s.AwaitWhole(f); !slices.Equal(now, holders) {
			t.Fatal("a seat changed hands")
		}
	})
}

func TestShelvesThatARevokedKeeperSignedCanStillRebuildTheCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(3 << 20)
		holders, stolen := s.AwaitWhole(f), s.Network.Keeper()
		c := rpctest.Client(t, s.Network.Keeper())
		describe := func(index int) api.Description {
			d, err := api.Describe.Do(t.Context(), c, holders[index].Peer(), s.ShelfOf(f, index))
			s.Must(err)
			return d
		}
		for i, h := range holders {
			label, err := describe(i).Label.Peek()
			s.Must(err)
			label.Mark.Revision++
			_, err = api.OpenShelf.Do(t.Context(), c, h.Peer(), identity.Sign(stolen, label))
			s.Must(err)
		}

		s.Revoke(stolen.ID())
		for i := range holders {
			s.Await("the label to be signed again", func() bool { return !slices.Equal(describe(i).Label.Cert, identity.Sign(stolen, group.Mark{}).Cert) })
		}
		s.Keeper.Stop()
		s.Erase(s.Keeper)
		s.Start(s.Keeper)
		s.AwaitFile(f)
	})
}

// The former holders bring old assignments to the second catalog, and the present ones are late.
func TestOldAssignmentsLoseNoFileThroughTwoLossesOfTheCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.AddHost() // so that n are left when the present holders are off
		present := s.LoseCatalogAndRebuild(s.Most...)
		second := s.Put(1000)
		time.Sleep(s.Deadline.Grace()) // for the hosts to be told
		rig.Stop(s.Keeper)
		rig.Stop(present...)
		for _, h := range s.Most {
			s.Start(h)
		}
		s.LoseCatalog()
		s.AwaitWhole(s.F, present...)
		for _, h := range present {
			s.Start(h)
		}
		s.AwaitAllWell(s.F, second)
	})
}

// After a lost catalog nobody knows who held such a seat, so no host's record dates its loss.
func TestTheAgeOfAVacantSeatOutlivesItsKeeper(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		holders := s.AwaitWhole(s.Put(rig.OwnGroup))
		time.Sleep(s.Deadline.Grace()) // until the shelves have their packing list
		for _, h := range holders[1:] {
			h.Stop()
		}
		s.LoseCatalog()
		s.AwaitWarning("oldest loss")

		s.Keeper.Stop()
		s.Start(s.Keeper)
		restarted := time.Now()
		s.AwaitWarning("oldest loss")
		if took := time.Since(restarted); took >= s.Deadline.LossLimit() {
			t.Errorf("after a restart, the warning came back only after %v", took)
		}
	})
}

func TestAKeeperWithAnEmptyDiskGetsEveryFileBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		files := []rig.File{s.Put(0), s.Put(3 << 20), s.Put(1000)}
		s.Keeper.Stop()
		s.Erase(s.Keeper)
		dead := s.Hosts[0]
		dead.Stop()
		s.Start(s.Keeper)
		for _, f := range files {
			s.AwaitFile(f)
			s.AwaitWhole(f, dead)
		}
	})
}
