package keeper_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

func TestAnOfferWithAFalseSizeMakesNobodyWait(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t)
		entry, _ := s.encode(random(5000))
		forged := entry
		forged.Size = 64 << 20
		s.byHand(s.network.Operator()).offer(wire.OfferRequest{Entry: forged})
		if reply, err := s.byHand(s.operator).tryOffer(wire.OfferRequest{Entry: entry}); err != nil || reply.Wait {
			t.Fatalf("the true offer got %+v, %v", reply, err)
		}
	})
}

func TestAnOperatorThatNeverSendsAFileCannotKeepOthersFromStoringIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		data := random(ownGroup)
		entry, _ := s.encode(data)
		idler := s.byHand(s.network.Operator())
		offer := idler.offer(wire.OfferRequest{Entry: entry})

		ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second) // less than the file would take at 1 Mbit/s
		defer cancel()
		stored := make(chan error, 1)
		go func() {
			_, err := s.client.Put(ctx, bytes.NewReader(data), int64(len(data)))
			stored <- err
		}()
		for {
			select {
			case err := <-stored:
				s.must(err)
				return
			case <-time.After(offer.Lease / 8):
				_, _ = wire.Renew.Do(ctx, idler.c, s.keeper.peer(), offer.ID) // refused once the file is stored
			}
		}
	})
}

func TestAnOperatorCannotMakeEmptyGroupsWithoutEnd(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t)
		s.put(1)
		waster, refused := s.byHand(s.network.Operator()), false
		for i := 0; i < 300 && !refused; i++ {
			offer, err := waster.tryOffer(wire.OfferRequest{Entry: slot.Entry{Size: ownGroup, Code: s.code, Root: slot.Hash{byte(i), byte(i >> 8)}}})
			if refused = wire.CodeOf(err) == wire.Busy; !refused {
				s.must(err)
				waster.abandon(offer)
			}
		}
		if !refused {
			t.Error("it has made 300 groups, and may go on")
		}
		s.put(ownGroup)
	})
}

func TestOneOperatorCannotTakeEveryTicket(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t)
		s.put(1)
		hoarder, tickets := s.byHand(s.network.Operator()), 0
		for ; tickets < 300; tickets++ {
			_, err := hoarder.tryOffer(wire.OfferRequest{Entry: slot.Entry{Code: s.code, Root: slot.Hash{byte(tickets), byte(tickets >> 8)}}})
			if wire.CodeOf(err) == wire.Busy {
				break
			}
			s.must(err)
		}
		if tickets != 256 {
			t.Errorf("it has %d tickets", tickets)
		}
		s.put(1000)
	})
}
