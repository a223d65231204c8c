package upload_test

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync"
	"testing"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/client/upload"
	"github.com/ferrowood/holdfast/internal/client/wiring"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestFilesAreOfferedByThemselvesWhenTheirBatchFails(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N+1)
		var batched int
		api.Offer.Handle(s.Keepers[0].Server, func(ctx context.Context, from rpc.Caller, req api.OfferRequest) (api.OfferReply, error) {
			reply, err := s.Offer(ctx, from, req)
			defer s.Lock()()
			ticket, _ := reply.Ticket.Peek()
			for _, entry := range req.Files[1:] {
				reply.Outcomes, batched = append(reply.Outcomes, api.Ticketed), batched+1
				ticket.Places = append(ticket.Places, group.Place{Entry: entry})
			}
			reply.Ticket = identity.Sign(s.Signer, ticket)
			return reply, err
		})
		api.PutSlot.Handle(s.Hosts[0].Server, func(context.Context, rpc.Caller, api.SlotUpload, io.Reader) (rpc.None, error) {
			return rpc.None{}, rpc.Errorf(rpc.Failed, "a bad disk")
		})
		storeFourTogether(s, func(c *client.Client, data []byte) { s.MustPut(c, data) })
		defer s.Lock()()
		if batched != 3 {
			t.Errorf("%d files joined the first, not 3", batched)
		}
	})
}

// storeFourTogether stores files that just fill a batch.
func storeFourTogether(s *Swarm, store func(*client.Client, []byte)) {
	c := s.Client(Patient)
	usual := TimingOf(c)
	usual.Linger = Patient
	SetTiming(c, usual)
	wiring.Of(c).Uploader.PretendAnotherStore() // so that the first waits for the others

	var stores sync.WaitGroup
	for i := range 4 {
		stores.Go(func() { store(c, batchFile(i)) })
	}
	stores.Wait()
}

func batchFile(i int) []byte { return RandomFile(K*upload.BatchBytes/4 - 4096 - i) }

func TestADuplicateAcknowledgesOnlyTheFilesThatTheirHostsProve(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		for i := range 4 {
			s.MustPut(s.Client(Patient), batchFile(i))
		}
		// The keeper leaves the third file out, and names the fourth though a slot of it is lost.
		var wantAlone, alone []client.ContentID
		api.Offer.Handle(s.Keepers[0].Server, func(ctx context.Context, from rpc.Caller, req api.OfferRequest) (api.OfferReply, error) {
			unlock := s.Lock()
			if len(req.Files) == 1 {
				alone, req.Avoid = append(alone, req.Files[0].CID), nil
				unlock()
				return s.Offer(ctx, from, req)
			}
			defer unlock()
			reply := api.OfferReply{Outcomes: []api.Outcome{api.Stored, api.Stored, api.OfferAgain, api.Stored}}
			for _, entry := range []slot.Entry{req.Files[0], req.Files[1], req.Files[3]} {
				reply.Copies = append(reply.Copies, CopyAt(s.Stored[entry.CID][0]))
			}
			lost := reply.Copies[2]
			delete(s.Slots, SlotKey{Host: lost.Hosts[0].ID, Shelf: group.ShelfID{Group: lost.Group}})
			delete(s.Stored, req.Files[3].CID)
			wantAlone = []client.ContentID{req.Files[2].CID, req.Files[3].CID}
			return reply, nil
		})
		storeFourTogether(s, func(c *client.Client, data []byte) { s.MustPut(c, data) })
		defer s.Lock()()
		if len(alone) != 2 || !slices.Contains(alone, wantAlone[0]) || !slices.Contains(alone, wantAlone[1]) {
			t.Errorf("%v were offered again, want %v", alone, wantAlone)
		}
	})
}

func TestEveryDuplicateOfABatchIsReadBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, 3*N)
		for i := range 4 {
			s.MustPut(s.Client(Patient), batchFile(i))
		}
		for _, host := range s.Hosts[:N] {
			api.ReadShelf.Handle(host.Server, s.ReadShelf(host, func(int64) bool { return true }))
		}
		var batched int
		api.Offer.Handle(s.Keepers[0].Server, func(ctx context.Context, from rpc.Caller, req api.OfferRequest) (reply api.OfferReply, _ error) {
			if len(req.Files) == 1 {
				return s.Offer(ctx, from, req)
			}
			defer s.Lock()()
			for _, entry := range req.Files {
				reply.Outcomes, reply.Copies = append(reply.Outcomes, api.Stored), append(reply.Copies, CopyAt(s.Stored[entry.CID][0]))
				batched++
			}
			return reply, nil
		})
		storeFourTogether(s, func(c *client.Client, data []byte) {
			if cid, err := c.Put(t.Context(), bytes.NewReader(data), int64(len(data)), client.WithReadBack()); err != nil {
				t.Error(err)
			} else if err := c.Get(t.Context(), cid, io.Discard); err != nil {
				t.Errorf("the store was acknowledged, and then: %v", err)
			}
		})
		defer s.Lock()()
		if batched != 4 {
			t.Errorf("%d files were in a batch, not 4", batched)
		}
	})
}

// The first keeper may have reserved the files with the second, which would keep them waiting for it.
func TestABatchThatAKeeperDidNotTakeSaysSoToTheNext(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 2, N)
		var offers int
		for _, keeper := range s.Keepers {
			api.Offer.Handle(keeper.Server, func(ctx context.Context, from rpc.Caller, req api.OfferRequest) (api.OfferReply, error) {
				unlock := s.Lock()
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
				return s.Offer(ctx, from, req)
			})
		}
		storeFourTogether(s, func(c *client.Client, data []byte) { s.MustPut(c, data) })
	})
}
