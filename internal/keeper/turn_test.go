package keeper_test

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// Hosts keep what they have proved, so each sender that was let in would leave a copy.
func TestASenderKeepsItsTurnWhileAHostStallsItsFirstProof(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t)
		entry, _ := s.encode(random(5000))
		first := s.byHand(s.operator)
		offer := first.offer(api.OfferRequest{Files: []slot.Entry{entry}})
		for _, h := range s.hosts {
			if h.peer() == offer.Hosts[0] {
				s.corrupt(h, liar.Conduct{Vice: liar.Stall})
			}
		}
		go api.Commit.Do(t.Context(), first.c, s.keeper.peer(), offer.ID)
		time.Sleep(offer.Lease / 2)
		if reply, err := s.byHand(s.operator).tryOffer(api.OfferRequest{Files: []slot.Entry{entry}}); err != nil || !reply.MustWait() {
			t.Fatalf("the second sender was not told to wait (%v)", err)
		}
	})
}
