package keeper_test

import (
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B3262
func TestStatBoundsNoProofTooLateAfterAClockIsPutBackWithNoKeeper(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSwarmOf(t, 4, 4, quorumtest.Deadline, false)
		f, downtime := s.put(1000), 4*time.Duration(s.deadline)
		stop(s.awaitWhole(f)[0])
		stopped := time.Now()
		const key = "p" // The time through which all was proved, as a clock that was fast by the downtime saved it.
		etcd := s.standIn.Client(simtest.Sockets(s.T, simtest.Loopback))
		_, err := etcd.Txn(s.Context()).Then(clientv3.OpPut(key, catalog.WithChecksum(key, codec.MustMarshal(stopped.Add(downtime).UnixMilli())))).Commit()
		s.must(err)
		stop(s.keeper)
		time.Sleep(downtime)

		s.start(s.keeper)
		var report client.FileReport
		s.await("a report", func() bool { report, _ = s.client.Stat(t.Context(), f.cid); return len(report.Slots) > 0 })
		if since := report.Slots[0].ProvedSince(); since.After(stopped) {
			t.Errorf("a slot is said to have been proved %v after its host stopped", since.Sub(stopped))
		}
	})
}
