package status_test

import (
	"context"
	"fmt"
	"net"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// In these tests the keeper's clock is fast by as long as the keeper is then down, and is put right meanwhile.

// ageAfterRestart has a loss dated by a clock that is ahead by downtime. It returns the age that status gives once meanwhile has
// stopped the keeper, which is then started with a right clock. One witness claims that the keeper was away for another time.
func ageAfterRestart(t *testing.T, downtime, claim time.Duration, meanwhile func(rig.Stored)) time.Duration {
	s := rig.StoreIn(rig.StartSwarmOf(t, 4, 4, quorumtest.Deadline, false))
	s.DeleteShelves(s.Holders[0])
	front := s.PutFrontOn(s.Holders[0]).Server
	api.Rebuild.Handle(front, func(context.Context, rpc.Caller, api.RebuildOrder) (rpc.None, error) {
		return rpc.None{}, rpc.Errorf(rpc.Busy, "no room")
	})
	api.Unpinged.Handle(front, func(context.Context, rpc.Caller, time.Duration) (time.Duration, error) { return claim, nil })
	s.AwaitStatus("the loss", func(r api.SwarmReport) bool { return r.SlotsLost > 0 })
	time.Sleep(s.Deadline.Grace())
	s.EditRecord(s.ShelfOf(s.F, 0).Group, func(rec *group.Record) {
		for i := range rec.Faults {
			rec.Faults[i].UnixMS += downtime.Milliseconds()
		}
	})
	time.Sleep(s.Deadline.Grace())
	meanwhile(s)
	s.Start(s.Keeper)
	s.AwaitSure()
	time.Sleep(s.Deadline.Grace())
	return time.Duration(s.AwaitWarning("may be past the deadline").OldestLoss * float64(time.Second))
}

const downtime = 10 * time.Duration(quorumtest.Deadline)

func TestALossKeepsItsAgeIfAClockIsPutBackWithNoKeeper(t *testing.T) {
	for name, claim := range map[string]time.Duration{"one witness says nothing": 0, "one says a year": 365 * 24 * time.Hour} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			age := ageAfterRestart(t, downtime, claim, func(s rig.Stored) {
				s.Keeper.Stop()
				time.Sleep(downtime)
			})
			if age < downtime || age > downtime*3/2 {
				t.Errorf("a loss of just over %v is said to be %v old", downtime, age)
			}
		})
	}
}

func TestATimeInWhichAKeeperWasCutOffCountsOnce(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		age := ageAfterRestart(t, 0, 0, func(s rig.Stored) {
			dial := s.Keeper.Dial
			s.Keeper.Stop()
			s.Keeper.Dial = func(context.Context, string, string) (net.Conn, error) { return nil, syscall.EHOSTUNREACH }
			s.Start(s.Keeper)
			time.Sleep(downtime)
			s.Keeper.Stop()
			s.Keeper.Dial = dial
		})
		if age < downtime || age > downtime*3/2 {
			t.Errorf("a loss of just over %v is said to be %v old", downtime, age)
		}
	})
}

func TestADowntimeCountsOnceIfTheKeeperRestartsSoonAfter(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		age := ageAfterRestart(t, 0, 0, func(s rig.Stored) {
			s.Keeper.Stop()
			time.Sleep(downtime)
			s.Start(s.Keeper)
			s.AwaitSure()
			time.Sleep(s.Deadline.Grace() / 3)
			s.Keeper.Stop()
		})
		if age < downtime || age > downtime*3/2 {
			t.Errorf("a loss of just over %v is said to be %v old", downtime, age)
		}
	})
}

func TestALossKeepsItsAgeIfAClockIsPutBackWithEveryNodeDown(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		age := ageAfterRestart(t, downtime, 0, func(s rig.Stored) {
			rig.Stop(s.Keeper)
			rig.Stop(s.Holders[1:]...)
			time.Sleep(downtime)
			s.StartEach(s.Holders[1:])
		})
		var short error
		if age < downtime {
			short = fmt.Errorf("a loss of over %v is said to be %v old", downtime, age)
		}
		knownbug.Shows(t, "B175", short)
	})
}

func TestASlotWithNoProofForHoursIsNotHeldIfAClockIsPutBackWithNoKeeper(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartSwarmOf(t, 4, 4, settings.DefaultDeadline, false)
		files, downtime := make([]rig.File, 6), 4*time.Duration(s.Deadline)
		for i := range files { // A host's shelves take turns.
			files[i] = s.Put(rig.OwnGroup)
		}
		emptied := s.Hosts[0] // Only a challenge will show its loss.
		front := s.PutFrontOn(emptied)
		time.Sleep(s.Deadline.Grace())
		const key = "p" // the time through which all was proved
		etcd := s.StandIn.Client(simtest.Sockets(t, simtest.Loopback))
		_, err := etcd.Txn(t.Context()).Then(clientv3.OpPut(key, catalog.WithChecksum(key, codec.MustMarshal(time.Now().Add(downtime).UnixMilli())))).Commit()
		s.Must(err)
		s.Keeper.Stop()
		api.Prove.Handle(front.Server, func(context.Context, rpc.Caller, api.Challenge) (api.Answer, error) {
			return api.Answer{}, rpc.Errorf(rpc.Unavailable, "the disk is gone")
		})
		time.Sleep(downtime)
		started := time.Now()
		s.Start(s.Keeper)
		s.AwaitGoodHosts()
		for _, f := range files {
			var report client.FileReport
			s.Await("a report", func() bool { report, _ = s.Client.Stat(t.Context(), f.Cid); return len(report.Slots) > 0 })
			for _, r := range report.Slots {
				if held := r.State == "held"; held == (r.Host == emptied.Self.ID()) || held && r.LastProof.Before(started) {
					t.Errorf("host %v lost its shelves hours ago, and a slot is %+v", emptied.Self.ID().Short(), r)
				}
			}
		}
	})
}
