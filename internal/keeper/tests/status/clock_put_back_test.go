package status_test

import (
	"context"
	"fmt"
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

func TestALossKeepsItsAgeIfAClockIsPutBackWithNoKeeper(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StoreIn(rig.StartSwarmOf(t, 4, 4, quorumtest.Deadline, false))
		downtime, id := 10*time.Duration(s.Deadline), s.ShelfOf(s.F, 0).Group
		s.DeleteShelves(s.Holders[0])
		s.RefuseRebuilds(s.Hosts...)
		s.AwaitStatus("the loss", func(r api.SwarmReport) bool { return r.SlotsLost > 0 })
		time.Sleep(s.Deadline.Grace())
		s.EditRecord(id, func(rec *group.Record) {
			for i := range rec.Faults {
				rec.Faults[i].UnixMS += downtime.Milliseconds()
			}
		})
		s.Keeper.Stop()
		time.Sleep(downtime)
		s.Start(s.Keeper)
		var short error
		if r := s.AwaitWarning("may be past the deadline"); r.OldestLoss < downtime.Seconds() {
			short = fmt.Errorf("a loss of over %v is said to be %.0f s old", downtime, r.OldestLoss)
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
