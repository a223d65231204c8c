package store_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
	"go.etcd.io/etcd/client/v3"
)

// farEtcd holds up each transaction.
type farEtcd struct {
	catalog.Store
	delay *atomic.Int64
}

func (e farEtcd) Txn(ctx context.Context) clientv3.Txn {
	pause.For(ctx, time.Duration(e.delay.Load()))
	return e.Store.Txn(ctx)
}

func newSwarmWithFarEtcd(t *testing.T) (_ *rig.Swarm, setDelay func(time.Duration)) {
	s, delay := rig.NewSwarmWith(t, settings.DefaultDeadline), new(atomic.Int64)
	s.Keeper.Stop()
	s.Keeper.Configure = func(cfg *keeper.Config) { cfg.Etcd = farEtcd{cfg.Etcd, delay} }
	s.Start(s.Keeper)
	time.Sleep(time.Minute)
	s.Put(1000)
	return s, func(d time.Duration) { delay.Store(int64(d)) }
}

func TestOnlyATicketForANewFileGoesAheadOfTheReadOfEtcd(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const delay = 3 * time.Second
		s, setDelay := newSwarmWithFarEtcd(t)
		op, stored := s.ByHand(s.Operator), s.Put(1000)
		timeOffer := func(data []byte) (api.OfferReply, time.Duration) {
			entry, _ := s.Encode(data)
			began := time.Now()
			return op.Offer(api.OfferRequest{Files: []slot.Entry{entry}, SkipProof: true}), time.Since(began)
		}
		setDelay(delay)
		if reply, took := timeOffer(stored.Data); !reply.Stored() || took < delay {
			t.Errorf("a duplicate was answered in %v", took)
		}
		offer, took := timeOffer(rig.Random(1000))
		if took > delay/10 {
			t.Errorf("the ticket took %v", took)
		}
		if began := time.Now(); op.Commit(offer).Failed == nil || took+time.Since(began) < delay {
			t.Errorf("hosts were asked for proofs after %v", took+time.Since(began))
		}

		timeOffer(rig.Random(1000))
		time.Sleep(time.Second)
		if _, took := timeOffer(rig.Random(1000)); took < delay {
			t.Errorf("while a read hung, a ticket was given in %v", took)
		}
	})
}

func TestAWitnessThatIsAskedAheadAnswersOnlyOnceTheCopyIsCommitted(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		op := s.ByHand(s.Operator)
		entry, slots := s.Encode(rig.Random(1000))
		offer := op.Offer(api.OfferRequest{Files: []slot.Entry{entry}})
		op.Send(offer, slots, 0, 1, 2, 3)
		ticket, _ := offer.Ticket.Peek()
		ask := func() error {
			_, err := api.ConfirmCopy.Do(t.Context(), op.C, s.Keeper.Peer(), api.Copy{Group: ticket.Group, Hosts: offer.Hosts, Places: ticket.Places, Coming: true})
			return err
		}
		if ask() == nil {
			t.Fatal("it confirmed a copy that was never committed")
		}
		answer := make(chan error, 1)
		go func() { answer <- ask() }()
		time.Sleep(200 * time.Millisecond)
		op.Commit(offer)
		s.Must(<-answer)
	})
}

func TestWritersWhoWereJustAnsweredShareTheNextVersion(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const writers, writes = 8, 10
		s, setDelay := newSwarmWithFarEtcd(t)
		setDelay(200 * time.Millisecond)
		n := s.OpenName("n")
		var all sync.WaitGroup
		for w := range writers {
			all.Go(func() {
				for i := range writes {
					time.Sleep(time.Duration(w+1) * time.Millisecond)
					if _, err := s.Apply(n, s.Change(fmt.Sprint(w, "/", i), "x")); err != nil {
						t.Error(err)
					}
				}
			})
		}
		all.Wait()
		if versions := s.Write(n, rig.Contents{"last": ""}) - 1; versions > writes+2 {
			t.Errorf("%d writes by each took %d versions", writes, versions)
		}
	})
}

func TestAStoreCallsFewWitnessesUnlessThoseAreSlow(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartSwarmOf(t, 10, 19, settings.DefaultDeadline, false)
		var called, toHang atomic.Int64
		for _, h := range s.HostsBut() {
			front := s.PutFrontOn(h)
			api.Ping.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, req api.PingRequest) (api.PingReply, error) {
				if req.SaveMark != nil {
					if called.Add(1); toHang.Add(-1) >= 0 {
						pause.For(ctx, time.Minute)
					}
				}
				return api.Ping.Do(ctx, front.Client, front.Real, req)
			})
		}
		time.Sleep(s.Deadline.Grace())
		s.Put(1000)
		fewest := int64(len(s.Hosts))
		for range 3 { // Once in a beat, all are told of the charges.
			called.Store(0)
			s.Put(1000)
			fewest = min(fewest, called.Load())
		}
		if fewest != 10+2 {
			t.Errorf("a store called %d of 19 witnesses", fewest)
		}
		if toHang.Store(5); timePut(s, rig.Random(1000)) > time.Second {
			t.Error("the store waited for witnesses that hang")
		}
	})
}
