package keeper_test

import (
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// freezeDisks makes all but the reads of some hosts hang. A store would wait for a lock there, which stops the fake clock.
// So the tests set a quota, which needs the witnesses just as much.
func freezeDisks(hosts []*node) (thaw func()) {
	thawed := make(chan struct{})
	for _, h := range hosts {
		h.memory.files.SetHook(func(op disktest.Op) error {
			if op != disktest.Open && op != disktest.Read {
				<-thawed
			}
			return nil
		})
	}
	return sync.OnceFunc(func() { close(thawed) })
}

func (s *swarm) wantNoMarkSaved() {
	if s.setQuota(1<<20) == nil {
		s.Fatal("the witnesses have saved a mark")
	}
}

// B2101.
func TestWritesGoOnThoughTheDisksOfMostWitnessesHang(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startClosedSwarmOf(t, 4, 7)
		time.Sleep(s.deadline.Grace())
		defer freezeDisks(s.hosts[:4])()
		s.wantNoMarkSaved()
		time.Sleep(time.Duration(s.deadline))
		s.must(s.setQuota(1 << 30))
	})
}

func TestWritesGoOnAsSoonAsTheDisksOfAllWitnessesDo(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startUnfoundedSwarm(t, rpctest.NewNetwork(), 4, 5, settings.DefaultDeadline, false)
		time.Sleep(s.deadline.Grace())
		thaw := freezeDisks(s.hosts)
		defer thaw()
		s.wantNoMarkSaved()
		time.Sleep(4 * s.deadline.CallTimeout())
		thaw()
		time.Sleep(s.deadline.CallTimeout())
		s.must(s.setQuota(1 << 30))
	})
}

// B2103
func TestAWitnessThatComesBackEmptyMakesNoKeeperSure(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startClosedSwarmOf(t, 4, 5)
		time.Sleep(s.deadline.Grace())
		stop(s.hosts[2:]...)
		time.Sleep(s.deadline.HeardLately() + s.deadline.Beat())
		s.erase(s.hosts[2])
		s.start(s.hosts[2])
		for range 40 {
			if s.anyStatus().Complete {
				t.Fatal("the keeper is sure")
			}
			time.Sleep(s.deadline.Beat() / 2)
		}
		s.start(s.hosts[3])
		s.awaitSure()
	})
}
