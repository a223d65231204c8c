package keeper_test

import (
	"bytes"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

// byHand is an operator that takes each step of a store itself, or leaves it out.
type byHand struct {
	s *swarm
	c *rpc.Client
}

func (s *swarm) byHand(operator *identity.Self) byHand {
	return byHand{s, rpctest.Client(s.T, operator)}
}

func (op byHand) tryOffer(req api.OfferRequest) (api.OfferReply, error) {
	return api.Offer.Do(op.s.Context(), op.c, op.s.keeper.peer(), req)
}

// offer returns a ticket, or word that the file is stored.
func (op byHand) offer(req api.OfferRequest) (reply api.OfferReply) {
	op.s.Helper()
	op.s.await("a ticket", func() bool {
		var err error
		reply, err = op.tryOffer(req)
		return err == nil && !reply.MustWait()
	})
	return reply
}

func (op byHand) abandon(offer api.OfferReply) {
	_, err := api.Abandon.Do(op.s.Context(), op.c, op.s.keeper.peer(), api.AbandonRequest{Ticket: offer.ID})
	op.s.must(err)
}

func (op byHand) offerAndAbandon(req api.OfferRequest) api.OfferReply {
	offer := op.offer(req)
	op.abandon(offer)
	return offer
}

func (op byHand) send(offer api.OfferReply, slots [][]byte, indexes ...int) {
	op.s.Helper()
	for _, i := range indexes {
		upload := api.SlotUpload{Ticket: offer.Ticket, Index: i}
		_, err := api.PutSlot.Do(op.s.Context(), op.c, offer.Hosts[i], upload, bytes.NewReader(slots[i]), int64(len(slots[i])))
		op.s.must(err)
	}
}

func (op byHand) commit(offer api.OfferReply) api.CommitReply {
	op.s.Helper()
	reply, err := api.Commit.Do(op.s.Context(), op.c, op.s.keeper.peer(), offer.ID)
	op.s.must(err)
	return reply
}

func (op byHand) replace(req api.ReplaceRequest) (rpc.Peer, error) {
	return api.Replace.Do(op.s.Context(), op.c, op.s.keeper.peer(), req)
}
