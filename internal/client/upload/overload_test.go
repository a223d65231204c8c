package upload_test

import (
	"context"
	"errors"
	"slices"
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

// P118, P198.
func TestAStoreWaitsOutAnOverloadForItsLimitThoughItsClientsOtherStoresAreTaken(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		c := s.Client(Patient)
		began, limit := time.Now(), TimingOf(c).Limit
		api.Offer.Handle(s.Keepers[0].Server, func(ctx context.Context, from rpc.Caller, req api.OfferRequest) (api.OfferReply, error) {
			if req.Files[0].Size == Large && time.Since(began) < 3*limit {
				return api.OfferReply{}, api.ErrOverloaded
			}
			return s.Offer(ctx, from, req)
		})
		var refused sync.WaitGroup
		defer refused.Wait()
		for range 3 {
			refused.Go(func() {
				_, err := Put(context.Background(), c, RandomFile(Large))
				if took := time.Since(began); !errors.Is(err, api.ErrOverloaded) || took > limit+TimingOf(c).Brief {
					t.Errorf("the store ended after %v with %v", took, err)
				}
			})
		}
		for i := 0; time.Since(began) < 2*limit; i++ {
			s.MustPut(c, RandomFile(1000+i))
			time.Sleep(limit / 4)
		}
	})
}

func TestALargeFileThatAnOverloadedSwarmRefusedIsNotOvertakenByLaterOnes(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		c := s.Client(Patient)
		over := time.Now().Add(TimingOf(c).Limit / 2)
		var mu sync.Mutex
		var taken []int64
		api.Offer.Handle(s.Keepers[0].Server, func(ctx context.Context, from rpc.Caller, req api.OfferRequest) (api.OfferReply, error) {
			if time.Now().Before(over) {
				return api.OfferReply{}, api.ErrOverloaded
			}
			mu.Lock()
			taken = append(taken, req.Files[0].Size-Large)
			mu.Unlock()
			return s.Offer(ctx, from, req)
		})
		var stores sync.WaitGroup
		for i := range 4 {
			stores.Go(func() { s.MustPut(c, RandomFile(Large+i)) })
			time.Sleep(time.Until(over) / 2)
		}
		if stores.Wait(); !slices.Equal(taken, []int64{0, 1, 2, 3}) {
			t.Errorf("the files were taken in the order %v", taken)
		}
	})
}
