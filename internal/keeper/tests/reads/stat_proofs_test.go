package reads_test

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"go.etcd.io/etcd/client/v3"
)

// B18
func TestStatSaysWhenEachHostLastReadItsSlotInFull(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StoreIn(rig.NewSwarmWith(t, settings.DefaultDeadline))
		time.Sleep(rig.TrueDeadline)
		report, err := s.Client.Stat(t.Context(), s.F.Cid)
		s.Must(err)
		s.Holders[0].Stop()
		s.Client.AddFullReads(t.Context(), report.Slots)
		if read := report.Slots[0].FullRead; read != nil {
			t.Errorf("a host that is down is said to have read its slot: %+v", read)
		}
		for _, slot := range report.Slots[1:] {
			read := slot.FullRead
			if read == nil || read.WordOf != "host" || read.Time.After(time.Now()) || time.Since(read.Time) > s.Deadline.QuickScrub()+s.Deadline.Grace() {
				t.Errorf("at %v, slot %d was last read in full by %+v", time.Now(), slot.Index, read)
			}
		}
	})
}

// B3262
func TestStatBoundsNoProofTooLateAfterAClockIsPutBackWithNoKeeper(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartSwarmOf(t, 4, 4, quorumtest.Deadline, false)
		f, downtime := s.Put(1000), 4*time.Duration(s.Deadline)
		rig.Stop(s.AwaitWhole(f)[0])
		stopped := time.Now()
		const key = "p" // The time through which all was proved, as a clock that was fast by the downtime saved it.
		etcd := s.StandIn.Client(simtest.Sockets(s.T, simtest.Loopback))
		_, err := etcd.Txn(s.Context()).Then(clientv3.OpPut(key, catalog.WithChecksum(key, codec.MustMarshal(stopped.Add(downtime).UnixMilli())))).Commit()
		s.Must(err)
		rig.Stop(s.Keeper)
		time.Sleep(downtime)

		s.Start(s.Keeper)
		var report client.FileReport
		s.Await("a report", func() bool { report, _ = s.Client.Stat(t.Context(), f.Cid); return len(report.Slots) > 0 })
		if since := report.Slots[0].ProvedSince(); since.After(stopped) {
			t.Errorf("a slot is said to have been proved %v after its host stopped", since.Sub(stopped))
		}
	})
}

// B1446.
func TestStatInventsNoLastProofWhenTheKeeperThatCheckedItHasRestarted(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		began := time.Now().Truncate(time.Second)
		f := s.Put(1000)
		acknowledged, silent := time.Now(), s.AwaitWhole(f)[0]
		silent.Stop() // so that no new proof fills the blank
		s.Keeper.Stop()
		s.Start(s.Keeper)
		var report client.FileReport
		s.Await("a report", func() bool { report, _ = s.Client.Stat(t.Context(), f.Cid); return len(report.Slots) > 0 })
		if slot := report.Slots[0]; slot.Host != silent.Self.ID() || !slot.LastProof.IsZero() || !slot.ProvedAfter.IsZero() {
			t.Errorf("the file was stored between %v and %v, and its slot is %+v", began, acknowledged, slot)
		}
	})
}

// B2254
func TestStatGivesANewHolderNoProofOfItsPredecessors(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		f := s.Put(1000)
		stored, old := time.Now(), s.AwaitWhole(f)[0]
		others := []*rig.Node{s.AddKeeper(), s.AddKeeper(), s.AddKeeper(), s.AddKeeper()} // One of them most likely makes the move.
		old.Stop()
		time.Sleep(s.Deadline.Grace())
		s.AwaitWhole(f, old)
		for _, keeper := range others {
			keeper.Stop()
			s.Start(keeper)
		}
		var report client.FileReport
		s.Await("a report", func() bool { report, _ = s.Client.Stat(t.Context(), f.Cid); return len(report.Slots) > 0 })
		if slot := report.Slots[0]; !slot.LastProof.IsZero() && !slot.LastProof.After(stored) {
			t.Errorf("the slot moved after %v, and is %+v", stored, slot)
		}
	})
}

// B1942: another keeper took its last proof of the shelf for that of a file which came later.
func TestStatGivesNoLastProofFromBeforeTheFileWasStored(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		first := s.Put(1000)
		s.AddKeeperOf(s.AwaitWhole(first))
		time.Sleep(s.Deadline.Move())
		began, second := time.Now().Truncate(time.Second), s.Put(1000)
		s.Keeper.Stop()
		s.Start(s.Keeper)
		var report client.FileReport
		s.Await("a report", func() bool { report, _ = s.Client.Stat(t.Context(), second.Cid); return len(report.Slots) > 0 })
		for _, slot := range report.Slots {
			if !slot.LastProof.IsZero() && slot.LastProof.Before(began) {
				t.Errorf("the file was stored after %v, and a slot is %+v", began, slot)
			}
		}
	})
}
