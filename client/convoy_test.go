package client

import (
	"context"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

func TestAConvoyFormsOnlyInCompanyAndLeavesWhenFull(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 0, 0)
		cargo, err := load(t.Context(), s.code, zeros{}, small)
		if err != nil {
			t.Fatal(err)
		}
		var cs convoys
		join := func(keeper byte) *convoy { return cs.join(identity.ID{keeper}, &rider{cargo: cargo}) }
		if riders := cs.depart(join(1), time.Hour); len(riders) != 0 {
			t.Fatalf("a lone store has %d riders", len(riders))
		}
		led, fit := join(1), int(convoyBytes/cargo.slotSize())
		if join(2) == nil {
			t.Fatal("a file rides to another's keeper")
		}
		for range fit - 1 {
			join(1)
		}
		if riders := cs.depart(led, time.Hour); len(riders) != fit-1 {
			t.Fatalf("%d riders, where %d files fit", len(riders), fit)
		}
	})
}

type zeros struct{}

func (zeros) ReadAt(p []byte, _ int64) (int, error) { clear(p); return len(p), nil }

func TestRidersGoOnAloneWhenTheirConvoyFails(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN+1)
		var boarded int
		wire.Offer.Handle(s.keepers[0].Server, func(ctx context.Context, from wire.Caller, req wire.OfferRequest) (wire.OfferReply, error) {
			reply, err := s.offer(ctx, from, req)
			defer s.lock()()
			ticket, _ := reply.Ticket.Peek()
			for i, entry := range req.Riders {
				reply.Riders, boarded = append(reply.Riders, i), boarded+1
				ticket.Riders = append(ticket.Riders, group.Place{Entry: entry})
			}
			reply.Ticket = identity.Sign(s.signer, ticket)
			return reply, err
		})
		wire.PutSlot.Handle(s.hosts[0].Server, func(context.Context, wire.Caller, wire.SlotUpload, io.Reader) (wire.None, error) {
			return wire.None{}, wire.Errorf(wire.Failed, "a bad disk")
		})
		storeFourTogether(s, func(c *Client, data []byte) { s.mustPut(c, data) })
		defer s.lock()()
		if boarded != 3 {
			t.Errorf("%d files rode, not 3", boarded)
		}
	})
}

// storeFourTogether stores files that just fill a convoy.
func storeFourTogether(s *swarm, put func(*Client, []byte)) {
	c := s.client(patient)
	usual := c.timing()
	usual.linger = patient
	c.timingOf = func(settings.Deadline) timing { return usual }
	c.convoys.stores = 1 // so that the first waits for the others

	var stores sync.WaitGroup
	for i := range 4 {
		stores.Go(func() { put(c, convoyFile(i)) })
	}
	stores.Wait()
}

func convoyFile(i int) []byte { return randomFile(testK*convoyBytes/4 - 4096 - i) }

func TestADuplicateAcknowledgesOnlyTheRidersThatTheirHostsProve(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN)
		for i := range 4 {
			s.mustPut(s.client(patient), convoyFile(i))
		}
		// The keeper leaves the second rider out, and names the third though a slot of it is lost.
		var wantAlone, alone []ContentID
		wire.Offer.Handle(s.keepers[0].Server, func(ctx context.Context, from wire.Caller, req wire.OfferRequest) (wire.OfferReply, error) {
			unlock := s.lock()
			if len(req.Riders) == 0 {
				alone, req.Avoid = append(alone, req.Entry.CID), nil
				unlock()
				return s.offer(ctx, from, req)
			}
			defer unlock()
			reply := wire.OfferReply{Stored: true, Riders: []int{0, 2}}
			for _, entry := range []slot.Entry{req.Entry, req.Riders[0], req.Riders[2]} {
				reply.Copies = append(reply.Copies, copyAt(s.stored[entry.CID][0]))
			}
			lost := reply.Copies[2]
			delete(s.slots, slotKey{lost.Hosts[0].ID, group.ShelfID{Group: lost.Group}})
			delete(s.stored, req.Riders[2].CID)
			wantAlone = []ContentID{req.Riders[1].CID, req.Riders[2].CID}
			return reply, nil
		})
		storeFourTogether(s, func(c *Client, data []byte) { s.mustPut(c, data) })
		defer s.lock()()
		if len(alone) != 2 || !slices.Contains(alone, wantAlone[0]) || !slices.Contains(alone, wantAlone[1]) {
			t.Errorf("%v were offered again, want %v", alone, wantAlone)
		}
	})
}
