package keeper_test

import (
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B2570: the host summed what its disk gave it, and was then taken for a liar.
func TestAHostWhoseDiskFailsDuringAStoreGivesNoFalseFingerprint(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		entry, slots := s.encode(random(ownGroup))
		op := s.byHand(s.operator)
		offer := op.offer(api.OfferRequest{Files: []slot.Entry{entry}})
		op.send(offer, slots, 0, 1, 2, 3)
		h := s.hosts[slices.IndexFunc(s.hosts, func(h *node) bool { return h.peer() == offer.Hosts[0] })]
		s.overwrite(h, s.shelvesOn(h)[0], shelf.SlotsAt+entry.Layout().Span()/2, random(16))
		if reply := op.commit(offer); reply.Mismatch != nil || !slices.Equal(reply.Failed, []int{0}) {
			t.Errorf("the commit got %+v", reply)
		}
	})
}
