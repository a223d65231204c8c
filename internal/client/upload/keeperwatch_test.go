package upload_test

import (
	"context"
	"net"
	"testing"
	"time"

	"lukechampine.com/blake3"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/client/upload"
	"github.com/ferrowood/holdfast/internal/client/wiring"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

func TestAKeeperThatAnswersOtherStoresIsNotSilent(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 2, 0)
		c, keeper := s.Client(Patient), s.Keepers[0].Peer
		api.Hello.Handle(s.Keepers[0].Server, Hang[rpc.None, api.Welcome])
		ctx, cancel := context.WithTimeout(t.Context(), 2*Patient)
		defer cancel()
		go func() {
			for pause.For(ctx, upload.MinPatience*3/2) {
				_, _ = api.Renew.Do(ctx, wiring.Of(c).Core.RPC, keeper, api.TicketID{})
			}
		}()
		if err := wiring.Of(c).Uploader.AwaitKeeper(ctx, keeper, 0); err != context.DeadlineExceeded {
			t.Fatalf("a keeper that keeps answering was left: %v", err)
		}
		if err := wiring.Of(c).Uploader.AwaitKeeper(t.Context(), keeper, 0); err != upload.ErrSilent {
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
		"while others answer":      {silent: 1, from: upload.MinPatience, to: time.Second},
		"when our link may be why": {silent: 3, from: silence * 3 / 4, to: silence},
		"when much has been sent":  {silent: 1, redoing: time.Hour, from: silence, to: silence * 3 / 2},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := NewSwarm(t, 3, 0)
			s.Silence = silence
			operator, keeper := s.Client(Patient), s.Keepers[0].Peer
			wiring.Of(operator).Uploader.Greet(t.Context(), keeper)
			for _, k := range s.Keepers[:c.silent] {
				api.Hello.Handle(k.Server, Hang[rpc.None, api.Welcome])
			}
			began := time.Now()
			time.Sleep(upload.MinPatience)
			err := wiring.Of(operator).Uploader.AwaitKeeper(t.Context(), keeper, c.redoing)
			if took := time.Since(began) - upload.MinPatience; err != upload.ErrSilent || took < c.from || took > c.to {
				t.Errorf("%v after %v", err, took)
			}
		})
	}
}

func TestASilentKeeperHoldsUpOneStoreAndIsUsedAgainWhenItIsBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, dial := NewSwarm(t, 3, N), rpctest.Dial(t)
		data := RandomFile(Small)
		silent, back := s.Ranked(blake3.Sum256(data))[0], time.Now().Add(time.Minute)
		for _, k := range s.Keepers {
			api.Offer.Handle(k.Server, func(ctx context.Context, from rpc.Caller, req api.OfferRequest) (api.OfferReply, error) {
				if req.Refer && k != silent {
					return api.OfferReply{Keeper: &silent.Peer}, nil
				}
				return s.Offer(ctx, from, req)
			})
		}
		self, gone := s.Network.Operator(), time.Now().Add(5*time.Second)
		_, err := self.Trust().Adopt(s.Set)
		WantCode(t, err, "")
		c := Connect(self, Peers(s.Keepers), client.WithDialer(func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := dial(ctx, network, addr)
			if err != nil || addr != silent.Peer.Addr {
				return conn, err
			}
			return Droppable{Conn: conn, Dropped: func() bool { return time.Now().After(gone) && time.Now().Before(back) }}, nil
		}))
		defer c.Close()
		s.MustPut(c, data)

		var slow []time.Duration
		for i := 1; time.Now().Before(back); i++ {
			began := time.Now()
			if s.MustPut(c, RandomFile(Small+i)); time.Since(began) > upload.MinPatience {
				slow = append(slow, time.Since(began))
			}
			time.Sleep(time.Second)
		}
		if len(slow) != 1 || slow[0] > 2*time.Second {
			t.Errorf("stores took %v", slow)
		}
		if time.Sleep(2 * time.Second); wiring.Of(c).Core.RPC.Latency().Silent(silent.Peer.ID) {
			t.Error("the keeper is back, and still counts as silent")
		}
	})
}

func TestANewClientFindsASilentKeeperWithinASecond(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 3, 0)
		api.Hello.Handle(s.Keepers[1].Server, Hang[rpc.None, api.Welcome])
		c := s.Client(Patient)
		wiring.Of(c).Uploader.MeetKeepers()
		time.Sleep(time.Second)
		if silent := wiring.Of(c).Core.RPC.Latency().SilentPeers(); len(silent) != 1 || silent[0] != s.Keepers[1].Peer.ID {
			t.Errorf("silent: %v", silent)
		}
	})
}
