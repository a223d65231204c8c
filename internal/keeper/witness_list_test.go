package keeper_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// These tests are of which hosts count as witnesses.

// onlyUnavailable ends the test at any other error, which would otherwise pass for the bug.
func (s *swarm) onlyUnavailable(err error) error {
	s.Helper()
	if client.CodeOf(err) != client.Unavailable {
		s.must(err)
	}
	return err
}

func TestAHostThatJoinsFirstAndStopsHoldsUpNoStore(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		network := rpctest.NewNetwork()
		network.Closed = true
		s := startUnfoundedSwarm(t, network, 6, 1, quorumtest.Deadline, false)
		s.awaitStatus("the first host to be good", func(r api.SwarmReport) bool { return len(r.Hosts) == 1 && r.Hosts[0].Standing == api.Good })
		time.Sleep(s.deadline.Grace())
		stop(s.hosts[0])
		s.addHosts(9)
		time.Sleep(3 * s.deadline.Grace())
		ctx, cancel := context.WithTimeout(t.Context(), time.Duration(s.deadline))
		defer cancel()
		_, err := s.client.Put(ctx, bytes.NewReader(random(10)), 10)
		s.must(err)
	})
}

func TestNamesGoOnWithoutNMinusKInvitedHostsWhereGuestsRemain(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startClosedSwarmOf(t, 6, 8)
		for range 8 {
			s.addGuest()
		}
		s.awaitGoodHosts()
		s.write(s.name("n"), contents{"a": ""})
		time.Sleep(s.deadline.Grace())
		stop(s.hosts[:s.code.N-s.code.K]...)
		time.Sleep(3 * s.deadline.Grace())
		s.put(10)
		_, err := s.name("n").Snapshot(client.WithoutRetries(t.Context()))
		knownbug.Shows(t, "B1692", s.onlyUnavailable(err))
	})
}

// The hosts that keep their disks have most of the seats, and are off while the file is stored.
func TestWitnessesWithEmptyDisksDoNotVouchForAnOldCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := storeIn(startClosedSwarmOf(t, 6, 13))
		time.Sleep(s.deadline.Grace())
		rest := s.hostsBut(s.most...)
		stop(s.most...)
		restore := s.backup(s.keeper)
		f := s.put(1000)
		stop(s.keeper)
		stop(rest...)
		restore()
		for _, h := range rest {
			s.erase(h)
		}
		s.start(s.keeper)
		s.startEach(s.hosts)
		s.must(s.denial(f))
		s.restartAndSettle()
		s.must(s.denial(f))
		if !s.endWait().CatalogLost {
			t.Error("the keeper goes on, and its catalog does not count as lost")
		}
		s.awaitSure()
		s.put(10)
	})
}
