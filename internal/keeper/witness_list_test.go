package keeper_test

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// These tests are of which hosts count as witnesses.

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

// B1692.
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
		if client.CodeOf(err) != client.Unavailable {
			s.must(err)
		}
		knownbug.Shows(t, "B1692", err)
		s.restartAndSettle()
		s.put(10)
	})
}

// A copy beside the other half takes stores, as one of release 0.1.0 does.
func TestAKeeperWithHalfOfItsWitnessesDeniesNoFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startClosedSwarmOf(t, 6, 8)
		s.moveApart(s.hosts[:4]...)()
		time.Sleep(time.Duration(s.deadline))
		s.wantNoDenial()
	})
}

// B1907. While it was away, it may have saved the mark of other keepers.
func TestAWitnessThatComesBackEmptyDoesNotMakeAReplacedKeeperSure(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startClosedSwarmOf(t, 4, 5)
		time.Sleep(s.deadline.Grace())
		stop(s.hosts[2:]...)
		time.Sleep(s.deadline.HeardLately() + s.deadline.Beat())
		s.erase(s.hosts[2])
		s.start(s.hosts[2])
		for range 20 { // The first time, status calls it before any heartbeat does.
			if s.anyStatus().Complete {
				t.Fatal("the keeper is sure")
			}
			time.Sleep(s.deadline.Beat() / 2)
			s.wantNoDenial()
		}
		s.endWait()
		s.awaitSure()
	})
}

// B1907. A shelf that was rebuilt on an empty disk shows nothing of what the host has forgotten.
func TestWitnessesThatHaveShelvesAndNoMemoryDoNotVouchForAnOldCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := storeIn(startClosedSwarmOf(t, 4, 6))
		time.Sleep(s.deadline.Grace())
		away, rest := s.holders[:2], s.hostsBut(s.holders[:2]...)
		stop(away...)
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
		time.Sleep(2 * time.Duration(s.deadline))
		s.restartAndSettle()
		s.must(s.denial(f))
	})
}

// The hosts that keep their disks have most of the seats, and are off while the file is stored.
func TestWitnessesWithEmptyDisksDoNotVouchForAnOldCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := storeIn(startSwarmWithoutSides(t, 6, 13))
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

// B1900. The first hosts answer, but no mark gets through to them. A backup that asked only them would deny the file.
func TestNewWitnessesDoNotStandInForOldOnesThatWereNeverTold(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startClosedSwarmOf(t, 4, 3)
		time.Sleep(s.deadline.Grace())
		var deaf atomic.Bool
		for _, h := range s.hosts {
			front := s.putFrontOn(h)
			api.Ping.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, req api.PingRequest) (api.PingReply, error) {
				if deaf.Load() && req.SaveMark != nil {
					<-ctx.Done()
				}
				return api.PingForMark.Do(ctx, front.client, front.real, req)
			})
		}
		time.Sleep(s.deadline.Grace())
		deaf.Store(true)
		s.addHosts(8)
		time.Sleep(s.deadline.Grace())
		s.wantNoAcknowledgement()
		deaf.Store(false)
		s.put(10)
	})
}

// B1901.
func TestRevokingMostWitnessesAtOnceEndsNeitherNamesNorNotFound(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startClosedSwarmOf(t, 4, 12)
		s.write(s.name("n"), contents{"a": ""})
		time.Sleep(s.deadline.Grace())
		var keys []identity.ID
		for _, h := range s.hostsBut(s.hostsOfVersions()...) {
			keys = append(keys, h.self.ID())
		}
		s.revoke(keys...)
		time.Sleep(2 * s.deadline.Grace())
		s.write(s.name("n"), contents{"b": ""})
		s.restartAndSettle()
		s.awaitNotFound()
	})
}

// B1903. New hosts join first, and the one that remembers the old keeper a little later.
func TestNewKeepersLearnOfTheOldFromAHostThatComesAfterTheirScan(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.addHost()
		s.replaceKeeper(slices.Concat(s.holders, s.spare)...)
		late := s.hosts[0]
		stop(late, s.keeper)
		s.erase(s.keeper)
		s.start(s.keeper)
		s.addHosts(s.code.N)
		time.Sleep(s.deadline.Grace() / 2)
		if s.anyStatus().Storing {
			t.Error("stores are taken before the old hosts have had time to join")
		}
		s.start(late)
		s.tell(late, api.News{Set: s.set, Keepers: []rpc.Peer{s.keeper.peer()}})
		s.wantNoStore()
	})
}

// B1905.
func TestKeepersThatRestartDoNotWaitForRevokedHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := storeIn(startClosedSwarmOf(t, 4, 7))
		time.Sleep(s.deadline.Grace())
		s.revoke(s.holders[0].self.ID(), s.holders[1].self.ID(), s.holders[2].self.ID())
		s.restartAndSettle()
		s.awaitNotFound()
	})
}
