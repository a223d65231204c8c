package keeper_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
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

func TestAFileIsNotCalledLostBeforeItsCopiesAreFound(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStoredOnCopies(t)
		stop(s.spare...)
		s.keeper.stop() // so that it forgets the copies
		s.start(s.keeper)
		s.keeper.etcd.SetRunning(true)
		wrong := s.calledLostWithin(time.Duration(s.deadline))
		for _, h := range s.spare {
			s.start(h)
		}
		s.awaitFile(s.f)
		knownbug.Shows(t, "B2060", wrong)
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
