package store_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAnOfferWithAFalseSizeMakesNobodyWait(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewPatientSwarm(t)
		entry, _ := s.Encode(rig.Random(5000))
		forged := entry
		forged.Size = 64 << 20
		s.ByHand(s.Network.Operator()).Offer(api.OfferRequest{Files: []slot.Entry{forged}})
		if reply, err := s.ByHand(s.Operator).TryOffer(api.OfferRequest{Files: []slot.Entry{entry}}); err != nil || reply.MustWait() {
			t.Fatalf("the true offer got %+v, %v", reply, err)
		}
	})
}

func TestAnOperatorThatNeverSendsAFileCannotKeepOthersFromStoringIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		data := rig.Random(rig.OwnGroup)
		entry, _ := s.Encode(data)
		idler := s.ByHand(s.Network.Operator())
		offer := idler.Offer(api.OfferRequest{Files: []slot.Entry{entry}})

		ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second) // less than the file would take at 1 Mbit/s
		defer cancel()
		stored := make(chan error, 1)
		go func() {
			_, err := s.Client.Put(ctx, bytes.NewReader(data), int64(len(data)))
			stored <- err
		}()
		for {
			select {
			case err := <-stored:
				s.Must(err)
				return
			case <-time.After(offer.Lease / 8):
				_, _ = api.Renew.Do(ctx, idler.C, s.Keeper.Peer(), offer.ID) // refused once the file is stored
			}
		}
	})
}

func TestAnOperatorCannotMakeEmptyGroupsWithoutEnd(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewPatientSwarm(t)
		s.Put(1)
		waster, refused := s.ByHand(s.Network.Operator()), false
		for i := 0; i < 300 && !refused; i++ {
			offer, err := waster.TryOffer(api.OfferRequest{Files: []slot.Entry{{Size: rig.OwnGroup, Code: s.Code, Root: slot.Hash{byte(i), byte(i >> 8)}}}})
			if refused = rpc.CodeOf(err) == rpc.Busy; !refused {
				s.Must(err)
				waster.Abandon(offer)
			}
		}
		if !refused {
			t.Error("it has made 300 groups, and may go on")
		}
		s.Put(rig.OwnGroup)
	})
}

func TestOneOperatorCannotTakeEveryTicket(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewPatientSwarm(t)
		s.Put(1)
		hoarder, tickets := s.ByHand(s.Network.Operator()), 0
		for ; tickets < 300; tickets++ {
			_, err := hoarder.TryOffer(api.OfferRequest{Files: []slot.Entry{{Code: s.Code, Root: slot.Hash{byte(tickets), byte(tickets >> 8)}}}})
			if rpc.CodeOf(err) == rpc.Busy {
				break
			}
			s.Must(err)
		}
		if tickets != 256 {
			t.Errorf("it has %d tickets", tickets)
		}
		s.Put(1000)
	})
}

// Hosts keep what they have proved, so each sender that was let in would leave a copy.
func TestASenderKeepsItsTurnWhileAHostStallsItsFirstProof(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewPatientSwarm(t)
		entry, _ := s.Encode(rig.Random(5000))
		first := s.ByHand(s.Operator)
		offer := first.Offer(api.OfferRequest{Files: []slot.Entry{entry}})
		for _, h := range s.Hosts {
			if h.Peer() == offer.Hosts[0] {
				s.Corrupt(h, liar.Conduct{Vice: liar.Stall})
			}
		}
		go api.Commit.Do(t.Context(), first.C, s.Keeper.Peer(), offer.ID)
		time.Sleep(offer.Lease / 2)
		if reply, err := s.ByHand(s.Operator).TryOffer(api.OfferRequest{Files: []slot.Entry{entry}}); err != nil || !reply.MustWait() {
			t.Fatalf("the second sender was not told to wait (%v)", err)
		}
	})
}
