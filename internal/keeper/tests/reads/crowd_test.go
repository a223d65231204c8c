package reads_test

import (
	"context"
	"errors"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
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
		knownbug.Shows(t, "B5013", robbed)
	})
}
