package keeper_test

import (
	"context"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// fewDescriptors leave a keeper five calls to its own hosts.
const fewDescriptors = 200

// Proofs that take four seconds keep the budget full, and it ends any call that is over five seconds old (B1019).
func TestAFullBudgetOfCallsCostsASlowHostNoSeatOrPing(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSwarmOf(t, 7, 8, settings.Deadline(10*time.Minute), false)
		f := s.put(1000)
		holders := s.awaitWhole(f)
		s.keeper.stop()
		var reads, pingsCut atomic.Int64
		slow := s.putFrontOn(holders[0])
		api.ReadShelf.Handle(slow.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
			reads.Add(1)
			pause.For(ctx, 7*time.Second)
			return slow.read(ctx, from, req, w)
		})
		api.LinkTest.Handle(slow.Server, func(ctx context.Context, _ rpc.Caller, req api.PingRequest) (api.PingReply, error) {
			if !pause.For(ctx, 7*time.Second) && req.Keep != nil { // Only a heartbeat has that.
				pingsCut.Add(1)
			}
			return api.LinkTest.Do(ctx, slow.client, slow.real, req)
		})
		for _, h := range holders[1:] {
			other := s.putFrontOn(h)
			api.Prove.Handle(other.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
				pause.For(ctx, 4*time.Second)
				return api.Prove.Do(ctx, other.client, other.real, c)
			})
		}
		s.keeper.configure = func(cfg *keeper.Config) { cfg.Settings.Period = time.Second }
		s.keeper.openFiles = fewDescriptors
		s.start(s.keeper)

		if time.Sleep(time.Duration(s.deadline)); reads.Load() == 0 {
			t.Fatal("nobody read from the slow host")
		} else if pingsCut.Load() > 0 {
			t.Errorf("%d of its pings were ended", pingsCut.Load())
		}
		s.wantNobodyBlamed(f, holders)
	})
}

func TestAKeepersLagAfterARestartBlamesNoHost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const n, groups, size = 8, 40, 64 << 10
		s := startSwarmOf(t, n, n+1, settings.Deadline(10*time.Minute), false)
		s.restartWithSlowWrites(size/8, false)
		var files []file
		var holders [][]*node
		for i := range groups {
			files = append(files, s.put(size))
			holders = append(holders, s.awaitWhole(files[i]))
		}
		time.Sleep(s.deadline.Grace()) // for the seals

		var proved sync.Map
		var shelves atomic.Int64
		for _, h := range s.hosts {
			f := s.putFrontOn(h)
			api.Prove.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
				pause.For(ctx, 4*time.Second)
				if _, again := proved.LoadOrStore(c.Shelf, true); !again {
					shelves.Add(1)
				}
				return api.Prove.Do(ctx, f.client, f.real, c)
			})
		}
		s.keeper.stop()
		time.Sleep(time.Duration(s.deadline)) // Every shelf falls due.
		proved.Clear()
		shelves.Store(0)
		s.keeper.openFiles = fewDescriptors
		s.start(s.keeper)

		if time.Sleep(s.deadline.ReplaceAfter()); shelves.Load() >= n*groups*3/4 {
			t.Fatalf("the keeper is not behind: it has checked %d shelves", shelves.Load())
		}
		if time.Sleep(time.Duration(s.deadline)); shelves.Load() != n*groups {
			t.Errorf("it has checked %d of %d shelves", shelves.Load(), n*groups)
		}
		for i, f := range files {
			s.wantNobodyBlamed(f, holders[i])
		}
	})
}

// wantNobodyBlamed fails if a file has other holders than before, or any of them has an offence.
func (s *swarm) wantNobodyBlamed(f file, holders []*node) {
	s.Helper()
	if !slices.Equal(s.awaitWhole(f), holders) {
		s.Error("an honest host has lost its seat")
	}
	caller := rpctest.Client(s.T, s.operator)
	defer caller.Close()
	for _, h := range holders {
		detail, err := api.StatHost.Do(s.Context(), caller, s.keeper.peer(), h.self.ID())
		if s.must(err); detail.FailedReads > 0 {
			s.Errorf("an honest host has %d failed reads", detail.FailedReads)
		}
	}
}
