package reads_test

import (
	"context"
	"errors"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestACrowdOfReadersCostsNoHonestHostItsSeat(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StoreIn(rig.NewSwarmWith(t, settings.Deadline(2*time.Minute)))
		for _, h := range s.Holders {
			h.Stop()
			h.Link = 250_000
			s.Start(h)
		}
		s.AwaitAllWell(s.F)
		ctx, cancel := context.WithTimeout(t.Context(), time.Duration(s.Deadline))
		var crowd sync.WaitGroup
		for range 200 {
			reader := s.ClientOf(s.Network.Operator())
			crowd.Go(func() { _ = reader.Get(ctx, s.F.Cid, io.Discard) })
		}
		var robbed error
		for began := time.Now(); ctx.Err() == nil && robbed == nil; time.Sleep(time.Second) {
			for _, h := range s.Spare {
				if len(s.ShelvesOn(h)) > 0 {
					robbed = errors.New("a shelf is moved after " + time.Since(began).String())
				}
			}
		}
		cancel()
		crowd.Wait()
		s.Must(robbed)
	})
}

// They are as many as the file can spare, and never begin a reply.
func TestHostsThatPleadAQueueAndStarveTheirReadersLoseTheirSeats(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StoreIn(rig.NewSwarmWith(t, settings.Deadline(2*time.Minute)))
		starvers := s.Holders[s.Code.K:]
		for _, h := range starvers {
			f := s.PutFrontOn(h)
			f.OnPing(func(_ context.Context, _ rpc.Caller, reply *api.PingReply) error {
				reply.ReadersWait = true
				return nil
			})
			f.OnRead(func(ctx context.Context, _ rpc.Caller) error {
				<-ctx.Done()
				return ctx.Err()
			})
		}
		time.Sleep(time.Duration(s.Deadline))
		if !s.IsWholeWithout(s.F, starvers...) {
			t.Error("a starver still has its seat after a deadline")
		}
	})
}
