package keeper_test

import (
	"bytes"

	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/wire"
	"github.com/ferrowood/holdfast/internal/wire/wiretest"
)

// byHand is an operator that takes each step of a store itself, or leaves it out.
type byHand struct {
	s *swarm
	c *wire.Client
}

func (s *swarm) byHand(operator *identity.Self) byHand {
	return byHand{s, wiretest.Client(s.T, operator)}
}

func (op byHand) tryOffer(req wire.OfferRequest) (wire.OfferReply, error) {
	return wire.Offer.Do(op.s.Context(), op.c, op.s.keeper.peer(), req)
}

// offer returns a ticket, or word that the file is stored.
func (op byHand) offer(req wire.OfferRequest) (reply wire.OfferReply) {
	op.s.Helper()
	op.s.await("a ticket", func() bool {
		var err error
		reply, err = op.tryOffer(req)
		return err == nil && !reply.Wait
	})
	return reply
}

func (op byHand) abandon(offer wire.OfferReply) {
	_, err := wire.Abandon.Do(op.s.Context(), op.c, op.s.keeper.peer(), wire.AbandonRequest{Ticket: offer.ID})
	op.s.must(err)
}

func (op byHand) offerAndAbandon(req wire.OfferRequest) wire.OfferReply {
	offer := op.offer(req)
	op.abandon(offer)
	return offer
}

func (op byHand) send(offer wire.OfferReply, slots [][]byte, indexes ...int) {
	op.s.Helper()
	for _, i := range indexes {
		upload := wire.SlotUpload{Ticket: offer.Ticket, Index: i}
		_, err := wire.PutSlot.Do(op.s.Context(), op.c, offer.Hosts[i], upload, bytes.NewReader(slots[i]), int64(len(slots[i])))
		op.s.must(err)
	}
}

func (op byHand) commit(offer wire.OfferReply) wire.CommitReply {
	op.s.Helper()
	reply, err := wire.Commit.Do(op.s.Context(), op.c, op.s.keeper.peer(), offer.ID)
	op.s.must(err)
	return reply
}

func (op byHand) replace(req wire.ReplaceRequest) (wire.Peer, error) {
	return wire.Replace.Do(op.s.Context(), op.c, op.s.keeper.peer(), req)
}
