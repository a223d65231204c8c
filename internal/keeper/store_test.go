package keeper_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAReplacedHostIsANewOneAndMustProveItsSlot(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t)
		c, ctx := rpctest.Client(t, s.operator), t.Context()
		entry, slots := s.encode(random(3 << 20))
		var offer api.OfferReply
		s.await("a ticket", func() bool {
			var err error
			offer, err = api.Offer.Do(ctx, c, s.keeper.peer(), api.OfferRequest{Files: []slot.Entry{entry}})
			return err == nil
		})
		send := func(i int, to rpc.Peer) {
			_, err := api.PutSlot.Do(ctx, c, to, api.SlotUpload{Ticket: offer.Ticket, Index: i}, bytes.NewReader(slots[i]), int64(len(slots[i])))
			s.must(err)
		}
		for i, host := range offer.Hosts {
			send(i, host)
		}

		// Even a client that insists has only n-k swaps.
		drawn, replace := offer.Hosts, api.ReplaceRequest{Ticket: offer.ID, Insist: true}
		for range s.code.N - s.code.K {
			host, err := api.Replace.Do(ctx, c, s.keeper.peer(), replace)
			if err != nil || slices.Contains(drawn, host) {
				t.Fatalf("after %v, got %v, %v", drawn, host, err)
			}
			drawn = append(drawn, host)
		}
		if _, err := api.Replace.Do(ctx, c, s.keeper.peer(), replace); rpc.CodeOf(err) != rpc.Conflict {
			t.Fatalf("one more draw got %v", err)
		}

		if reply, err := api.Commit.Do(ctx, c, s.keeper.peer(), offer.ID); err != nil || reply.Stored || !slices.Equal(reply.Failed, []int{0}) {
			t.Fatalf("with the slot on the old host alone, a commit got %+v, %v", reply, err)
		}
		send(0, drawn[len(drawn)-1])
		if reply, err := api.Commit.Do(ctx, c, s.keeper.peer(), offer.ID); err != nil || !reply.Stored {
			t.Fatalf("with the slot on the new host, a commit got %+v, %v", reply, err)
		}
	})
}

// Such a host never gets a committed file, so no other challenge would catch it.
func TestAHostThatForgesFirstProofsIsBanned(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t)
		forger, op := s.hosts[0], s.byHand(s.operator)
		s.corrupt(forger, liar.Conduct{Vice: liar.Forge})
		var offers []api.OfferReply
		for len(offers) < judge.BanAt {
			entry, slots := s.encode(random(ownGroup))
			if offer := op.offer(api.OfferRequest{Files: []slot.Entry{entry}}); slices.Contains(offer.Hosts, forger.peer()) {
				op.send(offer, slots, slices.Index(offer.Hosts, forger.peer()))
				offers = append(offers, offer)
			}
		}
		for range judge.BanAt {
			op.commit(offers[0])
		}
		if s.standing(forger) == api.Banned {
			t.Fatal("one shelf has counted against it more than once")
		}
		for _, offer := range offers[1:] {
			op.commit(offer)
		}
		s.await("a ban", func() bool { return s.standing(forger) == api.Banned })
	})
}
