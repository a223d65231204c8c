package keeper_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestSlotsThatAreProvedAndNeverCommittedUseUpAQuota(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.put(1)
		op := s.byHand(s.network.Admin.Issue(identity.Operator, identity.Grant{Name: "small", Quota: ownGroup * 3 / 2}))
		entry, slots := s.encode(random(ownGroup))
		offer := op.offer(api.OfferRequest{Files: []slot.Entry{entry}})
		op.send(offer, slots, 0, 1, 2)
		if reply := op.commit(offer); !slices.Equal(reply.Failed, []int{3}) {
			t.Fatalf("a commit got %+v", reply)
		}
		op.abandon(offer)

		// With k slots the file will be listed and repaired, so it counts in full, and once.
		ofSize := func(size int64) api.OfferRequest {
			return api.OfferRequest{Files: []slot.Entry{{Size: size, Code: s.code}}}
		}
		s.await("the quota to be charged", func() bool {
			offer, err := op.tryOffer(ofSize(ownGroup * 6 / 10))
			if err == nil {
				op.abandon(offer)
			}
			return rpc.CodeOf(err) == rpc.Denied
		})
		op.offer(ofSize(ownGroup * 4 / 10))
	})
}

// A hostile keeper can pass on another's ticket and only pretend to commit it. The client
// then takes the file for stored, while other stores keep its group open for a day.
func TestAProvedFileIsListedThoughItsGroupStaysInUse(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.put(1)
		op, data := s.byHand(s.operator), random(1000)
		entry, slots := s.encode(data)
		offer := op.offer(api.OfferRequest{Files: []slot.Entry{entry}})
		op.send(offer, slots, 0, 1, 2, 3)
		for index, host := range offer.Hosts {
			shelf := group.ShelfID{Group: offer.ID.Group, Index: index}
			_, err := api.Verify.Do(t.Context(), op.c, host, api.Challenge{Shelf: shelf, Offsets: []int64{offer.ID.Offset}})
			s.must(err)
		}
		op.abandon(offer)

		deadline := quorumtest.Deadline
		for end := time.Now().Add(time.Duration(deadline)); time.Now().Before(end); time.Sleep(deadline.Grace() / 2) {
			s.put(100)
		}
		f := file{entry.CID, data}
		s.awaitFile(f)
		if slices.Contains(s.holders(f), nil) {
			t.Error("a deadline after it was proved, the file is not held on every seat")
		}
	})
}
