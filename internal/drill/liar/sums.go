package liar

import (
	"context"
	"io"
	"slices"
	"sync"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/sums"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// sumsMemory is what a liar about sums keeps between calls.
type sumsMemory struct {
	mu      sync.Mutex
	answers map[group.ShelfID][]byte // the first sum of each
	lies    int
}

// SumLies returns how many calls about sums or tags the host has lied in.
func (h *Host) SumLies() int {
	h.sums.mu.Lock()
	defer h.sums.mu.Unlock()
	return h.sums.lies
}

func (h *Host) noteSumLie() {
	h.sums.mu.Lock()
	defer h.sums.mu.Unlock()
	h.sums.lies++
}

func (h *Host) routeSums() {
	h.sums.answers = map[group.ShelfID][]byte{}
	handle(h, api.ProveBySum, h.proveBySum, nil)
	handle(h, api.FetchTags, h.fetchTags, nil)
	pass(h, api.ShowTags)
	api.PutTags.Handle(h.server, h.putTags)
}

// ping keeps a host that lies about its sums from reporting its own damage, so that only a challenge can find that.
func (h *Host) ping(ctx context.Context, from rpc.Caller, req api.PingRequest) (api.PingReply, error) {
	reply, err := relay(h, api.PingForMark)(ctx, from, req) // Of the pings, it allows the largest reply.
	if vice := h.conduct.Load().Vice; ForgeSum <= vice && vice <= DropTags {
		reply.Damaged = nil
	}
	return reply, err
}

func (h *Host) putTags(ctx context.Context, from rpc.Caller, tags api.Tags, body io.Reader) (rpc.None, error) {
	if h.viceFor(tags.Manifest.Group) == DropTags {
		h.noteSumLie()
		_, err := io.Copy(io.Discard, body)
		return rpc.None{}, err
	} else if err := tags.Manifest.Validate(); err != nil {
		return rpc.None{}, err
	}
	layout := tags.Manifest.Entry.Layout()
	return api.PutTags.Do(h.dawdle(ctx, from), h.as(from), h.real, tags, body, layout.Head()+layout.Body())
}

func (h *Host) fetchTags(ctx context.Context, from rpc.Caller, order api.TagsOrder) (rpc.None, error) {
	if h.viceFor(order.Tags.Manifest.Group) == DropTags {
		h.noteSumLie()
		return rpc.None{}, nil
	}
	return relay(h, api.FetchTags)(ctx, from, order)
}

func (h *Host) proveBySum(ctx context.Context, from rpc.Caller, c api.SumChallenge) (api.SumAnswer, error) {
	id := c.Challenge.Shelf
	vice := h.viceFor(id.Group)
	switch vice {
	case Stall, StallSum:
		h.told(Stall, id.Group)
		h.noteSumLie()
		<-ctx.Done()
	case DropTags:
		h.noteSumLie()
		c.Epoch++
	}
	answer, err := relay(h, api.ProveBySum)(ctx, from, c)
	if err != nil {
		return answer, err
	}
	switch vice {
	case Forge: // It is caught, and so has told a lie, only by the proofs that follow.
		for _, proof := range append(answer.Rest.Proofs, answer.Sum) {
			spoil(proof)
		}
	case ForgeSum, ReplaySum, SumBySecret:
		if answer.Sum != nil {
			return h.falseSum(ctx, from, c, answer, vice), nil
		}
	}
	return answer, nil
}

// falseSum claims every slot that the real host has lost for the sum too, but the one that must have its own proof.
func (h *Host) falseSum(ctx context.Context, from rpc.Caller, c api.SumChallenge, answer api.SumAnswer, vice Vice) api.SumAnswer {
	h.noteSumLie()
	id, proofs := c.Challenge.Shelf, answer.Rest.Proofs
	var claimed []int64
	answer.Rest.Proofs = nil
	for i, offset := range c.Challenge.Offsets {
		if answer.Summed[i/8]&(1<<(i%8)) == 0 {
			proof := proofs[0]
			if proofs = proofs[1:]; len(proof) > 0 || offset == c.Except {
				answer.Rest.Proofs = append(answer.Rest.Proofs, proof)
				continue
			}
		}
		answer.Summed[i/8] |= 1 << (i % 8)
		claimed = append(claimed, offset)
	}
	switch vice {
	case ForgeSum:
		spoil(answer.Sum)
	case ReplaySum:
		h.sums.mu.Lock()
		defer h.sums.mu.Unlock()
		if h.sums.answers[id] == nil {
			h.sums.answers[id] = answer.Sum
		}
		answer.Sum = h.sums.answers[id]
	case SumBySecret:
		shelf, _ := relay(h, api.Describe)(ctx, from, id) // With no list the sum stays as it is.
		rows := slices.DeleteFunc(shelf.Places, func(p group.Place) bool { return !slices.Contains(claimed, p.Offset) })
		if sum, err := sumOfNothing(h.conduct.Load().Secret, c.Challenge, rows); err == nil {
			answer.Sum = sum
		}
	}
	return answer
}

// sumOfNothing returns a sum of zeros, with the tag that a keeper with that secret expects of it.
func sumOfNothing(secret sums.Secret, c api.Challenge, rows group.List) ([]byte, error) {
	if len(rows) == 0 {
		return nil, io.EOF
	}
	key, err := secret.Key(c.Shelf.Group, rows[0].Entry.Code)
	if err != nil {
		return nil, err
	}
	sum := make([]byte, rows[0].Entry.Code.Symbol)
	tag, err := key.TagOf(rows, c.Shelf.Index, c.Seed, sum)
	return append(sum, tag...), err
}
