package keeper_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// mixedBatch is a file that belongs with each of two keepers.
type mixedBatch struct {
	here, there *swarm // as the first keeper serves it, and as the second
	files       []slot.Entry
	slots       [][]byte
}

func newMixedBatch(t *testing.T) mixedBatch {
	s := newPatientSwarm(t)
	other := *s
	other.keeper = s.addKeeper()
	time.Sleep(s.deadline.Grace())
	b, keepers := mixedBatch{here: s, there: &other, slots: make([][]byte, s.code.N)}, []identity.ID{s.keeper.self.ID(), other.keeper.self.ID()}
	for size := 1000; len(b.files) < len(keepers); size++ {
		if entry, slots := s.encode(random(size)); identity.First(entry.CID[:], keepers) == keepers[len(b.files)] {
			b.files = append(b.files, entry)
			for i := range slots {
				b.slots[i] = append(b.slots[i], slots[i]...)
			}
		}
	}
	return b
}

// offer offers both files to the first keeper.
func (b mixedBatch) offer(want ...api.Outcome) api.OfferReply {
	b.here.Helper()
	offer := b.here.byHand(b.here.operator).offer(api.OfferRequest{Files: b.files})
	if !slices.Equal(offer.Outcomes, want) {
		b.here.Fatalf("the batch's outcomes are %v, want %v", offer.Outcomes, want)
	}
	return offer
}

// offerSecond offers the second file to its own keeper, once.
func (b mixedBatch) offerSecond(operator *identity.Self, batchFailed bool) api.OfferReply {
	b.there.Helper()
	reply, err := b.there.byHand(operator).tryOffer(api.OfferRequest{Files: b.files[1:], BatchFailed: batchFailed})
	b.there.must(err)
	return reply
}

func TestAFileInABatchAtAnotherKeeperIsNotSentTwice(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		b := newMixedBatch(t)
		offer, sender := b.offer(api.Ticketed, api.Ticketed), b.here.byHand(b.here.operator)
		if !b.offerSecond(b.here.operator, false).MustWait() || !b.offerSecond(b.here.network.Operator(), true).MustWait() {
			t.Fatal("a second sender was not told to wait")
		}
		for i := range b.slots {
			sender.send(offer, b.slots, i)
		}
		if !sender.commit(offer).Stored || !b.offerSecond(b.here.network.Operator(), false).Stored() {
			t.Fatal("the file's own keeper does not have it as stored")
		}
	})
}

func TestABatchLeavesOutAFileThatIsBeingSentAtItsOwnKeeper(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		b := newMixedBatch(t)
		b.there.byHand(b.here.network.Operator()).offer(api.OfferRequest{Files: b.files[1:]})
		b.offer(api.Ticketed, api.OfferAgain)
	})
}

func TestNobodyWaitsForABatchThatHasFailed(t *testing.T) {
	for name, offerAfter := range map[string]func(mixedBatch, api.OfferReply) api.OfferReply{
		"it is given back": func(b mixedBatch, offer api.OfferReply) api.OfferReply {
			b.here.byHand(b.here.operator).abandon(offer)
			return b.offerSecond(b.here.network.Operator(), false)
		},
		"its sender says so": func(b mixedBatch, _ api.OfferReply) api.OfferReply { return b.offerSecond(b.here.operator, true) },
	} {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				b := newMixedBatch(t)
				if reply := offerAfter(b, b.offer(api.Ticketed, api.Ticketed)); reply.MustWait() {
					t.Fatal("the file's own keeper still waits for the batch")
				}
			})
		})
	}
}

func TestABatchNeedsNoAnswerFromAnotherKeeper(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		b := newMixedBatch(t)
		b.there.keeper.stop()
		b.offer(api.Ticketed, api.Ticketed)
	})
}

func TestAKeeperCannotReserveAFileForEver(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		b := newMixedBatch(t)
		s, thief := b.there, rpctest.Client(t, b.here.keeper.self)
		go func() {
			for id := api.ReservationID(1); t.Context().Err() == nil; id++ {
				api.Unreserve.Do(t.Context(), thief, s.keeper.peer(), id-1)
				api.Reserve.Do(t.Context(), thief, s.keeper.peer(), api.Reservation{ID: id, Operator: identity.ID{byte(id)}, Files: b.files[1:]})
				pause.For(t.Context(), s.deadline.CallTimeout()/3)
			}
		}()
		time.Sleep(time.Second)
		began := time.Now()
		s.byHand(s.operator).offer(api.OfferRequest{Files: b.files[1:]})
		if took := time.Since(began); took < time.Second || took > 2*s.deadline.CallTimeout() {
			t.Fatalf("the store waited %v", took)
		}
	})
}
