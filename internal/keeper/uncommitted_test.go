package keeper_test

import (
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

func TestSlotsThatAreProvedAndNeverCommittedUseUpAQuota(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.put(1)
		op := s.byHand(s.network.Admin.Issue(identity.Operator, identity.Grant{Name: "small", Quota: ownGroup * 3 / 2}))
		entry, slots := s.encode(random(ownGroup))
		offer := op.offer(wire.OfferRequest{Entry: entry})
		op.send(offer, slots, 0, 1, 2)
		if reply := op.commit(offer); !slices.Equal(reply.Failed, []int{3}) {
			t.Fatalf("a commit got %+v", reply)
		}
		op.abandon(offer)

		// With k slots the file will be listed and repaired, so it counts in full, and once.
		ofSize := func(size int64) wire.OfferRequest {
			return wire.OfferRequest{Entry: slot.Entry{Size: size, Code: s.code}}
		}
		s.await("the quota to be charged", func() bool {
			offer, err := op.tryOffer(ofSize(ownGroup * 6 / 10))
			if err == nil {
				op.abandon(offer)
			}
			return wire.CodeOf(err) == wire.Denied
		})
		op.offer(ofSize(ownGroup * 4 / 10))
	})
}
