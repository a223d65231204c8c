package store_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// storeInACrowd has a client a second store one file, while hosts take two seconds to open a shelf, and some never answer.
func storeInACrowd(t *testing.T, silent int32) error {
	s := rig.NewSwarmWith(t, settings.DefaultDeadline)
	var asked atomic.Int32
	for _, h := range s.Hosts {
		front := s.PutFrontOn(h)
		api.OpenShelf.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, label identity.Signed[group.Label]) (rpc.None, error) {
			if asked.Add(1) <= silent {
				<-ctx.Done()
				return rpc.None{}, ctx.Err()
			}
			time.Sleep(2 * time.Second)
			return api.OpenShelf.Do(ctx, front.Client, front.Real, label)
		})
	}
	time.Sleep(s.Deadline.Grace())
	f := s.NewFile(1000)
	var stores sync.WaitGroup
	for after := time.Duration(0); after < 12*time.Second; after += time.Second {
		c := s.ClientOf(s.Operator)
		stores.Go(func() {
			time.Sleep(after)
			if _, err := c.Put(t.Context(), bytes.NewReader(f.Data), int64(len(f.Data))); err != nil {
				t.Error(err)
			}
		})
	}
	stores.Wait()
	time.Sleep(s.Deadline.Grace())
	if copies := s.AnyStatus().Files; copies != 1 {
		return fmt.Errorf("the file is kept %d times", copies)
	}
	return nil
}

func TestACrowdsFileIsKeptOnceIfItsGroupOpensSoon(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		if err := storeInACrowd(t, 0); err != nil {
			t.Error(err)
		}
	})
}

func TestACrowdsFileIsKeptOnceThoughItsGroupOpensSlowly(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		if err := storeInACrowd(t, 1); err != nil {
			t.Error(err)
		}
	})
}

// mixedBatch is a file that belongs with each of two keepers.
type mixedBatch struct {
	here, there *rig.Swarm // as the first keeper serves it, and as the second
	files       []slot.Entry
	slots       [][]byte
}

func newMixedBatch(t *testing.T) mixedBatch {
	s := rig.NewPatientSwarm(t)
	other := *s
	other.Keeper = s.AddKeeper()
	time.Sleep(s.Deadline.Grace())
	b, keepers := mixedBatch{here: s, there: &other, slots: make([][]byte, s.Code.N)}, []identity.ID{s.Keeper.Self.ID(), other.Keeper.Self.ID()}
	for size := 1000; len(b.files) < len(keepers); size++ {
		if entry, slots := s.Encode(rig.Random(size)); identity.First(entry.CID[:], keepers) == keepers[len(b.files)] {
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
	offer := b.here.ByHand(b.here.Operator).Offer(api.OfferRequest{Files: b.files})
	if !slices.Equal(offer.Outcomes, want) {
		b.here.Fatalf("the batch's outcomes are %v, want %v", offer.Outcomes, want)
	}
	return offer
}

// offerSecond offers the second file to its own keeper, once.
func (b mixedBatch) offerSecond(operator *identity.Self, batchFailed bool) api.OfferReply {
	b.there.Helper()
	reply, err := b.there.ByHand(operator).TryOffer(api.OfferRequest{Files: b.files[1:], BatchFailed: batchFailed})
	b.there.Must(err)
	return reply
}

func TestAFileInABatchAtAnotherKeeperIsNotSentTwice(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		b := newMixedBatch(t)
		offer, sender := b.offer(api.Ticketed, api.Ticketed), b.here.ByHand(b.here.Operator)
		if !b.offerSecond(b.here.Operator, false).MustWait() || !b.offerSecond(b.here.Network.Operator(), true).MustWait() {
			t.Fatal("a second sender was not told to wait")
		}
		for i := range b.slots {
			sender.Send(offer, b.slots, i)
		}
		if !sender.Commit(offer).Stored || !b.offerSecond(b.here.Network.Operator(), false).Stored() {
			t.Fatal("the file's own keeper does not have it as stored")
		}
	})
}

func TestABatchLeavesOutAFileThatIsBeingSentAtItsOwnKeeper(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		b := newMixedBatch(t)
		b.there.ByHand(b.here.Network.Operator()).Offer(api.OfferRequest{Files: b.files[1:]})
		b.offer(api.Ticketed, api.OfferAgain)
	})
}

func TestNobodyWaitsForABatchThatHasFailed(t *testing.T) {
	for name, offerAfter := range map[string]func(mixedBatch, api.OfferReply) api.OfferReply{
		"it is given back": func(b mixedBatch, offer api.OfferReply) api.OfferReply {
			b.here.ByHand(b.here.Operator).Abandon(offer)
			return b.offerSecond(b.here.Network.Operator(), false)
		},
		"its sender says so": func(b mixedBatch, _ api.OfferReply) api.OfferReply { return b.offerSecond(b.here.Operator, true) },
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
		b.there.Keeper.Stop()
		b.offer(api.Ticketed, api.Ticketed)
	})
}

func TestAKeeperCannotReserveAFileForEver(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		b := newMixedBatch(t)
		s, thief := b.there, rpctest.Client(t, b.here.Keeper.Self)
		go func() {
			for id := api.ReservationID(1); t.Context().Err() == nil; id++ {
				api.Unreserve.Do(t.Context(), thief, s.Keeper.Peer(), id-1)
				api.Reserve.Do(t.Context(), thief, s.Keeper.Peer(), api.Reservation{ID: id, Operator: identity.ID{byte(id)}, Files: b.files[1:]})
				pause.For(t.Context(), s.Deadline.CallTimeout()/3)
			}
		}()
		time.Sleep(time.Second)
		began := time.Now()
		s.ByHand(s.Operator).Offer(api.OfferRequest{Files: b.files[1:]})
		if took := time.Since(began); took < time.Second || took > 2*s.Deadline.CallTimeout() {
			t.Fatalf("the store waited %v", took)
		}
	})
}
