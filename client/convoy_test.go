package client

import (
	"bytes"
	"context"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/wire"
)

func TestAConvoyFormsOnlyInCompanyAndLeavesWhenFull(t *testing.T) {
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
}

type zeros struct{}

func (zeros) ReadAt(p []byte, _ int64) (int, error) { clear(p); return len(p), nil }

func TestRidersGoOnAloneWhenTheirConvoyFails(t *testing.T) {
	s := newSwarm(t, 1, testN+1)
	var boarded int
	wire.Offer.Handle(s.keepers[0].Server, func(ctx context.Context, from wire.Caller, req wire.OfferRequest) (wire.OfferReply, error) {
		reply, err := s.offer(ctx, from, req)
		defer s.lock()()
		for i := range req.Riders {
			reply.Riders, boarded = append(reply.Riders, i), boarded+1
		}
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
}

// storeFourTogether stores files that just fill a convoy.
func storeFourTogether(s *swarm, put func(*Client, []byte)) {
	c := s.client(patient)
	usual := c.timing()
	usual.linger = patient
	c.timingOf = func(settings.Deadline) timing { return usual }
	c.convoys.stores = 1 // so that the first waits for the others

	const files = 4
	var stores sync.WaitGroup
	for i := range files {
		stores.Go(func() { put(c, randomFile(testK*convoyBytes/files-4096-i)) })
	}
	stores.Wait()
}

func TestADuplicateAcknowledgesOnlyTheRidersThatTheKeeperNames(t *testing.T) {
	s := newSwarm(t, 1, testN)
	wire.Offer.Handle(s.keepers[0].Server, func(ctx context.Context, from wire.Caller, req wire.OfferRequest) (wire.OfferReply, error) {
		if len(req.Riders) > 0 {
			return wire.OfferReply{Stored: true, Riders: []int{0, 2}}, nil
		}
		return s.offer(ctx, from, req)
	})
	storeFourTogether(s, func(c *Client, data []byte) {
		if _, err := c.Put(t.Context(), bytes.NewReader(data), int64(len(data))); err != nil {
			t.Error(err)
		}
	})
	defer s.lock()()
	if len(s.stored) != 1 {
		t.Errorf("%d files were sent, and not just the one that was left out", len(s.stored))
	}
}
