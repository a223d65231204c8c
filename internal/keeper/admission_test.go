package keeper_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestASwarmThatCouldNotHealInTimeRefusesStoresAndSaysSo(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(3 << 20)
		slowDisks := func(speed int64) {
			for _, h := range s.hosts {
				h.stop()
				h.disk = speed
				s.start(h)
			}
		}
		slowDisks(100)
		s.await("status to warn", func() bool {
			status, _ := s.client.Status(t.Context())
			full := slices.ContainsFunc(status.Warnings, func(w string) bool { return strings.Contains(w, "heal in time") })
			return full && warns(status, "would not heal in time") && !status.Storing && status.StormHeal > status.Deadline
		})
		entry, _ := s.encode(random(1000))
		if _, err := api.Offer.Do(t.Context(), rpctest.Client(t, s.operator), s.keeper.peer(), api.OfferRequest{Files: []slot.Entry{entry}}); rpc.CodeOf(err) != rpc.Busy {
			t.Fatalf("an offer got %v", err)
		}
		s.awaitFile(f)

		slowDisks(0)
		s.put(1000)
	})
}
