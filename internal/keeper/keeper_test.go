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
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
	"github.com/ferrowood/holdfast/internal/wire/wiretest"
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
		c, ctx := wiretest.Client(t, s.operator), t.Context()
		var offer wire.OfferReply
		s.await("a ticket", func() bool {
			offer, err = wire.Offer.Do(ctx, c, s.keeper.peer(), wire.OfferRequest{Entry: head.Entry})
			return err == nil && !offer.Wait
		})
		if again, err := wire.Offer.Do(ctx, c, s.keeper.peer(), wire.OfferRequest{Entry: head.Entry}); err != nil || !again.Wait {
			t.Fatalf("a second offer of the same file got %+v, %v", again, err)
		}
		if _, err := wire.Commit.Do(ctx, wiretest.Client(t, s.network.Operator()), s.keeper.peer(), offer.ID); wire.CodeOf(err) != wire.Conflict {
			t.Fatalf("another operator's commit got %v", err)
		}

		unsent := []int{0, 1, 2, 3}
		for i, host := range offer.Hosts {
			if reply, err := wire.Commit.Do(ctx, c, s.keeper.peer(), offer.ID); err != nil || reply.Stored || !slices.Equal(reply.Failed, unsent[i:]) {
				t.Fatalf("with %d slots sent, a commit got %+v, %v", i, reply, err)
			}
			sent := slices.Concat(head.Encode(), bodies[i])
			_, err := wire.PutSlot.Do(ctx, c, host, wire.SlotUpload{Ticket: offer.Ticket, Index: i}, bytes.NewReader(sent), int64(len(sent)))
			s.must(err)
		}
		if reply, err := wire.Commit.Do(ctx, c, s.keeper.peer(), offer.ID); err != nil || !reply.Stored {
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
		fake := wiretest.StartOn(t, staller.self, s.listen(staller), wire.ServerOptions{})
		wire.Prove.Handle(fake.Server, func(ctx context.Context, _ wire.Caller, c wire.Challenge) (wire.Answer, error) {
			mu.Lock()
			seeds = append(seeds, c.Seed)
			mu.Unlock()
			<-ctx.Done()
			return wire.Answer{}, ctx.Err()
		})
		wire.Ping.Handle(fake.Server, func(context.Context, wire.Caller, wire.PingRequest) (wire.Vitals, error) {
			return wire.Vitals{Boot: 1}, nil
		})

		// A slot on a host that answers pings is suspect once its challenge is written down.
		s.await("the challenge to be late", func() bool {
			return len(asked()) >= 2 && s.standing(staller) != wire.Silent && s.holders(f)[0] != staller
		})
		s.keeper.stop()
		s.start(s.keeper)
		s.awaitWhole(f, staller)
		if distinct := slices.Compact(asked()); len(distinct) != 1 {
			t.Fatalf("the host was given a choice of %d challenges", len(distinct))
		}
		if s.standing(staller) == wire.Banned {
			t.Fatal("stalling is no evidence, but the host is banned")
		}

		s.keeper.stop()
		s.start(s.keeper)
		s.await("the staller to be pinged", func() bool { return s.standing(staller) != wire.Silent })
		if s.standing(staller) == wire.Good {
			t.Fatal("the staller is first choice for new shelves again")
		}
	})
}

// This is the one whole store, repair and recovery on real etcd, TCP and time.
func TestAKeeperWithAnOldDiskCatchesUpFromTheShelves(t *testing.T) {
	s := newSwarm(t)
	before := s.put(100_000)
	first := s.awaitWhole(before)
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
	s.awaitSure()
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
		c := wiretest.Client(t, self)
		found, err := wire.Lookup.Do(t.Context(), c, s.keeper.peer(), wire.LookupRequest{CIDs: []slot.ContentID{f.cid}})
		s.must(err)
		vitals, holdings := wire.Vitals{Boot: 1, Free: 1 << 30}, []wire.Holding{}
		for i := range s.code.N {
			shelf := group.ShelfID{Group: found[0].Locations[0].Group, Index: i}
			if holdings = append(holdings, wire.Holding{Shelf: shelf, Order: math.MaxUint32 - 1, Sealed: true}); i%2 == 0 {
				vitals.Building, vitals.Damaged = append(vitals.Building, shelf), append(vitals.Damaged, shelf)
			}
		}

		stranger := wiretest.Start(t, self)
		var inventories, orders atomic.Int32
		wire.Ping.Handle(stranger.Server, func(context.Context, wire.Caller, wire.PingRequest) (wire.Vitals, error) { return vitals, nil })
		wire.Inventory.Handle(stranger.Server, func(context.Context, wire.Caller, wire.None) ([]wire.Holding, error) {
			inventories.Add(1)
			return holdings, nil
		})
		wire.Rebuild.Handle(stranger.Server, func(context.Context, wire.Caller, wire.RebuildOrder) (wire.None, error) {
			orders.Add(1)
			return wire.None{}, wire.Errorf(wire.Busy, "no")
		})
		s.await("the stranger to be looked over", func() bool {
			wire.Join.Do(t.Context(), c, s.keeper.peer(), wire.JoinRequest{Addr: stranger.Peer.Addr})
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
		c, stranger := wiretest.Client(t, self), wiretest.Start(t, self)
		var shelves atomic.Int32
		wire.Ping.Handle(stranger.Server, func(context.Context, wire.Caller, wire.PingRequest) (wire.Vitals, error) {
			return wire.Vitals{Boot: 1, Free: 1 << 50, Shed: math.MaxUint32}, nil
		})
		wire.OpenShelf.Handle(stranger.Server, func(context.Context, wire.Caller, identity.Signed[group.Label]) (wire.None, error) {
			shelves.Add(1)
			return wire.None{}, wire.Errorf(wire.Busy, "no")
		})
		s.await("the stranger to be good", func() bool {
			wire.Join.Do(t.Context(), c, s.keeper.peer(), wire.JoinRequest{Addr: stranger.Peer.Addr})
			status, _ := s.client.Status(t.Context())
			return slices.ContainsFunc(status.Hosts, func(h wire.HostReport) bool { return h.ID == self.ID() && h.Standing == wire.Good })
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
		holders, c := s.awaitWhole(f), wiretest.Client(t, s.network.Anyone())
		complaint := wire.Complaint{Host: holders[0].self.ID(), Group: s.shelfOf(f, 0).Group, Finding: wire.Wrong, Evidence: &wire.Evidence{}}
		for end := time.Now().Add(3 * quorumtest.Deadline.Grace()); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
			complaint.Stripe = (complaint.Stripe + 1) % 12
			if _, err := wire.Complain.Do(t.Context(), c, s.keeper.peer(), complaint); wire.CodeOf(err) != wire.Unavailable {
				s.must(err)
			}
		}
		if s.awaitWhole(f)[0] != holders[0] || s.standing(holders[0]) == wire.Banned {
			t.Fatalf("it is %s, and its seat is with %v", s.standing(holders[0]), s.holders(f)[0].peer())
		}
	})
}
