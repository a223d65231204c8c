package keeper_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B1302. A second and a half of these links is nine of the lightest tickets.
func TestAFloodWaitsForTheLinksBeforeAnyGroupIsSealed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		for _, h := range s.hosts {
			h.stop()
			h.link = 100_000
			s.start(h)
		}
		time.Sleep(time.Minute)
		op := s.byHand(s.operator)
		var tickets atomic.Int64
		var offers sync.WaitGroup
		defer offers.Wait()
		for range 30 {
			entry, _ := s.encode(random(1000))
			offers.Go(func() {
				if _, err := op.tryOffer(api.OfferRequest{Files: []slot.Entry{entry}}); err == nil {
					tickets.Add(1)
				}
			})
		}
		if time.Sleep(5 * time.Second); tickets.Load() == 0 || tickets.Load() > 9 {
			t.Errorf("%d tickets are on their way", tickets.Load())
		}
	})
}
