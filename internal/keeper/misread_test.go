package keeper_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B2570: the host summed what its disk gave it, and was then taken for a liar.
func TestAHostWhoseDiskFailsDuringAStoreGivesNoFalseFingerprint(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		var lied error
		for try := 0; try < 5 && lied == nil; try++ { // The proof may happen on the damage.
			s := newSwarm(t)
			entry, slots := s.encode(random(ownGroup))
			op := s.byHand(s.operator)
			offer := op.offer(api.OfferRequest{Files: []slot.Entry{entry}})
			op.send(offer, slots, 0, 1, 2, 3)
			h := s.hosts[slices.IndexFunc(s.hosts, func(h *node) bool { return h.peer() == offer.Hosts[0] })]
			s.overwrite(h, s.shelvesOn(h)[0], shelf.SlotsAt+entry.Layout().Span()/2, random(16))
			if reply := op.commit(offer); reply.Mismatch != nil {
				lied = errors.New("an honest host gave a false fingerprint")
			}
		}
		knownbug.Shows(t, "B2570", lied)
	})
}
