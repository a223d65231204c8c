package client

import (
	"context"
	"net"
	"testing"
	"time"

	"lukechampine.com/blake3"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

func TestAKeeperThatAnswersOtherStoresIsNotSilent(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 2, 0)
		c, keeper := s.client(patient), s.keepers[0].Peer
		api.Hello.Handle(s.keepers[0].Server, hang[rpc.None, api.Welcome])
		ctx, cancel := context.WithTimeout(t.Context(), 2*patient)
		defer cancel()
		go func() {
			for pause.For(ctx, minPatience*3/2) {
				_, _ = api.Renew.Do(ctx, c.rpc, keeper, api.TicketID{})
			}
		}()
		if err := c.keeperWatch.await(ctx, keeper, 0); err != context.DeadlineExceeded {
			t.Fatalf("a keeper that keeps answering was left: %v", err)
		}
		if err := c.keeperWatch.await(t.Context(), keeper, 0); err != errSilent {
			t.Fatalf("a keeper that answers nobody: %v", err)
		}
	})
}

func TestHowLongAKeeperMayBeSilent(t *testing.T) {
	const silence = 10 * time.Second
	for name, c := range map[string]struct {
		silent            int // keepers, of three
		redoing, from, to time.Duration
	}{
		"while others answer":      {silent: 1, from: minPatience, to: time.Second},
		"when our link may be why": {silent: 3, from: silence * 3 / 4, to: silence},
		"when much has been sent":  {silent: 1, redoing: time.Hour, from: silence, to: silence * 3 / 2},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newSwarm(t, 3, 0)
			s.silence = silence
			client, keeper := s.client(patient), s.keepers[0].Peer
			client.keeperWatch.greets(t.Context(), keeper)
			for _, k := range s.keepers[:c.silent] {
				api.Hello.Handle(k.Server, hang[rpc.None, api.Welcome])
			}
			began := time.Now()
			time.Sleep(minPatience)
			err := client.keeperWatch.await(t.Context(), keeper, c.redoing)
			if took := time.Since(began) - minPatience; err != errSilent || took < c.from || took > c.to {
				t.Errorf("%v after %v", err, took)
			}
		})
	}
}

func TestASilentKeeperHoldsUpOneStoreAndIsUsedAgainWhenItIsBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, dial := newSwarm(t, 3, testN), rpctest.Dial(t)
		data := randomFile(small)
		silent, back := s.ranked(blake3.Sum256(data))[0], time.Now().Add(time.Minute)
		for _, k := range s.keepers {
			api.Offer.Handle(k.Server, func(ctx context.Context, from rpc.Caller, req api.OfferRequest) (api.OfferReply, error) {
				if req.Refer && k != silent {
					return api.OfferReply{Keeper: &silent.Peer}, nil
				}
				return s.offer(ctx, from, req)
			})
		}
		self, gone := s.network.Operator(), time.Now().Add(5*time.Second)
		_, err := self.Trust().Adopt(s.set)
		wantCode(t, err, "")
		c := newClient(self, peers(s.keepers), WithDialer(func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := dial(ctx, network, addr)
			if err != nil || addr != silent.Peer.Addr {
				return conn, err
			}
			return droppable{conn, func() bool { return time.Now().After(gone) && time.Now().Before(back) }}, nil
		}))
		defer c.Close()
		s.mustPut(c, data)

		var slow []time.Duration
		for i := 1; time.Now().Before(back); i++ {
			began := time.Now()
			if s.mustPut(c, randomFile(small+i)); time.Since(began) > minPatience {
				slow = append(slow, time.Since(began))
			}
			time.Sleep(time.Second)
		}
		if len(slow) != 1 || slow[0] > 2*time.Second {
			t.Errorf("stores took %v", slow)
		}
		if time.Sleep(2 * time.Second); c.rpc.Latency().Silent(silent.Peer.ID) {
			t.Error("the keeper is back, and still counts as silent")
		}
	})
}

func TestANewClientFindsASilentKeeperWithinASecond(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 3, 0)
		api.Hello.Handle(s.keepers[1].Server, hang[rpc.None, api.Welcome])
		c := s.client(patient)
		c.keeperWatch.meetAll()
		time.Sleep(time.Second)
		if silent := c.rpc.Latency().SilentPeers(); len(silent) != 1 || silent[0] != s.keepers[1].Peer.ID {
			t.Errorf("silent: %v", silent)
		}
	})
}
