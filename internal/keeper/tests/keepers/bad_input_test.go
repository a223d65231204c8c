package keepers_test

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
	"github.com/ferrowood/holdfast/internal/system/guard"
)

func TestAStrangersInventoryCannotEndAKeeper(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(rig.OwnGroup)
		id := s.ShelfOf(f, 0).Group // Any look-up names one.
		time.Sleep(2 * s.Deadline.Grace())
		var asked atomic.Int32
		stranger, _ := s.Enrol(rig.AnswerPing)
		api.Inventory.Handle(stranger.Server, func(context.Context, rpc.Caller, api.InventoryRequest) ([]api.Holding, error) {
			asked.Add(1)
			return []api.Holding{{Shelf: group.ShelfID{Group: id, Index: -1}, Void: true}}, nil
		})
		s.Await("two inventories", func() bool { return asked.Load() > 1 })
		s.AwaitWhole(f)
	})
}

// slips makes one call in three panic while it is on.
type slips struct {
	on    atomic.Bool
	calls atomic.Int64
}

func (s *slips) maybe() {
	if s.on.Load() && s.calls.Add(1)%3 == 0 {
		panic("a slip")
	}
}

// slipperyConn panics in whatever work reads a reply from it.
type slipperyConn struct {
	net.Conn
	*slips
}

func (c slipperyConn) Read(p []byte) (int, error) {
	c.maybe()
	return c.Conn.Read(p)
}

// Pings, challenges, inventories and moves panic on the keeper, and then proofs, reads
// and rebuilds on the hosts. A lock left held, or work left unfinished, would stop the repair.
func TestNodesOutliveTheirPanics(t *testing.T) {
	simtest.RunAlone(t, func(t *testing.T) {
		t.Cleanup(guard.Contain())
		guard.SetLog(slog.New(slog.DiscardHandler))
		defer guard.SetLog(nil)
		s := rig.NewSwarm(t)
		var ofKeeper, ofHosts slips
		s.Keeper.Stop()
		dial := rpctest.Dial(t)
		s.Keeper.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := dial(ctx, network, addr)
			if err != nil {
				return nil, err
			}
			return slipperyConn{conn, &ofKeeper}, nil
		}
		s.Start(s.Keeper)
		for _, h := range s.Hosts {
			h.Memory.Files.SetHook(func(disktest.Op) error { ofHosts.maybe(); return nil })
		}
		s.AwaitGoodHosts()

		f := s.Put(rig.OwnGroup)
		for _, slipping := range []*slips{&ofKeeper, &ofHosts} {
			lost, before := s.AwaitWhole(f)[0], guard.Panics()
			lost.Stop()
			slipping.on.Store(true)
			time.Sleep(time.Duration(s.Deadline))
			slipping.on.Store(false)
			if guard.Panics() == before {
				t.Fatal("nothing panicked")
			}
			s.AwaitWhole(f, lost)
			s.AwaitFile(f)
		}
		s.AwaitFile(s.Put(rig.OwnGroup))
		s.AwaitWarning(guard.ErrPanic.Error())
	})
}
