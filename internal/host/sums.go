package host

import (
	"context"
	"io"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/format/sums"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/rpc"
)

var errNoSums = rpc.Errorf(rpc.Conflict, "the network's set, as this host knows it, has Merkle proofs")

func (h *Host) routeSums() {
	api.ProveBySum.Handle(h.server, h.proveBySum)
	api.PutTags.Handle(h.server, h.putTags)
	api.FetchTags.Handle(h.server, h.fetchTags)
	api.ShowTags.Handle(h.server, h.showTags)
}

// proveBySum sums what it can, and proves the rest as ever. So no trouble with tags costs the host more than a longer
// answer, and it is still [Host.prove] that admits a loss.
func (h *Host) proveBySum(ctx context.Context, from rpc.Caller, c api.SumChallenge) (answer api.SumAnswer, err error) {
	if err := checkChallenge(c.Challenge); err != nil {
		return answer, err
	} else if err := h.awaitRoomToProve(ctx, c.Challenge); err != nil {
		return answer, err
	}
	rest := c.Challenge
	if answer.Summed, answer.Sum = h.sum(ctx, from, c); answer.Sum != nil {
		rest.Form, rest.Offsets = slot.WithHead, nil
		for i, offset := range c.Challenge.Offsets {
			if answer.Summed[i/8]&(1<<(i%8)) == 0 {
				rest.Offsets = append(rest.Offsets, offset)
			}
		}
	}
	answer.Rest, err = h.prove(ctx, from, rest)
	return answer, err
}

// sum returns the fields of an [api.SumAnswer], or nothing if no slot could be summed.
func (h *Host) sum(ctx context.Context, from rpc.Caller, c api.SumChallenge) (summed, sum []byte) {
	id, turns := c.Challenge.Shelf, h.disk.forChallenge(from)
	sidecar, err := h.tags.Open(id, turns)
	if err != nil {
		return nil, nil
	}
	defer sidecar.Close()
	prover, err := sums.NewProver(sidecar.Slot, sidecar.Rows, c.Challenge.Seed)
	if err != nil || sidecar.Epoch != c.Epoch {
		return nil, nil
	}
	sh, err := h.store.Get(id)
	if err != nil {
		return nil, nil
	}
	defer sh.Close()
	h.proofs.Add(1)
	defer h.proofs.Add(-1)
	h.planChallenge(sh, from, c.Challenge)
	sidecar.PlanAll()
	bits := make([]byte, (len(c.Challenge.Offsets)+7)/8)
	for i, offset := range c.Challenge.Offsets {
		if _, tagged := sidecar.Rows.At(offset); !tagged || offset == c.Except || ctx.Err() != nil {
			continue
		}
		stored, err := sh.Keep(offset)
		if err == nil {
			err = prover.Add(stored, offset)
		}
		if err == nil {
			bits[i/8] |= 1 << (i % 8)
			summed, sum = bits, prover.Answer()
		} else if shelf.IsLoss(err) {
			h.suspect(id, offset) // A symbol is longer than a cell, so the proof may miss this.
		}
	}
	return summed, sum
}

func (h *Host) usesSums() bool { return h.cfg.Self.Trust().Set().UsesSums() }

func (h *Host) putTags(_ context.Context, _ rpc.Caller, tags api.Tags, body io.Reader) (rpc.None, error) {
	if !h.usesSums() {
		return rpc.None{}, errNoSums
	}
	return rpc.None{}, refusal(h.tags.Put(tags, body))
}

func (h *Host) fetchTags(ctx context.Context, _ rpc.Caller, order api.TagsOrder) (rpc.None, error) {
	if !h.usesSums() {
		return rpc.None{}, errNoSums
	}
	return rpc.None{}, refusal(h.tags.Fetch(ctx, order, h.disk.background, h.deadline().Grace()))
}

func (h *Host) showTags(_ context.Context, _ rpc.Caller, id group.ShelfID) (sums.Manifest, error) {
	sidecar, err := h.tags.Open(id, h.disk.background)
	if err != nil {
		return sums.Manifest{}, rpc.Errorf(rpc.NotFound, "the shelf has no tags: %v", err)
	}
	defer sidecar.Close()
	return sidecar.Manifest, nil
}

func isForTags(req api.ReadRequest) bool {
	return len(req.Spans) > 0 && req.Spans[0].Offset == sums.Offset
}

// readTags serves a host that is fetching its own. Tags are masked, so they need be no secret.
func (h *Host) readTags(reply gather.Reply, req api.ReadRequest, w io.Writer) error {
	sidecar, err := h.tags.Open(req.Shelf, h.disk.background)
	if err != nil {
		return rpc.Errorf(rpc.NotFound, "the shelf has no tags")
	}
	defer sidecar.Close()
	sidecar.PlanAll()
	reply.Slot, reply.Failed = func(int64) (*slot.Stored, error) { return sidecar.Slot, nil }, func(int64, error) {}
	reply.Load = h.load(rpc.Background)
	return reply.Send(w, req)
}
