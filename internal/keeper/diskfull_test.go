package keeper_test

import (
	"io"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk"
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

// cannotGrow is a full disk on which only one file needs a new block.
type cannotGrow struct {
	disk.FS
	name string
}

type fullFile struct{ disk.File }

func (fullFile) WriteAt([]byte, int64) (int, error) { return 0, syscall.ENOSPC }

func (d cannotGrow) Open(name string) (disk.File, error) {
	f, err := d.FS.Open(name)
	if err == nil && name == d.name {
		f = fullFile{f}
	}
	return f, err
}

func TestAKeeperWhoseDiskFillsForgetsNoFileAtARestart(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.keeper.stop()
		s.keeper.index = cannotGrow{s.keeper.memory.index, "headers"}
		s.start(s.keeper)
		f := s.put(1000)
		time.Sleep(time.Duration(s.deadline)) // Its group is sealed, and its entry leaves etcd.
		s.keeper.stop()
		s.start(s.keeper)
		synctest.Wait()
		s.keeper.etcd.SetRunning(false) // before it has a leader, as it does not start on a full disk
		time.Sleep(s.deadline.Grace())
		s.must(s.client.Get(t.Context(), f.cid, io.Discard))
	})
}
