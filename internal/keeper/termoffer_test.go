package keeper_test

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestATermThatTheSetDoesNotAllowIsRefused(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		term, err := settings.ParseTerm("7d")
		s.must(err)
		offer := api.OfferRequest{Files: []slot.Entry{{Size: 1000, Code: s.code, Term: term}}}
		if _, err := api.Offer.Do(t.Context(), rpctest.Client(t, s.operator), s.keeper.peer(), offer); rpc.CodeOf(err) != rpc.Usage {
			t.Errorf("the offer got %v", err)
		}
	})
}
