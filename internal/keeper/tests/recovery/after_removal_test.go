package recovery_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/recovery/generation"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// removeSomeKeeper returns a swarm whose hosts take a tenth of a grace to show their shelves, once a keeper's removal has been confirmed.
func removeSomeKeeper(t *testing.T) *rig.Swarm {
	s := rig.NewPatientSwarm(t)
	s.Put(1000)
	for _, h := range s.Hosts {
		front := s.PutFrontOn(h)
		api.Inventory.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, req api.InventoryRequest) ([]api.Holding, error) {
			time.Sleep(s.Deadline.Grace() / 10)
			return api.Inventory.Do(ctx, front.Client, front.Real, req)
		})
	}
	s.AwaitNotFound()
	s.AwaitStatus("a report from after the founding", func(r api.SwarmReport) bool { return !rig.Warns(r, "end-wait") })
	s.Announce(s.Network.Set(2, s.Code, s.Deadline, s.Network.Keeper().ID()))
	return s
}

// B5041.
func TestEndingTheWaitIsNeitherAskedForNorTakenUntilHostsHaveBeenAsked(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := removeSomeKeeper(t)
		for end := time.Now().Add(s.Deadline.Grace() / 2); time.Now().Before(end); time.Sleep(s.Deadline.Beat() / 4) {
			if r := s.AnyStatus(); r.AwaitsAdmin || rig.Warns(r, "end-wait") {
				t.Errorf("status warns %q", r.Warnings)
			}
			if ended, _ := s.TryEndWait(api.EndWaitRequest{AcceptLoss: true}); ended.CatalogLost {
				t.Fatalf("the wait has ended: %+v", ended)
			}
		}
		time.Sleep(s.Deadline.Grace())
		s.AwaitNotFound()
	})
}

func TestEndingTheWaitIsAskedForOnceHostsAreAwayAfterARemoval(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.AwaitNotFound()
		rig.Stop(s.Holders[:s.Code.K]...)
		s.Announce(s.Network.Set(2, s.Code, s.Deadline, s.Network.Keeper().ID()))
		s.AwaitStatus("a request for the admin's word", func(r api.SwarmReport) bool { return r.AwaitsAdmin && rig.Warns(r, "end-wait --yes") })
		if ended := s.EndWait(); !ended.CatalogLost || ended.HostsUnheard != s.Code.K {
			t.Errorf("ending the wait gives %+v", ended)
		}
	})
}

// B5041.
func TestANeedlessRestoreIsRefusedJustAfterARemoval(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := removeSomeKeeper(t)
		time.Sleep(s.Deadline.Grace() / 20)
		ip, _, _ := net.SplitHostPort(s.Keeper.Addr)
		second := s.NewNode(s.Network.Keeper(), net.JoinHostPort(ip, "0"))
		second.Restored = true
		ctx, cancel := context.WithTimeout(t.Context(), s.Deadline.Grace())
		defer cancel()
		if err := s.RunKeeper(second, s.Cluster)(ctx, s.Listen(second)); !errors.Is(err, generation.ErrNeedlessRestore) {
			t.Fatalf("the keeper ended with %v", err)
		}
		time.Sleep(s.Deadline.Grace())
		s.AwaitNotFound()
	})
}

// recoverName returns a swarm whose catalog has been lost, and whose one name has been resumed since.
func recoverName(t *testing.T) *rig.Swarm {
	s := rig.NewSwarm(t)
	s.Write(s.OpenName("n"), rig.Contents{"a": "1"})
	s.LoseCatalog()
	s.AwaitSure()
	s.EndWait()
	s.Resume(1)
	return s
}

func addRestoredKeeper(s *rig.Swarm) {
	ip, _, _ := net.SplitHostPort(s.Keeper.Addr)
	late := s.NewNode(s.Network.Keeper(), net.JoinHostPort(ip, "0"))
	late.Restored, late.Run = true, s.RunKeeper(late, s.Cluster)
	s.Start(late)
	s.Await("the late keeper to work", func() bool { return s.IsWorking(late) })
	time.Sleep(s.Deadline.Grace())
}

// B5162. The runbook has each keeper started with --restored, and one machine may be ready long after the others.
func TestAKeeperThatIsRestoredAfterTheRecoveryLosesNothingMore(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := recoverName(t)
		addRestoredKeeper(s)
		if r := s.AwaitSure(); r.AwaitsAdmin {
			t.Errorf("status warns %q", r.Warnings)
		}
		s.Write(s.OpenName("n"), rig.Contents{"a": "2"})
	})
}

// B5163. The disks from which the catalog has started since its last loss may be the backup that the admin means.
func TestARestoreCountsOnACatalogThatHasRestartedSinceItsLoss(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := recoverName(t)
		s.RestartAndSettle()
		s.Write(s.OpenName("n"), rig.Contents{"a": "2"})
		addRestoredKeeper(s)
		s.AwaitNeedsResume("highest version found")
	})
}
