package keeper_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAnOfferWithAFalseSizeMakesNobodyWait(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t)
		entry, _ := s.encode(random(5000))
		forged := entry
		forged.Size = 64 << 20
		s.byHand(s.network.Operator()).offer(api.OfferRequest{Files: []slot.Entry{forged}})
		if reply, err := s.byHand(s.operator).tryOffer(api.OfferRequest{Files: []slot.Entry{entry}}); err != nil || reply.MustWait() {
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
		offer := idler.offer(api.OfferRequest{Files: []slot.Entry{entry}})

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
				_, _ = api.Renew.Do(ctx, idler.c, s.keeper.peer(), offer.ID) // refused once the file is stored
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
			offer, err := waster.tryOffer(api.OfferRequest{Files: []slot.Entry{{Size: ownGroup, Code: s.code, Root: slot.Hash{byte(i), byte(i >> 8)}}}})
			if refused = rpc.CodeOf(err) == rpc.Busy; !refused {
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
			_, err := hoarder.tryOffer(api.OfferRequest{Files: []slot.Entry{{Code: s.code, Root: slot.Hash{byte(tickets), byte(tickets >> 8)}}}})
			if rpc.CodeOf(err) == rpc.Busy {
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
