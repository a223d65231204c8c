package repair_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// etcd's log has room for a while, but the keeper's own copy of the catalog has none, and etcd does not start on a full disk.
func TestAKeeperThatRestartsWithAFullDiskHasItsLastFilesCopied(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartSwarmOf(t, 4, 5, settings.Deadline(10*time.Minute), false)
		older := s.Put(rig.OwnGroup)
		time.Sleep(time.Duration(s.Deadline))
		s.Keeper.Memory.Index.SetHook(func(op disktest.Op) error {
			if op == disktest.Write {
				return syscall.ENOSPC
			}
			return nil
		})
		last := s.Put(rig.OwnGroup)
		lost := s.HostsBut(slices.Concat(s.HostsBut(s.AwaitWhole(older)...), s.HostsBut(s.AwaitWhole(last)...))...)[0]
		olderGroup, lastGroup := s.ShelfOf(older, 0).Group, s.ShelfOf(last, 0).Group

		rig.Stop(s.Keeper, lost)
		s.Keeper.Etcd = nil
		s.Start(s.Keeper)
		time.Sleep(time.Duration(s.Deadline))
		if slots := s.ShelvesOf(olderGroup, s.HostsBut(lost)); slots < s.Code.N {
			t.Fatalf("the older file has %d slots", slots)
		}
		var broken error
		if slots := s.ShelvesOf(lastGroup, s.HostsBut(lost)); slots < s.Code.N {
			broken = fmt.Errorf("the last file has %d slots after a deadline", slots)
		}
		knownbug.Shows(t, "B5184", broken)
	})
}

// With no loss of the catalog, four rounds of going and coming are enough.
func TestAMostlyDownHostIsReplacedInTimeThoughTheCatalogIsLost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StoreIn(rig.StartSwarmOf(t, 6, 7, settings.DefaultDeadline, false))
		for round, began := 1, time.Now(); time.Since(began) < rig.TrueDeadline; round++ {
			if s.GoAndCome(s.Holders[0]); round == 2 || round == 4 {
				s.LoseCatalog()
			}
		}
		s.AwaitFile(s.F)
		var broken error
		if !s.IsWholeWithout(s.F, s.Holders[0]) {
			broken = errors.New("the host still has its seat after a deadline")
		}
		knownbug.Shows(t, "B3972", broken)
	})
}

// A holder loses its shelf just after a proof, and the only free host is slow. With no loss of the catalog, the repair is in time.
func TestALossJustBeforeALostCatalogIsRepairedInTimeOnASlowHost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StoreIn(rig.StartSwarmOf(t, 4, 5, settings.DefaultDeadline, false))
		front := s.PutFrontOn(s.Holders[0])
		s.Corrupt(s.Spare[0], liar.Conduct{Delay: 2 * time.Minute})
		time.Sleep(s.Deadline.Grace())
		var lost atomic.Pointer[time.Time]
		api.Prove.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
			if lost.CompareAndSwap(nil, new(time.Now())) {
				return api.Prove.Do(ctx, front.Client, front.Real, c)
			}
			return api.Answer{Proofs: make([][]byte, len(c.Offsets))}, nil
		})
		s.Must(rig.InTime(time.Now(), func() bool { return lost.Load() != nil }))
		time.Sleep(18 * time.Minute)
		s.LoseCatalog()
		knownbug.Shows(t, "B3971", s.RefilledInTime(s.F, *lost.Load(), s.Holders[0]))
	})
}
