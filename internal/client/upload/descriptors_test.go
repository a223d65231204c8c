package upload_test

import (
	"context"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/client/wiring"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestLargeStoresDoNotWaitForEachOthersConnections(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		for _, host := range s.Hosts {
			api.PutSlot.Handle(host.Server, func(ctx context.Context, from rpc.Caller, req api.SlotUpload, body io.Reader) (rpc.None, error) {
				_ = Sleep(ctx, 40*time.Second) // longer than a dial may take
				return s.PutSlot(host)(ctx, from, req, body)
			})
		}
		c := s.Client(Patient, func(o *wiring.Options) { o.Descriptors = 2 * (N + 1) })
		var stores sync.WaitGroup
		for i := range 3 {
			data := RandomFile(Large + i)
			stores.Go(func() {
				if _, err := Put(t.Context(), c, data); err != nil {
					t.Error(err)
				}
			})
		}
		if stores.Wait(); len(s.Abandons) > 0 {
			t.Errorf("%d tickets were given up", len(s.Abandons))
		}
	})
}

func TestALargeStoreWithTooFewDescriptorsSaysSoAtOnce(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		c := s.Client(Patient, func(o *wiring.Options) { o.Descriptors = 2 * (N - 1) })
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := Put(ctx, c, RandomFile(Large)); client.CodeOf(err) != client.Usage {
			t.Errorf("a large file: %v", err)
		}
		if _, err := Put(t.Context(), c, RandomFile(Small)); err != nil {
			t.Errorf("a small file: %v", err)
		}
	})
}
