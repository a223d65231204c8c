package repair_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/keeper"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// These tests are of what stops with the keepers. That costs time, and must never give a wrong answer.

func TestALostSlotIsRebuiltWithoutAQuorum(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		shelf := s.ShelfOf(s.F, 0)
		s.Keeper.Etcd.SetRunning(false)
		s.AwaitWarning("no session")
		s.Holders[0].Stop()
		time.Sleep(time.Duration(s.Deadline))

		if !slices.ContainsFunc(s.Spare, func(h *rig.Node) bool { return len(s.Describe(h, shelf).Places) > 0 }) {
			t.Error("a deadline after the loss, no other host has the slot")
		}

		s.AwaitFile(s.F)
		s.Keeper.Etcd.SetRunning(true)
		s.AwaitWhole(s.F, s.Holders[0])
	})
}

func TestAShelfThatARunningHostDoesNotProveIsRebuiltWithoutAQuorum(t *testing.T) {
	for name, lose := range map[string]func(*rig.Swarm, *rig.Node){
		"it is deleted":   func(s *rig.Swarm, h *rig.Node) { s.DeleteShelves(h) },
		"its host stalls": func(s *rig.Swarm, h *rig.Node) { s.Corrupt(h, liar.Conduct{Vice: liar.Stall}) },
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewStored(t)
			shelf := s.ShelfOf(s.F, 0)
			copied := func(h *rig.Node) bool { return len(s.ShelvesOn(h)) > 0 }
			s.Keeper.Etcd.SetRunning(false)
			if time.Sleep(time.Duration(s.Deadline)); slices.ContainsFunc(s.Spare, copied) {
				t.Fatal("a sound shelf has been copied")
			}
			lose(s.Swarm, s.Holders[0])
			time.Sleep(time.Duration(s.Deadline))
			if !slices.ContainsFunc(s.Spare, func(h *rig.Node) bool { return len(s.Describe(h, shelf).Places) > 0 }) {
				t.Error("a deadline after the loss, no other host has the slot")
			}
		})
	}
}

func TestALostSlotIsRebuiltWithNoKeeper(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		shelf := s.ShelfOf(s.F, 0)
		rig.Stop(s.Keeper, s.Holders[0])
		time.Sleep(time.Duration(s.Deadline))

		var late error
		if !slices.ContainsFunc(s.Spare, func(h *rig.Node) bool { return len(s.Describe(h, shelf).Places) > 0 }) {
			late = errors.New("a deadline after the loss, no other host has the slot")
		}
		knownbug.Shows(t, "B51", late)

		s.Start(s.Keeper)
		s.AwaitWhole(s.F, s.Holders[0])
	})
}

func TestAFileOutlivesMostOfItsHoldersWithoutAQuorum(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.Keeper.Etcd.SetRunning(false)
		s.AwaitWarning("no session")
		lost := s.Holders[s.Code.K-1:]
		for _, h := range lost {
			h.Stop()
			time.Sleep(time.Duration(s.Deadline))
		}
		s.AwaitFile(s.F)
		s.Keeper.Etcd.SetRunning(true)
		s.AwaitWhole(s.F, lost...)
	})
}

func TestAKeeperThatIsOnlyCutOffOrdersNoCopies(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		shelf, other := s.ShelfOf(s.F, 0), s.AddKeeper()
		time.Sleep(s.Deadline.Grace())
		other.Stop()
		other.Configure = func(cfg *keeper.Config) {
			etcd, _ := simtest.StartEtcd(t)
			cfg.Etcd = etcd.Client(simtest.Sockets(t, cfg.Source))
			cfg.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
				if addr == s.Holders[0].Addr || addr == s.Keeper.Addr {
					return nil, errors.New("no route")
				}
				return rpctest.Dial(t)(ctx, network, addr)
			}
		}
		s.Start(other)
		for end := time.Now().Add(2 * time.Duration(s.Deadline)); time.Now().Before(end); time.Sleep(s.Deadline.Beat()) {
			if slices.ContainsFunc(s.Spare, func(h *rig.Node) bool { return len(s.Describe(h, shelf).Places) > 0 }) {
				t.Fatal("a shelf that the working keeper reaches has been copied")
			}
		}
	})
}

func TestHostsThatChangeTheirAddressesWithoutAQuorumAreReadFrom(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.Keeper.Etcd.SetRunning(false)
		s.AwaitWarning("no session")
		var first []string
		for _, h := range s.Holders {
			first = append(first, h.Addr)
			ip, _, _ := net.SplitHostPort(h.Addr)
			s.RestartAt(h, net.JoinHostPort(ip, "0"))
		}
		s.AwaitFile(s.F)

		for i, h := range s.Holders[:s.Code.K] { // which is where the catalog has them
			s.RestartAt(h, first[i])
		}
		rig.Stop(s.Holders[s.Code.K:]...)
		s.AwaitFile(s.F)

		for _, h := range s.Holders[s.Code.K:] {
			s.Start(h)
		}
		rig.Stop(s.Holders[:s.Code.K]...)
		s.AwaitFile(s.F)
		s.Keeper.Etcd.SetRunning(true)
		s.AwaitWhole(s.F, s.Holders[:s.Code.K]...)
	})
}

// A power cut can spoil the page of the index that was being written, with the older lists on it.
func TestAKeeperWithoutAQuorumFillsItsDamagedIndexFromTheShelves(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(1000)
		holders, _, _ := s.AwaitIndexed(f)
		rig.Stop(s.Keeper, holders[0])
		rows, err := s.Keeper.Memory.Index.Open("rows")
		s.Must(err)
		_, err = rows.WriteAt(rig.Random(4096), 0)
		s.Must(err)

		member := s.Keeper.Etcd
		s.Keeper.Etcd = nil // so that it stays down
		s.Start(s.Keeper)
		s.AwaitFile(f)
		member.SetRunning(true)
		s.AwaitWhole(f, holders[0])
	})
}
