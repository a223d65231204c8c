package store_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/forecast"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestASwarmThatCouldNotHealInTimeRefusesStoresAndSaysSo(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(3 << 20)
		slowDisks := func(speed int64) {
			for _, h := range s.Hosts {
				h.Stop()
				h.Disk = speed
				s.Start(h)
			}
		}
		slowDisks(100)
		s.Await("status to warn", func() bool {
			status, _ := s.Client.Status(t.Context())
			full := slices.ContainsFunc(status.Warnings, func(w string) bool { return strings.Contains(w, "heal in time") })
			return full && rig.Warns(status, "would not heal in time") && !status.Storing && status.StormHeal > status.Deadline
		})
		entry, _ := s.Encode(rig.Random(1000))
		if _, err := api.Offer.Do(t.Context(), rpctest.Client(t, s.Operator), s.Keeper.Peer(), api.OfferRequest{Files: []slot.Entry{entry}}); rpc.CodeOf(err) != rpc.Busy {
			t.Fatalf("an offer got %v", err)
		}
		s.AwaitFile(f)

		slowDisks(0)
		s.Put(1000)
	})
}

// newSwarmOfSlowDisks returns a swarm that is full at about 2 MB of files. Its proofs are rare, or they would take most of those disks.
func newSwarmOfSlowDisks(t *testing.T) *rig.Swarm {
	s := rig.StartSwarmOf(t, 4, 4, settings.Deadline(10*time.Minute), false)
	s.Keeper.Stop()
	s.Period = 24 * time.Hour
	s.Start(s.Keeper)
	for _, h := range s.Hosts {
		h.Stop()
		h.Disk = 628
		s.Start(h)
	}
	time.Sleep(s.Deadline.Move())
	s.Put(1)
	return s
}

// lateForecast returns an error if a storm would not heal in time.
func lateForecast(s *rig.Swarm) error {
	time.Sleep(2 * s.Deadline.Beat())
	if r := s.AnyStatus(); r.StormHeal > forecast.UnderWayShare*r.Deadline {
		return fmt.Errorf("the swarm has taken %d bytes, and a storm would heal in %.0f s of %.0f", r.Bytes, r.StormHeal, r.Deadline)
	}
	return nil
}

func TestStoresUnderWayCountAgainstWhatTheSwarmCouldHeal(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmOfSlowDisks(t)
		var stores []func() bool
		beginAll := func() (begun int) {
			for op := s.ByHand(s.Network.Operator()); begun < 40; begun++ {
				finish := op.BeginStore(80 << 10)
				if finish == nil {
					break
				}
				stores = append(stores, finish)
			}
			return begun
		}
		first, second := beginAll(), beginAll()
		if first < 15 || second == 0 {
			t.Errorf("one operator got %d tickets, and then another got %d", first, second)
		}
		for i := 1; i < min(first, second); i += 2 { // The two operators finish in turn.
			stores[i], stores[first+i] = stores[first+i], stores[i]
		}
		for i, finish := range stores {
			if !finish() && i < 20 {
				t.Errorf("store %d was refused, though it fits", i)
			}
		}
		if s.ByHand(s.Operator).BeginStore(80<<10) != nil { // before the keeper's next tick
			t.Error("the swarm is full, and gave another ticket")
		}
		s.Must(lateForecast(s))
	})
}

func TestLargeFilesAtTwoKeepersAtOnceAreNotBothTakenIfOnlyOneFits(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmOfSlowDisks(t)
		other := *s
		other.Keeper = s.AddKeeper()
		time.Sleep(s.Deadline.Grace())
		for i, finish := range []func() bool{s.ByHand(s.Operator).BeginStore(1500 << 10), other.ByHand(s.Operator).BeginStore(1500 << 10)} {
			if stored := finish != nil && finish(); stored != (i == 0) {
				t.Errorf("file %d was stored: %v", i, stored)
			}
		}
		s.Must(lateForecast(s))
	})
}

func TestUnusedTicketsKeepNoMoreFromOthersThanTheirOperatorsQuota(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmOfSlowDisks(t) // which takes over 20 files of 80 KiB
		s.AddKeeper()
		s.AddKeeper()
		time.Sleep(s.Deadline.Grace())
		s.ByHand(s.Network.Admin.Issue(identity.Operator, identity.Grant{Name: "idle", Quota: 10 * 80 << 10})).HoldTickets()
		if stored := s.ByHand(s.Operator).StoreUpTo(10); stored < 10 {
			t.Errorf("beside an operator with a quota of 10 files, another could store %d", stored)
		}
	})
}

func TestUnusedTicketsOfAnOperatorWithNoQuotaKeepNobodyOut(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmOfSlowDisks(t)
		s.ByHand(s.Network.Operator()).HoldTickets()
		s.Must(takesTenFiles(s))
	})
}

func TestOneLargeUnusedTicketKeepsNobodyOut(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmOfSlowDisks(t)
		if s.ByHand(s.Network.Operator()).BeginStore(1800<<10) == nil {
			t.Fatal("a file that fits got no ticket")
		}
		s.Must(takesTenFiles(s))
	})
}

// B651.
func TestAnOperatorThatOnlySaysThatItHasSentAFileKeepsNobodyOut(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmOfSlowDisks(t)
		op := s.ByHand(s.Network.Operator())
		entry, _ := s.Encode(rig.Random(1800 << 10))
		offer := op.Offer(api.OfferRequest{Files: []slot.Entry{entry}})
		if _, err := api.BeginCommit.Do(t.Context(), op.C, s.Keeper.Peer(), offer.ID); rpc.CodeOf(err) != rpc.Conflict {
			t.Errorf("a store that had sent nothing got %v", err)
		}
		s.Must(takesTenFiles(s))
	})
}

// B573. Hosts keep what they have proved, so the files that are refused must not appear after the seal either.
func TestClientsThatStoreAtOnceLeaveOnlyWhatFits(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmOfSlowDisks(t)
		s.AddKeeper()
		s.AddKeeper()
		time.Sleep(s.Deadline.Grace())
		var all sync.WaitGroup
		for range 8 {
			c := s.ClientOf(s.Network.Operator())
			all.Go(func() {
				if _, err := c.Put(t.Context(), bytes.NewReader(rig.Random(1500<<10)), 1500<<10); err != nil && rpc.CodeOf(err) != rpc.Busy {
					t.Error(err)
				}
			})
		}
		all.Wait()
		time.Sleep(3 * s.Deadline.Grace())
		if files := s.AnyStatus().Files; files != 2 {
			t.Errorf("the swarm has %d files, and had room for one besides its first", files)
		}
	})
}

func takesTenFiles(s *rig.Swarm) error {
	if stored := s.ByHand(s.Operator).StoreUpTo(10); stored < 10 {
		return fmt.Errorf("an empty swarm took %d files of another operator's", stored)
	}
	return nil
}

// B1302. A second and a half of these links is nine of the lightest tickets.
func TestAFloodWaitsForTheLinksBeforeAnyGroupIsSealed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		for _, h := range s.Hosts {
			h.Stop()
			h.Link = 100_000
			s.Start(h)
		}
		time.Sleep(time.Minute)
		op := s.ByHand(s.Operator)
		var tickets atomic.Int64
		var offers sync.WaitGroup
		defer offers.Wait()
		for range 30 {
			entry, _ := s.Encode(rig.Random(1000))
			offers.Go(func() {
				if _, err := op.TryOffer(api.OfferRequest{Files: []slot.Entry{entry}}); err == nil {
					tickets.Add(1)
				}
			})
		}
		if time.Sleep(5 * time.Second); tickets.Load() == 0 || tickets.Load() > 9 {
			t.Errorf("%d tickets are on their way", tickets.Load())
		}
	})
}

// B2161. A gateway or a front has up to 64 uploads at once.
func TestOneBusyClientIsNotTakenForAFloodWhileTheKeepersLinkLags(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const writers, size = 64, 600 << 10
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		var lag atomic.Int64
		for _, h := range s.Hosts {
			f := s.PutFrontOn(h)
			for _, call := range []rpc.Call[api.PingRequest, api.PingReply]{api.Ping, api.PingForMark} {
				call.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, req api.PingRequest) (api.PingReply, error) {
					time.Sleep(time.Duration(lag.Load()))
					reply, err := call.Do(ctx, f.Client, f.Real, req)
					reply.Up, reply.Down = 20e6/8, 20e6/8
					return reply, err
				})
			}
		}
		storeAll := func() time.Duration {
			time.Sleep(time.Minute)
			began := time.Now()
			var storing sync.WaitGroup
			for range writers {
				storing.Go(func() {
					if _, err := s.Client.Put(t.Context(), bytes.NewReader(rig.Random(size)), size); err != nil {
						t.Error(err)
					}
				})
			}
			storing.Wait()
			return time.Since(began)
		}
		calm := storeAll()
		lag.Store(int64(80 * time.Millisecond))
		if took := storeAll(); took > 2*calm {
			t.Errorf("the stores took %v, and %v before", took, calm)
		}
	})
}
