package keeper_test

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// etcd's files are allocated ahead, so it goes on taking writes for a while.
func (s *swarm) fillKeepersDisk() (free func()) {
	index := s.keeper.memory.index
	index.SetCapacity(1)
	return func() { index.SetCapacity(64 << 30) }
}

func TestAKeeperWithAFullDiskStillServesAndRepairsWhatItAcknowledged(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(1000)
		free := s.fillKeepersDisk()
		holders := s.awaitWhole(f)
		time.Sleep(time.Duration(s.deadline)) // Its group is sealed, and its entry leaves etcd.
		s.must(s.client.Get(t.Context(), f.cid, io.Discard))
		s.deleteShelves(holders[0])
		s.await("the slot to be rebuilt", func() bool {
			now := s.holders(f)[0]
			return now != nil && len(s.shelvesOn(now)) > 0
		})

		s.keeper.etcd.SetRunning(false) // The mirror is loaded afresh.
		time.Sleep(2 * s.deadline.Session())
		s.keeper.etcd.SetRunning(true)
		time.Sleep(2 * s.deadline.Session())
		s.must(s.client.Get(t.Context(), f.cid, io.Discard))

		free()
		s.awaitComplete()
		s.awaitAllWell(f, s.put(1000))
	})
}

// It could not find the file after a restart, as etcd does not start on a full disk.
func TestAKeeperWithAFullDiskGivesNoTicket(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.put(1000)
		s.fillKeepersDisk()
		time.Sleep(2 * s.deadline.HealthCheck())
		entry, _ := s.encode(random(1000))
		_, err := s.byHand(s.operator).tryOffer(api.OfferRequest{Files: []slot.Entry{entry}})
		if err == nil || !strings.Contains(err.Error(), "disk") {
			t.Errorf("the offer of a new file: %v", err)
		}
	})
}
