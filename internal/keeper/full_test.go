package keeper_test

import (
	"bytes"
	"context"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/wire"
	"github.com/ferrowood/holdfast/internal/wire/wiretest"
)

// Hosts would prove and keep the slots of every try, and none could be committed.
func TestAFullCatalogGivesNoTicket(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		stored := s.put(1000) // so that a group is open
		s.standIn.SetFull(true)
		s.awaitWarning("quota")

		entry, _ := s.encode(random(1000))
		_, err := wire.Offer.Do(t.Context(), wiretest.Client(t, s.operator), s.keeper.peer(), wire.OfferRequest{Entry: entry})
		if err == nil || !strings.Contains(err.Error(), "quota") {
			t.Errorf("the offer of a new file: %v", err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := s.client.Put(ctx, bytes.NewReader(stored.data), int64(len(stored.data))); err != nil {
			t.Errorf("a duplicate needs no write, and yet: %v", err)
		}
	})
}
