package keeper_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B2060.
func TestAFileThatLivesOnCopiesIsNotCalledLostWhenTheQuorumReturns(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStoredOnCopies(t)
		s.keeper.etcd.SetRunning(true)
		s.must(s.calledLostWithin(time.Duration(s.deadline)))
		s.awaitWhole(s.f)
		s.awaitFile(s.f)
	})
}

// B2060: a copy's host has the grace that a holder has, whether or not the keeper knows of its copy.
func TestAFileIsNotCalledLostBeforeItsCopiesAreFound(t *testing.T) {
	t.Parallel()
	for name, forgets := range map[string]bool{"forgotten": true, "known": false} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newStoredOnCopies(t)
			copies := slices.DeleteFunc(slices.Clone(s.spare), func(h *node) bool { return len(s.shelvesOn(h)) == 0 })
			for _, h := range copies[s.code.K:] {
				s.deleteShelves(h)
			}
			copies[0].stop()
			if forgets {
				s.keeper.stop()
				s.start(s.keeper)
			}
			s.keeper.etcd.SetRunning(true)
			s.must(s.calledLostWithin(s.deadline.Grace() * 4 / 5))
			if s.calledLostWithin(s.deadline.Grace()) == nil {
				t.Error("the file is not called lost once the host of its kth copy is gone")
			}
			s.start(copies[0])
			s.awaitFile(s.f)
		})
	}
}

// B2060: this keeper ran all through the outage, so it had heard every host in this generation.
func TestAFileThatAnotherKeeperHadCopiedIsNotCalledLost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		id := s.shelfOf(s.f, 0)
		s.awaitSealed(s.holders[0], id)
		time.Sleep(time.Duration(s.deadline))
		s.keeper.etcd.SetRunning(false)
		time.Sleep(s.deadline.Grace())
		for i, to := range s.spare[:s.code.K] {
			id.Index = i
			label := group.Label{Mark: s.markOf(s.holders[i]), Shelf: id, Code: s.code, Host: to.self.ID(), Order: 9}
			_, err := askAsKeeper(s.swarm, api.OpenShelf, to, identity.Sign(s.network.Keeper(), label))
			s.must(err)
			_, err = askAsKeeper(s.swarm, api.CopySlots, to, api.CopyOrder{Shelf: id, Places: s.describe(s.holders[i], id).Places, From: s.holders[i].peer()})
			s.must(err)
		}
		s.spare[0].stop()
		s.keeper.etcd.SetRunning(true)
		for _, h := range s.holders {
			h.stop()
			s.deleteShelves(h)
			s.start(h)
		}
		s.must(s.calledLostWithin(s.deadline.Grace() * 4 / 5))
		s.start(s.spare[0])
		s.awaitFile(s.f)
	})
}

// newStoredOnCopies returns a swarm with no quorum, whose file's holders have all lost their shelves, each after the last was copied.
func newStoredOnCopies(t *testing.T) stored {
	s := newStored(t)
	s.addHosts(s.code.N)
	s.spare = s.hostsBut(s.holders...)
	time.Sleep(s.deadline.Grace())
	s.keeper.etcd.SetRunning(false)
	s.awaitWarning("no session")
	for i, h := range s.holders {
		s.deleteShelves(h)
		time.Sleep(time.Duration(s.deadline))
		if copies := slices.DeleteFunc(slices.Clone(s.spare), func(h *node) bool { return len(s.shelvesOn(h)) == 0 }); len(copies) <= i {
			t.Fatalf("%d shelves are lost, and %d copied", i+1, len(copies))
		}
	}
	s.awaitFile(s.f)
	return s
}

// calledLostWithin calls stat for a while, and returns an error as soon as it says that the file is lost.
func (s stored) calledLostWithin(limit time.Duration) error {
	for start := time.Now(); time.Since(start) < limit; time.Sleep(s.deadline.Retry()) {
		if report, err := s.client.Stat(s.Context(), s.f.cid); err == nil && report.State == api.FileLost {
			return fmt.Errorf("after %v, stat says lost", time.Since(start))
		}
	}
	return nil
}
