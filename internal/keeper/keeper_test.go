package keeper_test

import (
	"bytes"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestNothingIsAcknowledgedUntilEverySlotIsProved(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t)
		bodies := make([][]byte, s.code.N)
		head, err := slot.Encode(s.code, bytes.NewReader(random(5000)), 5000, func(blocks [][]byte) error {
			for i, block := range blocks {
				bodies[i] = append(bodies[i], block...)
			}
			return nil
		})
		s.must(err)
		c, ctx := rpctest.Client(t, s.operator), t.Context()
		var offer api.OfferReply
		s.await("a ticket", func() bool {
			offer, err = api.Offer.Do(ctx, c, s.keeper.peer(), api.OfferRequest{Files: []slot.Entry{head.Entry}})
			return err == nil && !offer.MustWait()
		})
		if again, err := api.Offer.Do(ctx, c, s.keeper.peer(), api.OfferRequest{Files: []slot.Entry{head.Entry}}); err != nil || !again.MustWait() {
			t.Fatalf("a second offer of the same file got %+v, %v", again, err)
		}
		if _, err := api.Commit.Do(ctx, rpctest.Client(t, s.network.Operator()), s.keeper.peer(), offer.ID); rpc.CodeOf(err) != rpc.Conflict {
			t.Fatalf("another operator's commit got %v", err)
		}

		unsent := []int{0, 1, 2, 3}
		for i, host := range offer.Hosts {
			if reply, err := api.Commit.Do(ctx, c, s.keeper.peer(), offer.ID); err != nil || reply.Stored || !slices.Equal(reply.Failed, unsent[i:]) {
				t.Fatalf("with %d slots sent, a commit got %+v, %v", i, reply, err)
			}
			sent := slices.Concat(head.Encode(), bodies[i])
			_, err := api.PutSlot.Do(ctx, c, host, api.SlotUpload{Ticket: offer.Ticket, Index: i}, bytes.NewReader(sent), int64(len(sent)))
			s.must(err)
		}
		if reply, err := api.Commit.Do(ctx, c, s.keeper.peer(), offer.ID); err != nil || !reply.Stored {
			t.Fatalf("with every slot sent, a commit got %+v, %v", reply, err)
		}
	})
}

func TestAQuotaIsKept(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		self := s.network.Admin.Issue(identity.Operator, identity.Grant{Name: "small", Quota: 3 * slot.Align}) // a small file counts as k blocks
		c, first := s.clientOf(self), random(1000)
		for i, want := range []client.Code{"", "", client.Denied} { // a duplicate is free
			data := [][]byte{first, first, random(1000)}[i]
			if _, err := c.Put(t.Context(), bytes.NewReader(data), 1000); client.CodeOf(err) != want {
				t.Fatalf("store %d: %v", i, err)
			}
		}
	})
}

func TestAnOldShelfIsDroppedOnceItsSuccessorHasTheSeat(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(100_000)
		away := s.awaitWhole(f)[0]
		away.stop()
		successor := s.awaitWhole(f, away)[0]
		if len(s.shelvesOn(away)) != 1 || len(s.shelvesOn(successor)) != 1 {
			t.Fatalf("shelves are %v and %v", s.shelvesOn(away), s.shelvesOn(successor))
		}
		s.start(away)
		s.await("the old shelf to be dropped", func() bool { return len(s.shelvesOn(away)) == 0 })
		s.awaitFile(f)
	})
}

func TestALateChallengeOutlivesItsKeeper(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(100_000)
		staller := s.awaitWhole(f)[0]
		staller.stop()

		var mu sync.Mutex
		var seeds []slot.Seed
		asked := func() []slot.Seed {
			mu.Lock()
			defer mu.Unlock()
			return slices.Clone(seeds)
		}
		fake := rpctest.StartOn(t, staller.self, s.listen(staller), rpc.ServerOptions{})
		api.Prove.Handle(fake.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
			mu.Lock()
			seeds = append(seeds, c.Seed)
			mu.Unlock()
			<-ctx.Done()
			return api.Answer{}, ctx.Err()
		})
		api.Ping.Handle(fake.Server, func(context.Context, rpc.Caller, api.PingRequest) (api.PingReply, error) {
			return api.PingReply{Boot: 1}, nil
		})

		// A slot on a host that answers pings is suspect once its challenge is written down.
		s.await("the challenge to be late", func() bool {
			return len(asked()) >= 2 && s.standing(staller) != api.Silent && s.holders(f)[0] != staller
		})
		s.keeper.stop()
		s.start(s.keeper)
		s.awaitWhole(f, staller)
		if distinct := slices.Compact(asked()); len(distinct) != 1 {
			t.Fatalf("the host was given a choice of %d challenges", len(distinct))
		}
		if s.standing(staller) == api.Banned {
			t.Fatal("stalling is no evidence, but the host is banned")
		}

		s.keeper.stop()
		s.start(s.keeper)
		s.await("the staller to be pinged", func() bool { return s.standing(staller) != api.Silent })
		if s.standing(staller) == api.Good {
			t.Fatal("the staller is first choice for new shelves again")
		}
	})
}

// This is the one whole store, repair and recovery on real etcd, TCP and time.
func TestAKeeperWithAnOldDiskCatchesUpFromTheShelves(t *testing.T) {
	s := newSwarm(t)
	before := s.put(100_000)
	first := s.awaitWhole(before)
	// A store that took two tries leaves a second group, and keepers rightly wait for a dead host that had k seats.
	seats := map[identity.ID]int{}
	for _, h := range s.awaitStatus("a list of the hosts", func(r api.SwarmReport) bool { return len(r.Hosts) > 0 }).Hosts {
		seats[h.ID] = h.Shelves
	}
	slices.SortStableFunc(first, func(a, b *node) int { return seats[a.self.ID()] - seats[b.self.ID()] })
	s.keeper.stop()
	restore := s.backup(s.keeper)
	s.start(s.keeper)

	// It will forget a move, a sealed group, and a group that is still open.
	first[0].stop()
	s.awaitWhole(before, first[0])
	files := []file{before, s.put(3 << 20), s.put(1000)}
	s.keeper.stop()
	restore()
	s.start(s.keeper)

	for _, f := range slices.Backward(files) {
		s.awaitFile(f)
	}
	s.awaitWhole(before, first[0])
	s.awaitComplete()
}

func TestAKeeperWithAnEmptyDiskGetsEveryFileBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		files := []file{s.put(0), s.put(3 << 20), s.put(1000)}
		s.keeper.stop()
		s.erase(s.keeper)
		dead := s.hosts[0]
		dead.stop()
		s.start(s.keeper)
		for _, f := range files {
			s.awaitFile(f)
			s.awaitWhole(f, dead)
		}
	})
}

// A stranger learns a group's ID from any look-up, and may say what it likes of it.
func TestAStrangersClaimsHoldUpNoRepair(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(3 << 20) // in a group of its own, so sealed at once
		first, self := s.awaitWhole(f), s.network.Anyone()
		c := rpctest.Client(t, self)
		found, err := api.Lookup.Do(t.Context(), c, s.keeper.peer(), api.LookupRequest{CIDs: []slot.ContentID{f.cid}})
		s.must(err)
		reply, holdings := api.PingReply{Boot: 1, Free: 1 << 30}, []api.Holding{}
		for i := range s.code.N {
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
		s.await("the stranger to be looked over", func() bool {
			api.Join.Do(t.Context(), c, s.keeper.peer(), api.JoinRequest{Addr: stranger.Peer.Addr})
			return inventories.Load() >= 2
		})

		for i := range 2 {
			first[i].stop()
			s.awaitWhole(f, first[:i+1]...)
		}
		if orders.Load() > 0 {
			t.Fatalf("the stranger, which has no link to spare, was given %d orders", orders.Load())
		}
	})
}

// Its groups would be sealed as they opened, and its shelves moved as they came.
func TestAHostThatShedsShelvesIsGivenNoNewOnes(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		self := s.network.Anyone()
		c, stranger := rpctest.Client(t, self), rpctest.Start(t, self)
		var shelves atomic.Int32
		api.Ping.Handle(stranger.Server, func(context.Context, rpc.Caller, api.PingRequest) (api.PingReply, error) {
			return api.PingReply{Boot: 1, Free: 1 << 50, Shed: math.MaxUint32}, nil
		})
		api.OpenShelf.Handle(stranger.Server, func(context.Context, rpc.Caller, identity.Signed[group.Label]) (rpc.None, error) {
			shelves.Add(1)
			return rpc.None{}, rpc.Errorf(rpc.Busy, "no")
		})
		s.await("the stranger to be good", func() bool {
			api.Join.Do(t.Context(), c, s.keeper.peer(), api.JoinRequest{Addr: stranger.Peer.Addr})
			status, _ := s.client.Status(t.Context())
			return slices.ContainsFunc(status.Hosts, func(h api.HostReport) bool { return h.ID == self.ID() && h.Standing == api.Good })
		})
		for range 6 {
			s.put(3 << 20) // each in a group of its own
		}
		if shelves.Load() > 0 {
			t.Fatalf("it was offered %d shelves", shelves.Load())
		}
	})
}

func TestFalseComplaintsCostAnHonestHostNothing(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(3 << 20)
		holders, c := s.awaitWhole(f), rpctest.Client(t, s.network.Anyone())
		complaint := api.Complaint{Host: holders[0].self.ID(), Group: s.shelfOf(f, 0).Group, Finding: api.Wrong, Evidence: &api.Evidence{}}
		for end := time.Now().Add(3 * quorumtest.Deadline.Grace()); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
			complaint.Stripe = (complaint.Stripe + 1) % 12
			if _, err := api.Complain.Do(t.Context(), c, s.keeper.peer(), complaint); rpc.CodeOf(err) != rpc.Unavailable {
				s.must(err)
			}
		}
		if s.awaitWhole(f)[0] != holders[0] || s.standing(holders[0]) == api.Banned {
			t.Fatalf("it is %s, and its seat is with %v", s.standing(holders[0]), s.holders(f)[0].peer())
		}
	})
}
