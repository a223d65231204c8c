package client

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestABatchWaitsOnlyBesideOtherStoresAndEndsWhenFull(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 0, 0)
		file, err := encodeFile(t.Context(), slot.EncodeWide, slot.Entry{Code: s.code, Size: small}, zeros{}, new(spareStripes))
		if err != nil {
			t.Fatal(err)
		}
		var bs batcher
		if lone, _ := bs.join(file); len(bs.finish(lone, time.Hour)) != 1 {
			t.Fatalf("a lone store's batch has %d files", len(lone.files))
		}
		b, _ := bs.join(file)
		fit, began := int(batchBytes/file.slotSize()), time.Now()
		for range fit - 1 {
			bs.join(file)
		}
		if files := bs.finish(b, time.Hour); len(files) != fit || time.Since(began) >= time.Hour {
			t.Fatalf("%d files after %v, where %d fit", len(files), time.Since(began), fit)
		}
	})
}

type zeros struct{}

func (zeros) ReadAt(p []byte, _ int64) (int, error) { clear(p); return len(p), nil }

func TestFilesAreOfferedByThemselvesWhenTheirBatchFails(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN+1)
		var batched int
		api.Offer.Handle(s.keepers[0].Server, func(ctx context.Context, from rpc.Caller, req api.OfferRequest) (api.OfferReply, error) {
			reply, err := s.offer(ctx, from, req)
			defer s.lock()()
			ticket, _ := reply.Ticket.Peek()
			for _, entry := range req.Files[1:] {
				reply.Outcomes, batched = append(reply.Outcomes, api.Ticketed), batched+1
				ticket.Places = append(ticket.Places, group.Place{Entry: entry})
			}
			reply.Ticket = identity.Sign(s.signer, ticket)
			return reply, err
		})
		api.PutSlot.Handle(s.hosts[0].Server, func(context.Context, rpc.Caller, api.SlotUpload, io.Reader) (rpc.None, error) {
			return rpc.None{}, rpc.Errorf(rpc.Failed, "a bad disk")
		})
		storeFourTogether(s, func(c *Client, data []byte) { s.mustPut(c, data) })
		defer s.lock()()
		if batched != 3 {
			t.Errorf("%d files joined the first, not 3", batched)
		}
	})
}

// storeFourTogether stores files that just fill a batch.
func storeFourTogether(s *swarm, put func(*Client, []byte)) {
	c := s.client(patient)
	usual := c.timing()
	usual.linger = patient
	c.timingOf = func(settings.Deadline) timing { return usual }
	c.batcher.stores = 1 // so that the first waits for the others

	var stores sync.WaitGroup
	for i := range 4 {
		stores.Go(func() { put(c, batchFile(i)) })
	}
	stores.Wait()
}

func batchFile(i int) []byte { return randomFile(testK*batchBytes/4 - 4096 - i) }

func TestADuplicateAcknowledgesOnlyTheFilesThatTheirHostsProve(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN)
		for i := range 4 {
			s.mustPut(s.client(patient), batchFile(i))
		}
		// The keeper leaves the third file out, and names the fourth though a slot of it is lost.
		var wantAlone, alone []ContentID
		api.Offer.Handle(s.keepers[0].Server, func(ctx context.Context, from rpc.Caller, req api.OfferRequest) (api.OfferReply, error) {
			unlock := s.lock()
			if len(req.Files) == 1 {
				alone, req.Avoid = append(alone, req.Files[0].CID), nil
				unlock()
				return s.offer(ctx, from, req)
			}
			defer unlock()
			reply := api.OfferReply{Outcomes: []api.Outcome{api.Stored, api.Stored, api.OfferAgain, api.Stored}}
			for _, entry := range []slot.Entry{req.Files[0], req.Files[1], req.Files[3]} {
				reply.Copies = append(reply.Copies, copyAt(s.stored[entry.CID][0]))
			}
			lost := reply.Copies[2]
			delete(s.slots, slotKey{lost.Hosts[0].ID, group.ShelfID{Group: lost.Group}})
			delete(s.stored, req.Files[3].CID)
			wantAlone = []ContentID{req.Files[2].CID, req.Files[3].CID}
			return reply, nil
		})
		storeFourTogether(s, func(c *Client, data []byte) { s.mustPut(c, data) })
		defer s.lock()()
		if len(alone) != 2 || !slices.Contains(alone, wantAlone[0]) || !slices.Contains(alone, wantAlone[1]) {
			t.Errorf("%v were offered again, want %v", alone, wantAlone)
		}
	})
}

func TestEveryDuplicateOfABatchIsReadBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, 3*testN)
		for i := range 4 {
			s.mustPut(s.client(patient), batchFile(i))
		}
		for _, host := range s.hosts[:testN] {
			api.ReadShelf.Handle(host.Server, s.readShelf(host, func(int64) bool { return true }))
		}
		var batched int
		api.Offer.Handle(s.keepers[0].Server, func(ctx context.Context, from rpc.Caller, req api.OfferRequest) (reply api.OfferReply, _ error) {
			if len(req.Files) == 1 {
				return s.offer(ctx, from, req)
			}
			defer s.lock()()
			for _, entry := range req.Files {
				reply.Outcomes, reply.Copies = append(reply.Outcomes, api.Stored), append(reply.Copies, copyAt(s.stored[entry.CID][0]))
				batched++
			}
			return reply, nil
		})
		storeFourTogether(s, func(c *Client, data []byte) {
			if cid, err := c.Put(t.Context(), bytes.NewReader(data), int64(len(data)), WithReadBack()); err != nil {
				t.Error(err)
			} else if err := c.Get(t.Context(), cid, io.Discard); err != nil {
				t.Errorf("the store was acknowledged, and then: %v", err)
			}
		})
		defer s.lock()()
		if batched != 4 {
			t.Errorf("%d files were in a batch, not 4", batched)
		}
	})
}

// The first keeper may have reserved the files with the second, which would keep them waiting for it.
func TestABatchThatAKeeperDidNotTakeSaysSoToTheNext(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 2, testN)
		var offers int
		for _, keeper := range s.keepers {
			api.Offer.Handle(keeper.Server, func(ctx context.Context, from rpc.Caller, req api.OfferRequest) (api.OfferReply, error) {
				unlock := s.lock()
				offers++
				first := offers == 1
				unlock()
				if req.BatchFailed == first {
					t.Errorf("BatchFailed is %v, in an offer of %d files", req.BatchFailed, len(req.Files))
				}
				if first {
					return api.OfferReply{}, rpc.Errorf(rpc.Unavailable, "no quorum")
				} else if len(req.Files) > 1 {
					return api.OfferReply{Outcomes: slices.Repeat([]api.Outcome{api.OfferAgain}, len(req.Files))}, nil
				}
				return s.offer(ctx, from, req)
			})
		}
		storeFourTogether(s, func(c *Client, data []byte) { s.mustPut(c, data) })
	})
}
