package keeper_test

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
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// These tests are of what stops with the keepers. That costs time, and must never give a wrong answer.

func TestALostSlotIsRebuiltWithoutAQuorum(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		shelf := s.shelfOf(s.f, 0)
		s.keeper.etcd.SetRunning(false)
		s.awaitWarning("no session")
		s.holders[0].stop()
		time.Sleep(time.Duration(s.deadline))

		if !slices.ContainsFunc(s.spare, func(h *node) bool { return len(s.describe(h, shelf).Places) > 0 }) {
			t.Error("a deadline after the loss, no other host has the slot")
		}

		s.awaitFile(s.f)
		s.keeper.etcd.SetRunning(true)
		s.awaitWhole(s.f, s.holders[0])
	})
}

func TestAShelfThatARunningHostDoesNotProveIsRebuiltWithoutAQuorum(t *testing.T) {
	for name, lose := range map[string]func(*swarm, *node){
		"it is deleted":   func(s *swarm, h *node) { s.deleteShelves(h) },
		"its host stalls": func(s *swarm, h *node) { s.corrupt(h, liar.Conduct{Vice: liar.Stall}) },
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newStored(t)
			shelf := s.shelfOf(s.f, 0)
			copied := func(h *node) bool { return len(s.shelvesOn(h)) > 0 }
			s.keeper.etcd.SetRunning(false)
			if time.Sleep(time.Duration(s.deadline)); slices.ContainsFunc(s.spare, copied) {
				t.Fatal("a sound shelf has been copied")
			}
			lose(s.swarm, s.holders[0])
			time.Sleep(time.Duration(s.deadline))
			if !slices.ContainsFunc(s.spare, func(h *node) bool { return len(s.describe(h, shelf).Places) > 0 }) {
				t.Error("a deadline after the loss, no other host has the slot")
			}
		})
	}
}

func TestALostSlotIsRebuiltWithNoKeeper(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		shelf := s.shelfOf(s.f, 0)
		stop(s.keeper, s.holders[0])
		time.Sleep(time.Duration(s.deadline))

		var late error
		if !slices.ContainsFunc(s.spare, func(h *node) bool { return len(s.describe(h, shelf).Places) > 0 }) {
			late = errors.New("a deadline after the loss, no other host has the slot")
		}
		knownbug.Shows(t, "B51", late)

		s.start(s.keeper)
		s.awaitWhole(s.f, s.holders[0])
	})
}

func TestAFileOutlivesMostOfItsHoldersWithoutAQuorum(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.keeper.etcd.SetRunning(false)
		s.awaitWarning("no session")
		lost := s.holders[s.code.K-1:]
		for _, h := range lost {
			h.stop()
			time.Sleep(time.Duration(s.deadline))
		}
		s.awaitFile(s.f)
		s.keeper.etcd.SetRunning(true)
		s.awaitWhole(s.f, lost...)
	})
}

func TestAKeeperThatIsOnlyCutOffOrdersNoCopies(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		shelf, other := s.shelfOf(s.f, 0), s.addKeeper()
		time.Sleep(s.deadline.Grace())
		other.stop()
		other.configure = func(cfg *keeper.Config) {
			etcd, _ := simtest.StartEtcd(t)
			cfg.Etcd = etcd.Client(simtest.Sockets(t, cfg.Source))
			cfg.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
				if addr == s.holders[0].addr || addr == s.keeper.addr {
					return nil, errors.New("no route")
				}
				return rpctest.Dial(t)(ctx, network, addr)
			}
		}
		s.start(other)
		for end := time.Now().Add(2 * time.Duration(s.deadline)); time.Now().Before(end); time.Sleep(s.deadline.Beat()) {
			if slices.ContainsFunc(s.spare, func(h *node) bool { return len(s.describe(h, shelf).Places) > 0 }) {
				t.Fatal("a shelf that the working keeper reaches has been copied")
			}
		}
	})
}

func TestHostsThatChangeTheirAddressesWithoutAQuorumAreReadFrom(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.keeper.etcd.SetRunning(false)
		s.awaitWarning("no session")
		var first []string
		for _, h := range s.holders {
			first = append(first, h.addr)
			ip, _, _ := net.SplitHostPort(h.addr)
			s.restartAt(h, net.JoinHostPort(ip, "0"))
		}
		s.awaitFile(s.f)

		for i, h := range s.holders[:s.code.K] { // which is where the catalog has them
			s.restartAt(h, first[i])
		}
		stop(s.holders[s.code.K:]...)
		s.awaitFile(s.f)

		for _, h := range s.holders[s.code.K:] {
			s.start(h)
		}
		stop(s.holders[:s.code.K]...)
		s.awaitFile(s.f)
		s.keeper.etcd.SetRunning(true)
		s.awaitWhole(s.f, s.holders[:s.code.K]...)
	})
}

// A power cut can spoil the page of the index that was being written, with the older lists on it.
func TestAKeeperWithoutAQuorumFillsItsDamagedIndexFromTheShelves(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(1000)
		holders, _, _ := s.awaitIndexed(f)
		stop(s.keeper, holders[0])
		rows, err := s.keeper.memory.index.Open("rows")
		s.must(err)
		_, err = rows.WriteAt(random(4096), 0)
		s.must(err)

		member := s.keeper.etcd
		s.keeper.etcd = nil // so that it stays down
		s.start(s.keeper)
		s.awaitFile(f)
		member.SetRunning(true)
		s.awaitWhole(f, holders[0])
	})
}

func (s *swarm) restartAt(h *node, addr string) {
	h.stop()
	h.addr = addr
	s.start(h)
}
