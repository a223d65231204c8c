package keeper_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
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

func newSwarmWithFarEtcd(t *testing.T) (_ *swarm, setDelay func(time.Duration)) {
	s, delay := newSwarmWith(t, settings.DefaultDeadline), new(atomic.Int64)
	s.keeper.stop()
	s.keeper.configure = func(cfg *keeper.Config) { cfg.Etcd = farEtcd{cfg.Etcd, delay} }
	s.start(s.keeper)
	time.Sleep(time.Minute)
	s.put(1000)
	return s, func(d time.Duration) { delay.Store(int64(d)) }
}

func TestOnlyATicketForANewFileGoesAheadOfTheReadOfEtcd(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const delay = 3 * time.Second
		s, setDelay := newSwarmWithFarEtcd(t)
		op, stored := s.byHand(s.operator), s.put(1000)
		timeOffer := func(data []byte) (api.OfferReply, time.Duration) {
			entry, _ := s.encode(data)
			began := time.Now()
			return op.offer(api.OfferRequest{Files: []slot.Entry{entry}, SkipProof: true}), time.Since(began)
		}
		setDelay(delay)
		if reply, took := timeOffer(stored.data); !reply.Stored() || took < delay {
			t.Errorf("a duplicate was answered in %v", took)
		}
		offer, took := timeOffer(random(1000))
		if took > delay/10 {
			t.Errorf("the ticket took %v", took)
		}
		if began := time.Now(); op.commit(offer).Failed == nil || took+time.Since(began) < delay {
			t.Errorf("hosts were asked for proofs after %v", took+time.Since(began))
		}

		timeOffer(random(1000))
		time.Sleep(time.Second)
		if _, took := timeOffer(random(1000)); took < delay {
			t.Errorf("while a read hung, a ticket was given in %v", took)
		}
	})
}

func TestAWitnessThatIsAskedAheadAnswersOnlyOnceTheCopyIsCommitted(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		op := s.byHand(s.operator)
		entry, slots := s.encode(random(1000))
		offer := op.offer(api.OfferRequest{Files: []slot.Entry{entry}})
		op.send(offer, slots, 0, 1, 2, 3)
		ticket, _ := offer.Ticket.Peek()
		ask := func() error {
			_, err := api.Witness.Do(t.Context(), op.c, s.keeper.peer(), api.Copy{Group: ticket.Group, Hosts: offer.Hosts, Places: ticket.Places, Coming: true})
			return err
		}
		if ask() == nil {
			t.Fatal("it confirmed a copy that was never committed")
		}
		answer := make(chan error, 1)
		go func() { answer <- ask() }()
		time.Sleep(200 * time.Millisecond)
		op.commit(offer)
		s.must(<-answer)
	})
}

func TestWritersWhoWereJustAnsweredShareTheNextVersion(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const writers, writes = 8, 10
		s, setDelay := newSwarmWithFarEtcd(t)
		setDelay(200 * time.Millisecond)
		n := s.name("n")
		var all sync.WaitGroup
		for w := range writers {
			all.Go(func() {
				for i := range writes {
					time.Sleep(time.Duration(w+1) * time.Millisecond)
					if _, err := s.apply(n, s.change(fmt.Sprint(w, "/", i), "x")); err != nil {
						t.Error(err)
					}
				}
			})
		}
		all.Wait()
		if versions := s.write(n, contents{"last": ""}) - 1; versions > writes+2 {
			t.Errorf("%d writes by each took %d versions", writes, versions)
		}
	})
}

func TestAStoreCallsFewWitnessesUnlessThoseAreSlow(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSwarmOf(t, 10, 19, settings.DefaultDeadline, false)
		var called, toHang atomic.Int64
		for _, h := range s.hostsBut() {
			front := s.putFrontOn(h)
			api.Ping.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, req api.PingRequest) (api.PingReply, error) {
				if req.SaveMark != nil {
					if called.Add(1); toHang.Add(-1) >= 0 {
						pause.For(ctx, time.Minute)
					}
				}
				return api.Ping.Do(ctx, front.client, front.real, req)
			})
		}
		time.Sleep(s.deadline.Grace())
		s.put(1000)
		fewest := int64(len(s.hosts))
		for range 3 { // Once in a beat, all are told of the charges.
			called.Store(0)
			s.put(1000)
			fewest = min(fewest, called.Load())
		}
		if fewest != 10+2 {
			t.Errorf("a store called %d of 19 witnesses", fewest)
		}
		if toHang.Store(5); s.timePut(random(1000)) > time.Second {
			t.Error("the store waited for witnesses that hang")
		}
	})
}
