package keeper_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/forecast"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestASwarmThatCouldNotHealInTimeRefusesStoresAndSaysSo(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(3 << 20)
		slowDisks := func(speed int64) {
			for _, h := range s.hosts {
				h.stop()
				h.disk = speed
				s.start(h)
			}
		}
		slowDisks(100)
		s.await("status to warn", func() bool {
			status, _ := s.client.Status(t.Context())
			full := slices.ContainsFunc(status.Warnings, func(w string) bool { return strings.Contains(w, "heal in time") })
			return full && warns(status, "would not heal in time") && !status.Storing && status.StormHeal > status.Deadline
		})
		entry, _ := s.encode(random(1000))
		if _, err := api.Offer.Do(t.Context(), rpctest.Client(t, s.operator), s.keeper.peer(), api.OfferRequest{Files: []slot.Entry{entry}}); rpc.CodeOf(err) != rpc.Busy {
			t.Fatalf("an offer got %v", err)
		}
		s.awaitFile(f)

		slowDisks(0)
		s.put(1000)
	})
}

// newSwarmOfSlowDisks returns a swarm that is full at about 2 MB of files. Its proofs are rare, or they would take most of those disks.
func newSwarmOfSlowDisks(t *testing.T) *swarm {
	s := startSwarmOf(t, 4, 4, settings.Deadline(10*time.Minute), false)
	s.keeper.stop()
	s.period = 24 * time.Hour
	s.start(s.keeper)
	for _, h := range s.hosts {
		h.stop()
		h.disk = 628
		s.start(h)
	}
	time.Sleep(s.deadline.Move())
	s.put(1)
	return s
}

// beginStore offers a new file. It returns what ends the store, or nil if the keeper is busy.
func (op byHand) beginStore(size int) (finish func() (stored bool)) {
	entry, slots := op.s.encode(random(size))
	offer, err := op.tryOffer(api.OfferRequest{Files: []slot.Entry{entry}})
	if rpc.CodeOf(err) == rpc.Busy {
		return nil
	}
	op.s.must(err)
	return func() bool {
		op.send(offer, slots, 0, 1, 2, 3)
		if _, err := api.BeginCommit.Do(op.s.Context(), op.c, op.s.keeper.peer(), offer.ID); err != nil {
			if !offer.Contested || !strings.Contains(err.Error(), "stores that are under way") {
				op.s.Errorf("a store that was sent got %v", err)
			}
			return false
		}
		if !op.commit(offer).Stored {
			op.s.Error("an admitted store was not committed")
		}
		return true
	}
}

// lateForecast returns an error if a storm would not heal in time.
func (s *swarm) lateForecast() error {
	time.Sleep(2 * s.deadline.Beat())
	if r := s.anyStatus(); r.StormHeal > forecast.UnderWayShare*r.Deadline {
		return fmt.Errorf("the swarm has taken %d bytes, and a storm would heal in %.0f s of %.0f", r.Bytes, r.StormHeal, r.Deadline)
	}
	return nil
}

func TestStoresUnderWayCountAgainstWhatTheSwarmCouldHeal(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmOfSlowDisks(t)
		var stores []func() bool
		beginAll := func() (begun int) {
			for op := s.byHand(s.network.Operator()); begun < 40; begun++ {
				finish := op.beginStore(80 << 10)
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
		if s.byHand(s.operator).beginStore(80<<10) != nil { // before the keeper's next tick
			t.Error("the swarm is full, and gave another ticket")
		}
		s.must(s.lateForecast())
	})
}

func TestLargeFilesAtTwoKeepersAtOnceAreNotBothTakenIfOnlyOneFits(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmOfSlowDisks(t)
		other := *s
		other.keeper = s.addKeeper()
		time.Sleep(s.deadline.Grace())
		for i, finish := range []func() bool{s.byHand(s.operator).beginStore(1500 << 10), other.byHand(s.operator).beginStore(1500 << 10)} {
			if stored := finish != nil && finish(); stored != (i == 0) {
				t.Errorf("file %d was stored: %v", i, stored)
			}
		}
		s.must(s.lateForecast())
	})
}

// holdTickets has an operator take all the tickets that it can get at one keeper, and use none.
func (op byHand) holdTickets() {
	for range 40 {
		op.beginStore(80 << 10)
	}
}

// storeUpTo stores files one at a time until the keeper is busy, and returns how many it took.
func (op byHand) storeUpTo(files int) (stored int) {
	for ; stored < files; stored++ {
		finish := op.beginStore(80 << 10)
		if finish == nil || !finish() {
			break
		}
	}
	return stored
}

func TestUnusedTicketsKeepNoMoreFromOthersThanTheirOperatorsQuota(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmOfSlowDisks(t) // which takes over 20 files of 80 KiB
		s.addKeeper()
		s.addKeeper()
		time.Sleep(s.deadline.Grace())
		s.byHand(s.network.Admin.Issue(identity.Operator, identity.Grant{Name: "idle", Quota: 10 * 80 << 10})).holdTickets()
		if stored := s.byHand(s.operator).storeUpTo(10); stored < 10 {
			t.Errorf("beside an operator with a quota of 10 files, another could store %d", stored)
		}
	})
}

func TestUnusedTicketsOfAnOperatorWithNoQuotaKeepNobodyOut(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmOfSlowDisks(t)
		s.byHand(s.network.Operator()).holdTickets()
		s.must(s.takesTenFiles())
	})
}

func TestOneLargeUnusedTicketKeepsNobodyOut(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmOfSlowDisks(t)
		if s.byHand(s.network.Operator()).beginStore(1800<<10) == nil {
			t.Fatal("a file that fits got no ticket")
		}
		s.must(s.takesTenFiles())
	})
}

// B651.
func TestAnOperatorThatOnlySaysThatItHasSentAFileKeepsNobodyOut(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmOfSlowDisks(t)
		op := s.byHand(s.network.Operator())
		entry, _ := s.encode(random(1800 << 10))
		offer := op.offer(api.OfferRequest{Files: []slot.Entry{entry}})
		if _, err := api.BeginCommit.Do(t.Context(), op.c, s.keeper.peer(), offer.ID); rpc.CodeOf(err) != rpc.Conflict {
			t.Errorf("a store that had sent nothing got %v", err)
		}
		s.must(s.takesTenFiles())
	})
}

// B573. Hosts keep what they have proved, so the files that are refused must not appear after the seal either.
func TestClientsThatStoreAtOnceLeaveOnlyWhatFits(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmOfSlowDisks(t)
		s.addKeeper()
		s.addKeeper()
		time.Sleep(s.deadline.Grace())
		var all sync.WaitGroup
		for range 8 {
			c := s.clientOf(s.network.Operator())
			all.Go(func() {
				if _, err := c.Put(t.Context(), bytes.NewReader(random(1500<<10)), 1500<<10); err != nil && rpc.CodeOf(err) != rpc.Busy {
					t.Error(err)
				}
			})
		}
		all.Wait()
		time.Sleep(3 * s.deadline.Grace())
		if files := s.anyStatus().Files; files != 2 {
			t.Errorf("the swarm has %d files, and had room for one besides its first", files)
		}
	})
}

func (s *swarm) takesTenFiles() error {
	if stored := s.byHand(s.operator).storeUpTo(10); stored < 10 {
		return fmt.Errorf("an empty swarm took %d files of another operator's", stored)
	}
	return nil
}
