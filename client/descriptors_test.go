package client

import (
	"context"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestLargeStoresDoNotWaitForEachOthersConnections(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN)
		for _, host := range s.hosts {
			api.PutSlot.Handle(host.Server, func(ctx context.Context, from rpc.Caller, req api.SlotUpload, body io.Reader) (rpc.None, error) {
				_ = sleep(ctx, 40*time.Second) // longer than a dial may take
				return s.putSlot(host)(ctx, from, req, body)
			})
		}
		c := s.client(patient, func(o *options) { o.descriptors = 2 * (testN + 1) })
		var stores sync.WaitGroup
		for i := range 3 {
			data := randomFile(large + i)
			stores.Go(func() {
				if _, err := put(t.Context(), c, data); err != nil {
					t.Error(err)
				}
			})
		}
		if stores.Wait(); len(s.abandons) > 0 {
			t.Errorf("%d tickets were given up", len(s.abandons))
		}
	})
}

func TestALargeStoreWithTooFewDescriptorsSaysSoAtOnce(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN)
		c := s.client(patient, func(o *options) { o.descriptors = 2 * (testN - 1) })
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := put(ctx, c, randomFile(large)); CodeOf(err) != Usage {
			t.Errorf("a large file: %v", err)
		}
		if _, err := put(t.Context(), c, randomFile(small)); err != nil {
			t.Errorf("a small file: %v", err)
		}
	})
}
