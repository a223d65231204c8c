package keeper_test

import (
	"errors"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAVanishedClientsSlotIsFreedThoughItsHostRestarts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := storeIn(newSwarmWith(t, settings.DefaultDeadline))
		op := s.byHand(s.operator)
		entry, slots := s.encode(random(1000))
		offer := op.offer(api.OfferRequest{Files: []slot.Entry{entry}})
		op.send(offer, slots, 0)
		host := s.hostAt(offer.Hosts[0])
		host.stop()
		s.start(host)
		time.Sleep(2 * trueDeadline)
		var stays error
		if s.anyStatus().SlotsUnlisted > 0 {
			stays = errors.New("the slot is still kept after two deadlines")
		}
		knownbug.Shows(t, "B1671", stays)
	})
}
