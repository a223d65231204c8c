package witnesses_test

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
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// These tests are of which hosts count as witnesses.

func TestAHostThatJoinsFirstAndStopsHoldsUpNoStore(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		network := rpctest.NewNetwork()
		network.Closed = true
		s := rig.StartUnfoundedSwarm(t, network, 6, 1, quorumtest.Deadline, false)
		s.AwaitStatus("the first host to be good", func(r api.SwarmReport) bool { return len(r.Hosts) == 1 && r.Hosts[0].Standing == api.Good })
		time.Sleep(s.Deadline.Grace())
		rig.Stop(s.Hosts[0])
		s.AddHosts(9)
		time.Sleep(3 * s.Deadline.Grace())
		ctx, cancel := context.WithTimeout(t.Context(), time.Duration(s.Deadline))
		defer cancel()
		_, err := s.Client.Put(ctx, bytes.NewReader(rig.Random(10)), 10)
		s.Must(err)
	})
}

// B1692.
func TestNamesGoOnWithoutNMinusKInvitedHostsWhereGuestsRemain(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartClosedSwarmOf(t, 6, 8)
		for range 8 {
			s.AddGuest()
		}
		s.AwaitGoodHosts()
		s.Write(s.OpenName("n"), rig.Contents{"a": ""})
		time.Sleep(s.Deadline.Grace())
		rig.Stop(s.Hosts[:s.Code.N-s.Code.K]...)
		time.Sleep(3 * s.Deadline.Grace())
		s.Put(10)
		_, err := s.OpenName("n").Snapshot(client.WithoutRetries(t.Context()))
		if client.CodeOf(err) != client.Unavailable {
			s.Must(err)
		}
		knownbug.Shows(t, "B1692", err)
		s.RestartAndSettle()
		s.Put(10)
	})
}

// A copy beside the other half takes stores, as one of release 0.1.0 does.
func TestAKeeperWithHalfOfItsWitnessesDeniesNoFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartClosedSwarmOf(t, 6, 8)
		s.MoveApart(s.Hosts[:4]...)()
		time.Sleep(time.Duration(s.Deadline))
		s.WantNoDenial()
	})
}

// B1907. While it was away, it may have saved the mark of other keepers.
func TestAWitnessThatComesBackEmptyDoesNotMakeAReplacedKeeperSure(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartClosedSwarmOf(t, 4, 5)
		time.Sleep(s.Deadline.Grace())
		rig.Stop(s.Hosts[2:]...)
		time.Sleep(s.Deadline.HeardLately() + s.Deadline.Beat())
		s.Erase(s.Hosts[2])
		s.Start(s.Hosts[2])
		for range 20 { // The first time, status calls it before any heartbeat does.
			if s.AnyStatus().Complete {
				t.Fatal("the keeper is sure")
			}
			time.Sleep(s.Deadline.Beat() / 2)
			s.WantNoDenial()
		}
		s.EndWait()
		s.AwaitSure()
	})
}

// B1907. A shelf that was rebuilt on an empty disk shows nothing of what the host has forgotten.
func TestWitnessesThatHaveShelvesAndNoMemoryDoNotVouchForAnOldCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StoreIn(rig.StartClosedSwarmOf(t, 4, 6))
		time.Sleep(s.Deadline.Grace())
		away, rest := s.Holders[:2], s.HostsBut(s.Holders[:2]...)
		rig.Stop(away...)
		restore := s.Backup(s.Keeper)
		f := s.Put(1000)
		rig.Stop(s.Keeper)
		rig.Stop(rest...)
		restore()
		for _, h := range rest {
			s.Erase(h)
		}
		s.Start(s.Keeper)
		s.StartEach(s.Hosts)
		time.Sleep(2 * time.Duration(s.Deadline))
		s.RestartAndSettle()
		s.Must(s.Denial(f))
	})
}

// The hosts that keep their disks have most of the seats, and are off while the file is stored.
func TestWitnessesWithEmptyDisksDoNotVouchForAnOldCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StoreIn(rig.StartSwarmWithoutSides(t, 6, 13))
		time.Sleep(s.Deadline.Grace())
		rest := s.HostsBut(s.Most...)
		rig.Stop(s.Most...)
		restore := s.Backup(s.Keeper)
		f := s.Put(1000)
		rig.Stop(s.Keeper)
		rig.Stop(rest...)
		restore()
		for _, h := range rest {
			s.Erase(h)
		}
		s.Start(s.Keeper)
		s.StartEach(s.Hosts)
		s.Must(s.Denial(f))
		s.RestartAndSettle()
		s.Must(s.Denial(f))
		if !s.EndWait().CatalogLost {
			t.Error("the keeper goes on, and its catalog does not count as lost")
		}
		s.AwaitSure()
		s.Put(10)
	})
}

// B1900. The first hosts answer, but no mark gets through to them. A backup that asked only them would deny the file.
func TestNewWitnessesDoNotStandInForOldOnesThatWereNeverTold(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartClosedSwarmOf(t, 4, 3)
		time.Sleep(s.Deadline.Grace())
		var deaf atomic.Bool
		for _, h := range s.Hosts {
			front := s.PutFrontOn(h)
			api.Ping.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, req api.PingRequest) (api.PingReply, error) {
				if deaf.Load() && req.SaveMark != nil {
					<-ctx.Done()
				}
				return api.PingForMark.Do(ctx, front.Client, front.Real, req)
			})
		}
		time.Sleep(s.Deadline.Grace())
		deaf.Store(true)
		s.AddHosts(8)
		time.Sleep(s.Deadline.Grace())
		s.WantNoAcknowledgement()
		deaf.Store(false)
		s.Put(10)
	})
}

// B1901.
func TestRevokingMostWitnessesAtOnceEndsNeitherNamesNorNotFound(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartClosedSwarmOf(t, 4, 12)
		s.Write(s.OpenName("n"), rig.Contents{"a": ""})
		time.Sleep(s.Deadline.Grace())
		var keys []identity.ID
		for _, h := range s.HostsBut(s.HostsOfVersions()...) {
			keys = append(keys, h.Self.ID())
		}
		s.Revoke(keys...)
		time.Sleep(2 * s.Deadline.Grace())
		s.Write(s.OpenName("n"), rig.Contents{"b": ""})
		s.RestartAndSettle()
		s.AwaitNotFound()
	})
}

// B1903. New hosts join first, and the one that remembers the old keeper a little later.
func TestNewKeepersLearnOfTheOldFromAHostThatComesAfterTheirScan(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.AddHost()
		s.ReplaceKeeper(slices.Concat(s.Holders, s.Spare)...)
		late := s.Hosts[0]
		rig.Stop(late, s.Keeper)
		s.Erase(s.Keeper)
		s.Start(s.Keeper)
		s.AddHosts(s.Code.N)
		time.Sleep(s.Deadline.Grace() / 2)
		if s.AnyStatus().Storing {
			t.Error("stores are taken before the old hosts have had time to join")
		}
		s.Start(late)
		s.Tell(late, api.News{Set: s.Set, Keepers: []rpc.Peer{s.Keeper.Peer()}})
		s.WantNoStore()
	})
}

// B1905.
func TestKeepersThatRestartDoNotWaitForRevokedHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StoreIn(rig.StartClosedSwarmOf(t, 4, 7))
		time.Sleep(s.Deadline.Grace())
		s.Revoke(s.Holders[0].Self.ID(), s.Holders[1].Self.ID(), s.Holders[2].Self.ID())
		s.RestartAndSettle()
		s.AwaitNotFound()
	})
}
