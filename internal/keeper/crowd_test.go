package keeper_test

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// storeInACrowd has a client a second store one file, while hosts take two seconds to open a shelf, and some never answer.
func storeInACrowd(t *testing.T, silent int32) error {
	s := newSwarmWith(t, settings.DefaultDeadline)
	var asked atomic.Int32
	for _, h := range s.hosts {
		front := s.putFrontOn(h)
		api.OpenShelf.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, label identity.Signed[group.Label]) (rpc.None, error) {
			if asked.Add(1) <= silent {
				<-ctx.Done()
				return rpc.None{}, ctx.Err()
			}
			time.Sleep(2 * time.Second)
			return api.OpenShelf.Do(ctx, front.client, front.real, label)
		})
	}
	time.Sleep(s.deadline.Grace())
	f := s.newFile(1000)
	var stores sync.WaitGroup
	for after := time.Duration(0); after < 12*time.Second; after += time.Second {
		c := s.clientOf(s.operator)
		stores.Go(func() {
			time.Sleep(after)
			if _, err := c.Put(t.Context(), bytes.NewReader(f.data), int64(len(f.data))); err != nil {
				t.Error(err)
			}
		})
	}
	stores.Wait()
	time.Sleep(s.deadline.Grace())
	if copies := s.anyStatus().Files; copies != 1 {
		return fmt.Errorf("the file is kept %d times", copies)
	}
	return nil
}

func TestACrowdsFileIsKeptOnceIfItsGroupOpensSoon(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		if err := storeInACrowd(t, 0); err != nil {
			t.Error(err)
		}
	})
}

func TestACrowdsFileIsKeptOnceThoughItsGroupOpensSlowly(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		if err := storeInACrowd(t, 1); err != nil {
			t.Error(err)
		}
	})
}
