package rig

import (
	"bytes"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

// ByHand is an operator that takes each step of a store itself, or leaves it out.
type ByHand struct {
	S *Swarm
	C *rpc.Client
}

func (s *Swarm) ByHand(operator *identity.Self) ByHand {
	return ByHand{s, rpctest.Client(s.T, operator)}
}

func (op ByHand) TryOffer(req api.OfferRequest) (api.OfferReply, error) {
	return api.Offer.Do(op.S.Context(), op.C, op.S.Keeper.Peer(), req)
}

func (op ByHand) Abandon(offer api.OfferReply) {
	_, err := api.Abandon.Do(op.S.Context(), op.C, op.S.Keeper.Peer(), api.AbandonRequest{Ticket: offer.ID})
	op.S.Must(err)
}

func (op ByHand) OfferAndAbandon(req api.OfferRequest) api.OfferReply {
	offer := op.Offer(req)
	op.Abandon(offer)
	return offer
}

func (op ByHand) Send(offer api.OfferReply, slots [][]byte, indexes ...int) {
	op.S.Helper()
	for _, i := range indexes {
		upload := api.SlotUpload{Ticket: offer.Ticket, Index: i}
		_, err := api.PutSlot.Do(op.S.Context(), op.C, offer.Hosts[i], upload, bytes.NewReader(slots[i]), int64(len(slots[i])))
		op.S.Must(err)
	}
}

func (op ByHand) Commit(offer api.OfferReply) api.CommitReply {
	op.S.Helper()
	reply, err := api.Commit.Do(op.S.Context(), op.C, op.S.Keeper.Peer(), offer.ID)
	op.S.Must(err)
	return reply
}

func (op ByHand) Replace(req api.ReplaceRequest) (rpc.Peer, error) {
	return api.Replace.Do(op.S.Context(), op.C, op.S.Keeper.Peer(), req)
}
