package members_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAHostCanKeepOnlyAFewPingsOpen(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.Deadline(time.Minute)) // a ping may take 21 beats
		var pings, open atomic.Int32
		s.Enrol(func(ctx context.Context, _ rpc.Caller, _ api.PingRequest) (api.PingReply, error) {
			if pings.Add(1)%2 == 0 {
				open.Add(1)
				defer open.Add(-1)
				<-ctx.Done()
			}
			return api.PingReply{Boot: 1}, nil
		})
		s.Await("twelve pings", func() bool { return pings.Load() > 12 })
		if open.Load() > 5 { // one may have just been hung up on
			t.Fatalf("%d pings are open", open.Load())
		}
	})
}

func TestAHugeAnswerToAPingIsNoAnswer(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		stranger, _ := s.Enrol(func(_ context.Context, _ rpc.Caller, req api.PingRequest) (api.PingReply, error) {
			if req.AskMark {
				return api.PingReply{Boot: 1}, nil
			}
			return api.PingReply{Boot: 1, Damaged: make([]group.ShelfID, 10_000)}, nil
		})
		s.AwaitStatus("the stranger to be gone", func(r api.SwarmReport) bool {
			return slices.ContainsFunc(r.Hosts, func(h api.HostReport) bool { return h.ID == stranger.Peer.ID && h.Standing == api.Gone })
		})
	})
}

func TestAHostCannotRewriteItsRecordWithoutEnd(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewPatientSwarm(t)
		stranger, c := s.Enrol(rig.AnswerPing)
		for i := range 20 {
			_, err := api.Join.Do(t.Context(), c, s.Keeper.Peer(), api.JoinRequest{Addr: stranger.Peer.Addr, Region: fmt.Sprint(i)})
			if rpc.CodeOf(err) == rpc.Busy && i > 1 {
				return
			}
			s.Must(err)
		}
		t.Fatal("it changed its region twenty times")
	})
}

func TestOneAddressCannotHaveAKeeperDialWithoutEnd(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewPatientSwarm(t)
		c := rpctest.Client(t, s.Network.Anyone())
		for range 2048 {
			if _, err := api.Join.Do(t.Context(), c, s.Keeper.Peer(), api.JoinRequest{Addr: "127.0.0.1:1"}); rpc.CodeOf(err) == rpc.Busy {
				return
			} else if !errors.Is(err, api.ErrNoCallBack) {
				t.Fatal(err)
			}
		}
		t.Fatal("it had the keeper dial 2,048 times")
	})
}

// A stranger learns a group's ID from any look-up, and may say what it likes of it.
func TestAStrangersClaimsHoldUpNoRepair(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(3 << 20) // in a group of its own, so sealed at once
		first, self := s.AwaitWhole(f), s.Network.Anyone()
		c := rpctest.Client(t, self)
		found, err := api.Lookup.Do(t.Context(), c, s.Keeper.Peer(), api.LookupRequest{CIDs: []slot.ContentID{f.Cid}})
		s.Must(err)
		reply, holdings := api.PingReply{Boot: 1, Free: 1 << 30}, []api.Holding{}
		for i := range s.Code.N {
			shelf := group.ShelfID{Group: found[0].Locations[0].Group, Index: i}
			if holdings = append(holdings, api.Holding{Shelf: shelf, Assigned: true, Sealed: true}); i%2 == 0 {
				reply.Building, reply.Damaged = append(reply.Building, shelf), append(reply.Damaged, shelf)
			}
		}

		stranger := rpctest.Start(t, self)
		var inventories, orders atomic.Int32
		api.Ping.Handle(stranger.Server, func(context.Context, rpc.Caller, api.PingRequest) (api.PingReply, error) { return reply, nil })
		api.Inventory.Handle(stranger.Server, func(context.Context, rpc.Caller, api.InventoryRequest) ([]api.Holding, error) {
			inventories.Add(1)
			return holdings, nil
		})
		api.Rebuild.Handle(stranger.Server, func(context.Context, rpc.Caller, api.RebuildOrder) (rpc.None, error) {
			orders.Add(1)
			return rpc.None{}, rpc.Errorf(rpc.Busy, "no")
		})
		s.Await("the stranger to be looked over", func() bool {
			api.Join.Do(t.Context(), c, s.Keeper.Peer(), api.JoinRequest{Addr: stranger.Peer.Addr})
			return inventories.Load() >= 2
		})

		for i := range 2 {
			first[i].Stop()
			s.AwaitWhole(f, first[:i+1]...)
		}
		if orders.Load() > 0 {
			t.Fatalf("the stranger, which has no link to spare, was given %d orders", orders.Load())
		}
	})
}

// New keys join a keeper that has lost its disk, before the hosts do. Each names, page after page,
// a shelf that does not exist, and never describes it.
func TestStrangersCannotHoldUpARecovery(t *testing.T) {
	simtest.RunAlone(t, func(t *testing.T) { // Its goroutines would make other tests' keepers seem overloaded.
		s := rig.NewSwarmWith(t, settings.Deadline(time.Minute))
		f := s.Put(rig.OwnGroup)
		time.Sleep(s.Deadline.Grace())
		for _, h := range s.Hosts {
			h.Stop()
		}
		s.LoseCatalog()
		for range 64 {
			stranger, _ := s.Enrol(rig.AnswerPing)
			api.Inventory.Handle(stranger.Server, func(_ context.Context, _ rpc.Caller, req api.InventoryRequest) ([]api.Holding, error) {
				next := *cmp.Or(req.After, &group.ShelfID{})
				next.Index++
				return slices.Repeat([]api.Holding{{Shelf: next}}, api.InventoryPage), nil
			})
			api.Describe.Handle(stranger.Server, func(ctx context.Context, _ rpc.Caller, _ group.ShelfID) (api.Description, error) {
				<-ctx.Done()
				return api.Description{}, ctx.Err()
			})
		}
		time.Sleep(s.Deadline.Grace())
		for _, h := range s.Hosts {
			s.Start(h)
		}
		for began := time.Now(); s.Client.Get(t.Context(), f.Cid, io.Discard) != nil; time.Sleep(time.Second) {
			if time.Since(began) > 4*s.Deadline.Grace() {
				t.Fatal("with all its hosts running, the file cannot be read")
			}
		}
	})
}
