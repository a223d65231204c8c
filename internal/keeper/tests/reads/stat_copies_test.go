package reads_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B2060.
func TestAFileThatLivesOnCopiesIsNotCalledLostWhenTheQuorumReturns(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStoredOnCopies(t)
		s.Keeper.Etcd.SetRunning(true)
		s.Must(s.CalledLostWithin(time.Duration(s.Deadline)))
		s.AwaitWhole(s.F)
		s.AwaitFile(s.F)
	})
}

// B2060: a copy's host has the grace that a holder has, whether or not the keeper knows of its copy.
func TestAFileIsNotCalledLostBeforeItsCopiesAreFound(t *testing.T) {
	t.Parallel()
	for name, forgets := range map[string]bool{"forgotten": true, "known": false} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newStoredOnCopies(t)
			copies := slices.DeleteFunc(slices.Clone(s.Spare), func(h *rig.Node) bool { return len(s.ShelvesOn(h)) == 0 })
			for _, h := range copies[s.Code.K:] {
				s.DeleteShelves(h)
			}
			copies[0].Stop()
			if forgets {
				s.Keeper.Stop()
				s.Start(s.Keeper)
			}
			s.Keeper.Etcd.SetRunning(true)
			s.Must(s.CalledLostWithin(s.Deadline.Grace() * 4 / 5))
			if s.CalledLostWithin(s.Deadline.Grace()) == nil {
				t.Error("the file is not called lost once the host of its kth copy is gone")
			}
			s.Start(copies[0])
			s.AwaitFile(s.F)
		})
	}
}

// B2060: this keeper ran all through the outage, so it had heard every host in this generation.
func TestAFileThatAnotherKeeperHadCopiedIsNotCalledLost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		id := s.ShelfOf(s.F, 0)
		s.AwaitSealed(s.Holders[0], id)
		time.Sleep(time.Duration(s.Deadline))
		s.Keeper.Etcd.SetRunning(false)
		time.Sleep(s.Deadline.Grace())
		for i, to := range s.Spare[:s.Code.K] {
			id.Index = i
			label := group.Label{Mark: s.MarkOf(s.Holders[i]), Shelf: id, Code: s.Code, Host: to.Self.ID(), Order: 9}
			_, err := rig.AskAsKeeper(s.Swarm, api.OpenShelf, to, identity.Sign(s.Network.Keeper(), label))
			s.Must(err)
			_, err = rig.AskAsKeeper(s.Swarm, api.CopySlots, to, api.CopyOrder{Shelf: id, Places: s.Describe(s.Holders[i], id).Places, From: s.Holders[i].Peer()})
			s.Must(err)
		}
		s.Spare[0].Stop()
		s.Keeper.Etcd.SetRunning(true)
		for _, h := range s.Holders {
			h.Stop()
			s.DeleteShelves(h)
			s.Start(h)
		}
		s.Must(s.CalledLostWithin(s.Deadline.Grace() * 4 / 5))
		s.Start(s.Spare[0])
		s.AwaitFile(s.F)
	})
}

// newStoredOnCopies returns a swarm with no quorum, whose file's holders have all lost their shelves, each after the last was copied.
func newStoredOnCopies(t *testing.T) rig.Stored {
	s := rig.NewStored(t)
	s.AddHosts(s.Code.N)
	s.Spare = s.HostsBut(s.Holders...)
	time.Sleep(s.Deadline.Grace())
	s.Keeper.Etcd.SetRunning(false)
	s.AwaitWarning("no session")
	for i, h := range s.Holders {
		s.DeleteShelves(h)
		time.Sleep(time.Duration(s.Deadline))
		if copies := slices.DeleteFunc(slices.Clone(s.Spare), func(h *rig.Node) bool { return len(s.ShelvesOn(h)) == 0 }); len(copies) <= i {
			t.Fatalf("%d shelves are lost, and %d copied", i+1, len(copies))
		}
	}
	s.AwaitFile(s.F)
	return s
}
