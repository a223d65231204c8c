package proofs_test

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
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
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
		s := rig.StartSwarmOf(t, 7, 8, settings.Deadline(10*time.Minute), false)
		f := s.Put(1000)
		holders := s.AwaitWhole(f)
		s.Keeper.Stop()
		var reads, pingsCut atomic.Int64
		slow := s.PutFrontOn(holders[0])
		api.ReadShelf.Handle(slow.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
			reads.Add(1)
			pause.For(ctx, 7*time.Second)
			return slow.Read(ctx, from, req, w)
		})
		api.LinkTest.Handle(slow.Server, func(ctx context.Context, _ rpc.Caller, req api.PingRequest) (api.PingReply, error) {
			if !pause.For(ctx, 7*time.Second) && req.Keep != nil { // Only a heartbeat has that.
				pingsCut.Add(1)
			}
			return api.LinkTest.Do(ctx, slow.Client, slow.Real, req)
		})
		for _, h := range holders[1:] {
			other := s.PutFrontOn(h)
			api.Prove.Handle(other.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
				pause.For(ctx, 4*time.Second)
				return api.Prove.Do(ctx, other.Client, other.Real, c)
			})
		}
		s.Keeper.Configure = func(cfg *keeper.Config) { cfg.Settings.Period = time.Second }
		s.Keeper.OpenFiles = fewDescriptors
		s.Start(s.Keeper)

		if time.Sleep(time.Duration(s.Deadline)); reads.Load() == 0 {
			t.Fatal("nobody read from the slow host")
		} else if pingsCut.Load() > 0 {
			t.Errorf("%d of its pings were ended", pingsCut.Load())
		}
		wantNobodyBlamed(s, f, holders, holders[0])
	})
}

func TestAKeepersLagAfterARestartBlamesNoHost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const n, groups, size = 8, 40, 64 << 10
		s := rig.StartSwarmOf(t, n, n+1, settings.Deadline(10*time.Minute), false)
		s.RestartWithSlowWrites(size/8, false)
		var files []rig.File
		var holders [][]*rig.Node
		for i := range groups {
			files = append(files, s.Put(size))
			holders = append(holders, s.AwaitWhole(files[i]))
		}
		time.Sleep(s.Deadline.Grace()) // for the seals

		var proved sync.Map
		var shelves atomic.Int64
		for _, h := range s.Hosts {
			f := s.PutFrontOn(h)
			api.Prove.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
				pause.For(ctx, 4*time.Second)
				if _, again := proved.LoadOrStore(c.Shelf, true); !again {
					shelves.Add(1)
				}
				return api.Prove.Do(ctx, f.Client, f.Real, c)
			})
		}
		s.Keeper.Stop()
		time.Sleep(time.Duration(s.Deadline)) // Every shelf falls due.
		proved.Clear()
		shelves.Store(0)
		s.Keeper.OpenFiles = fewDescriptors
		s.Start(s.Keeper)

		if time.Sleep(s.Deadline.ReplaceAfter()); shelves.Load() >= n*groups*3/4 {
			t.Fatalf("the keeper is not behind: it has checked %d shelves", shelves.Load())
		}
		if time.Sleep(time.Duration(s.Deadline)); shelves.Load() != n*groups {
			t.Errorf("it has checked %d of %d shelves", shelves.Load(), n*groups)
		}
		for i, f := range files {
			wantNobodyBlamed(s, f, holders[i])
		}
	})
}

// wantNobodyBlamed fails if a file has other holders than before, or any of them has an offence.
// A host that is too slow for other hosts' test reads is disputed after six, so its slot may be suspect (B5653).
func wantNobodyBlamed(s *rig.Swarm, f rig.File, holders []*rig.Node, slow ...*rig.Node) {
	s.Helper()
	s.Await("each holder to have its slot", func() bool {
		report, err := s.Client.Stat(s.Context(), f.Cid)
		for i, slot := range report.Slots {
			if slot.Host != holders[i].Self.ID() {
				s.Fatal("an honest host has lost its seat")
			} else if slot.State != "held" && !(slot.State == "suspect" && slices.Contains(slow, holders[i]) && s.AnyStatus().HostsDisputed > 0) {
				return false
			}
		}
		return err == nil && len(report.Slots) == len(holders)
	})
	caller := rpctest.Client(s.T, s.Operator)
	defer caller.Close()
	for _, h := range holders {
		detail, err := api.StatHost.Do(s.Context(), caller, s.Keeper.Peer(), h.Self.ID())
		if s.Must(err); detail.FailedReads > 0 {
			s.Errorf("an honest host has %d failed reads", detail.FailedReads)
		}
	}
}
