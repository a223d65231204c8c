package keeper_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// The hosts that run are enough to keep the limit. A draw may keep it by chance, so there are many.
func TestTheLimitOnAnInvitationHoldsWhileAThirdOnesHostsAreGone(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newClosedSwarm(t)
		others, away := []*node{s.addInvited("second"), s.addInvited("second")}, s.addInvited("third")
		s.awaitGoodHosts()
		storeWithinLimit := func(groups int) error {
			for range groups {
				ofFirst := slices.DeleteFunc(s.awaitWhole(s.put(ownGroup)), func(h *node) bool { return h == away || slices.Contains(others, h) })
				if len(ofFirst) > s.code.N-s.code.K {
					return fmt.Errorf("one invitation has %d of %d seats", len(ofFirst), s.code.N)
				}
			}
			return nil
		}
		s.must(storeWithinLimit(2))
		away.stop()
		s.await("the host to be gone", func() bool { return s.standing(away) == api.Gone })
		knownbug.Shows(t, "B2590", storeWithinLimit(40))
	})
}
