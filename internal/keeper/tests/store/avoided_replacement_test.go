package store_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// About one draw in eight lacks the avoided host, has the refuser, and then takes the first in the second's place.
func TestAHostThatAStoreAvoidsDoesNotReplaceOneThatRefusesItsShelf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartSwarmOf(t, 4, 6, settings.DefaultDeadline, false)
		op, avoided := s.ByHand(s.Operator), s.Hosts[0].Peer()
		entry, _ := s.Encode(rig.Random(rig.OwnGroup))
		offerNewFiles := func(count int) error {
			for i := range count {
				copy(entry.Root[:], rig.Random(len(entry.Root)))
				copy(entry.CID[:], rig.Random(len(entry.CID)))
				req := api.OfferRequest{Files: []slot.Entry{entry}, Avoid: []identity.ID{avoided.ID}, Insist: true}
				if slices.Contains(op.OfferAndAbandon(req).Hosts, avoided) {
					return fmt.Errorf("ticket %d names the host that the store insists on avoiding", i)
				}
				time.Sleep(s.Deadline.Prompt())
			}
			return nil
		}
		s.Must(offerNewFiles(10))
		s.RefuseShelves(s.Hosts[1])
		s.AwaitGoodHosts()
		s.Must(offerNewFiles(60))
	})
}
