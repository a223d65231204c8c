package keeper_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// scratch is a slot in memory, for the length of one call.
type scratch []byte

func (s scratch) WriteAt(p []byte, at int64) (int, error) { return copy(s[at:], p), nil }

// remakeSlot fetches a file, and encodes one of its slots again.
func (s *swarm) remakeSlot(ctx context.Context, reader *client.Client, cid client.ContentID, index int) (*slot.Stored, error) {
	var data bytes.Buffer
	if err := reader.Get(ctx, cid, &data); err != nil {
		return nil, err
	}
	entry, uploads := s.encode(data.Bytes())
	upload, made := bytes.NewReader(uploads[index]), make(scratch, entry.Layout().Span())
	head, err := slot.ReadHead(upload, entry)
	if err == nil {
		err = slot.Write(made, 0, head, index, upload)
	}
	if err != nil {
		return nil, err
	}
	return slot.Open(bytes.NewReader(made), 0)
}

// holdNothing erases the disk of a holder of a swarm's only file. The host remembers its label and
// list. For each challenge and each read it fetches the file, as any reader may, and encodes it again.
// holdNothing returns the count of the challenges that it has answered so.
func (s stored) holdNothing(index int) (answered *atomic.Int32) {
	h, id, cid := s.holders[index], s.shelfOf(s.f, index), s.f.cid
	s.awaitSealed(h, id)
	time.Sleep(s.deadline.Grace()) // for the group to be indexed
	description := s.describe(h, id)
	holdings, err := askAsKeeper(s.swarm, api.Inventory, h, api.InventoryRequest{})
	s.must(err)
	h.stop()
	s.erase(h)

	anonymous := s.network.Anyone()
	reader, f := s.clientOf(anonymous), s.putFrontOn(h)
	remake := func(ctx context.Context) (*slot.Stored, error) { return s.remakeSlot(ctx, reader, cid, index) }
	answered = new(atomic.Int32)
	prove := func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
		made, err := remake(ctx)
		if err != nil {
			return api.Answer{}, err
		}
		proof, err := made.Prove(c.Seed, 0)
		if err == nil {
			proof = slot.Abridge(c.Form, made.Entry, index, c.Seed, 0, proof)
		}
		answer := api.Answer{Proofs: slices.Repeat([][]byte{proof}, len(c.Offsets))}
		if c.List {
			answer.List = c.ProveList(description.Places.Encode())
		}
		answered.Add(1)
		return answer, err
	}
	api.Prove.Handle(f.Server, prove)
	api.Verify.Handle(f.Server, prove)
	api.ReadShelf.Handle(f.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
		if from.ID == anonymous.ID() {
			return rpc.Errorf(rpc.Unavailable, "ask the others")
		}
		reply := gather.Reply{Self: h.self, Slot: func(int64) (*slot.Stored, error) { return remake(ctx) }, Failed: func(int64, error) {}}
		return reply.Send(w, req)
	})
	api.Inventory.Handle(f.Server, func(context.Context, rpc.Caller, api.InventoryRequest) ([]api.Holding, error) { return holdings, nil })
	api.Describe.Handle(f.Server, func(context.Context, rpc.Caller, group.ShelfID) (api.Description, error) { return description, nil })
	return answered
}

func TestAHostThatWorksItsCellsOutFromOtherHostsLosesItsSeat(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := stored{swarm: newSwarm(t)}
		s.f = s.put(100_000)
		s.holders = s.awaitWhole(s.f)
		cheat, answered := s.holders[0], s.holdNothing(0)
		time.Sleep(2 * time.Duration(s.deadline))
		if answered.Load() == 0 || len(s.shelvesOn(cheat)) > 0 {
			t.Fatalf("the host has answered %d challenges, and has the shelves %q", answered.Load(), s.shelvesOn(cheat))
		}

		var unnoticed error
		verdicts := slices.Collect(s.client.Verify(t.Context(), []client.Stored{{CID: s.f.cid}}, client.ProofsOnly))
		if s.swarm.holders(s.f)[0] == cheat && verdicts[0].Err == nil {
			unnoticed = fmt.Errorf("with an empty disk, a host has passed %d challenges and verify, and has kept its seat for two deadlines", answered.Load())
		}
		knownbug.Shows(t, "B52", unnoticed)
	})
}
