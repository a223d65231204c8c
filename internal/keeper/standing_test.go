package keeper

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/wire"
)

// A catalog that is lost while a proof is awaited numbers its hosts anew.
func TestAStrikeSparesTheNextHostWithTheLiarsNumber(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k, _ := bareKeeper(t)
		ctx, cat := t.Context(), k.catalog
		h, err := cat.AddHost(ctx, catalog.Host{Peer: wire.Peer{ID: identity.ID{1}}, Standing: wire.Good})
		check(t, err)
		for strikes, liar := range []identity.ID{{2}, h.Peer.ID} {
			k.strike(ctx, catalog.Host{Num: h.Num, Peer: wire.Peer{ID: liar}})
			if now, _ := cat.Host(h.Num); now.Strikes != strikes {
				t.Errorf("after a lie by %v, host %v has %d strikes", liar.Short(), h.Peer.ID.Short(), now.Strikes)
			}
		}
	})
}

// A keeper that dies between the two must not leave the loss without the probation.
func TestAStallIsWrittenDownBeforeTheLoss(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		k := newUnindexed(t)
		held, _ := holdingOf(k.rec, k.host.Num)
		check(t, k.recordLoss(t.Context(), held, judge.Stalled))
		if h, _ := k.catalog.Host(k.host.Num); h.StalledMS == 0 || h.Revision >= k.catalog.Mark().Revision {
			t.Errorf("stalled at %d, in write %d of %d", h.StalledMS, h.Revision, k.catalog.Mark().Revision)
		}
	})
}
