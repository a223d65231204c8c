package upload_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestFilesThatAnOverloadedSwarmRefusesStayInBatchesAndEndAsBusy(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		var first atomic.Pointer[time.Time]
		api.Offer.Handle(s.Keepers[0].Server, func(_ context.Context, _ rpc.Caller, req api.OfferRequest) (api.OfferReply, error) {
			if first.CompareAndSwap(nil, new(time.Now())); len(req.Files) == 1 && time.Since(*first.Load()) < time.Second {
				t.Error("a file was offered by itself")
			}
			return api.OfferReply{}, api.ErrOverloaded
		})
		storeFourTogether(s, func(c *client.Client, data []byte) {
			if _, err := Put(context.Background(), c, data); !errors.Is(err, api.ErrOverloaded) {
				t.Errorf("the store ended with %v", err)
			}
		})
	})
}

func TestAStoreOutwaitsAnOverloadForAsLongAsItsClientsOtherStoresAreTaken(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		c := s.Client(Patient)
		over := time.Now().Add(5 * TimingOf(c).Limit)
		api.Offer.Handle(s.Keepers[0].Server, func(ctx context.Context, from rpc.Caller, req api.OfferRequest) (api.OfferReply, error) {
			if req.Files[0].Size == Large && time.Now().Before(over) {
				return api.OfferReply{}, api.ErrOverloaded
			}
			return s.Offer(ctx, from, req)
		})
		var refused sync.WaitGroup
		defer refused.Wait()
		refused.Go(func() {
			if _, err := Put(context.Background(), c, RandomFile(Large)); err != nil {
				t.Error(err)
			}
		})
		for i := 0; time.Now().Before(over); i++ {
			s.MustPut(c, RandomFile(1000+i))
			time.Sleep(TimingOf(c).Limit / 2)
		}
	})
}
