package witnesses_test

import (
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// freezeDisks makes all but the reads of some hosts hang. A store would wait for a lock there, which stops the fake clock.
// So the tests set a quota, which needs the witnesses just as much.
func freezeDisks(hosts []*rig.Node) (thaw func()) {
	thawed := make(chan struct{})
	for _, h := range hosts {
		h.Memory.Files.SetHook(func(op disktest.Op) error {
			if op != disktest.Open && op != disktest.Read {
				<-thawed
			}
			return nil
		})
	}
	return sync.OnceFunc(func() { close(thawed) })
}

func wantNoMarkSaved(s *rig.Swarm) {
	if s.SetQuota(1<<20) == nil {
		s.Fatal("the witnesses have saved a mark")
	}
}

// B2101.
func TestWritesGoOnThoughTheDisksOfMostWitnessesHang(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartClosedSwarmOf(t, 4, 7)
		time.Sleep(s.Deadline.Grace())
		defer freezeDisks(s.Hosts[:4])()
		wantNoMarkSaved(s)
		time.Sleep(time.Duration(s.Deadline))
		s.Must(s.SetQuota(1 << 30))
	})
}

func TestWritesGoOnAsSoonAsTheDisksOfAllWitnessesDo(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartUnfoundedSwarm(t, rpctest.NewNetwork(), 4, 5, settings.DefaultDeadline, false)
		time.Sleep(s.Deadline.Grace())
		thaw := freezeDisks(s.Hosts)
		defer thaw()
		wantNoMarkSaved(s)
		time.Sleep(4 * s.Deadline.CallTimeout())
		thaw()
		time.Sleep(s.Deadline.CallTimeout())
		s.Must(s.SetQuota(1 << 30))
	})
}

// B2103
func TestAWitnessThatComesBackEmptyMakesNoKeeperSure(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartClosedSwarmOf(t, 4, 5)
		time.Sleep(s.Deadline.Grace())
		rig.Stop(s.Hosts[2:]...)
		time.Sleep(s.Deadline.HeardLately() + s.Deadline.Beat())
		s.Erase(s.Hosts[2])
		s.Start(s.Hosts[2])
		for range 40 {
			if s.AnyStatus().Complete {
				t.Fatal("the keeper is sure")
			}
			time.Sleep(s.Deadline.Beat() / 2)
		}
		s.Start(s.Hosts[3])
		s.AwaitSure()
	})
}

// Other keepers may have stored files with them meanwhile.
func TestStatusAsksForTheAdminIfHalfOfTheHostsReturnLateAndEmpty(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartClosedSwarmOf(t, 6, 6)
		s.Write(s.OpenName("n"), rig.Contents{"a": ""})
		time.Sleep(s.Deadline.Grace())
		half := s.Hosts[:3]
		rig.Stop(half...)
		time.Sleep(s.Deadline.HeardLately())
		for _, h := range half {
			s.Erase(h)
		}
		s.StartEach(half)
		time.Sleep(2 * time.Duration(s.Deadline))
		s.WantNoDenial()
		s.AwaitWarning("empty disks")
		_, err := s.OpenName("n").Snapshot(client.WithoutRetries(t.Context()))
		knownbug.Shows(t, "B2072", err)
	})
}

// B2072. The keeper runs throughout, and fewer than n-k hosts are touched.
func TestNamesGoOnAfterHalfOfTheHostsReturnAtOnce(t *testing.T) {
	for name, emptied := range map[string]bool{"with their disks": false, "with empty disks": true} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.StartClosedSwarmOf(t, 6, 6)
			s.Write(s.OpenName("n"), rig.Contents{"a": ""})
			time.Sleep(s.Deadline.Grace())
			half := s.Hosts[:3]
			rig.Stop(half...)
			if emptied {
				for _, h := range half {
					s.Erase(h)
				}
			}
			s.StartEach(half)
			time.Sleep(2 * time.Duration(s.Deadline))
			for _, h := range half {
				s.Await("the host to be good", func() bool { return s.Standing(h) == api.Good })
			}
			_, err := s.OpenName("n").Snapshot(client.WithoutRetries(t.Context()))
			s.Must(err)
		})
	}
}
