package store_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestNothingIsAcknowledgedUntilEverySlotIsProved(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewPatientSwarm(t)
		bodies := make([][]byte, s.Code.N)
		head, err := slot.Encode(s.Code, bytes.NewReader(rig.Random(5000)), 5000, func(blocks [][]byte) error {
			for i, block := range blocks {
				bodies[i] = append(bodies[i], block...)
			}
			return nil
		})
		s.Must(err)
		c, ctx := rpctest.Client(t, s.Operator), t.Context()
		var offer api.OfferReply
		s.Await("a ticket", func() bool {
			offer, err = api.Offer.Do(ctx, c, s.Keeper.Peer(), api.OfferRequest{Files: []slot.Entry{head.Entry}})
			return err == nil && !offer.MustWait()
		})
		if again, err := api.Offer.Do(ctx, c, s.Keeper.Peer(), api.OfferRequest{Files: []slot.Entry{head.Entry}}); err != nil || !again.MustWait() {
			t.Fatalf("a second offer of the same file got %+v, %v", again, err)
		}
		if _, err := api.Commit.Do(ctx, rpctest.Client(t, s.Network.Operator()), s.Keeper.Peer(), offer.ID); rpc.CodeOf(err) != rpc.Conflict {
			t.Fatalf("another operator's commit got %v", err)
		}

		unsent := []int{0, 1, 2, 3}
		for i, host := range offer.Hosts {
			if reply, err := api.Commit.Do(ctx, c, s.Keeper.Peer(), offer.ID); err != nil || reply.Stored || !slices.Equal(reply.Failed, unsent[i:]) {
				t.Fatalf("with %d slots sent, a commit got %+v, %v", i, reply, err)
			}
			sent := slices.Concat(head.Encode(), bodies[i])
			_, err := api.PutSlot.Do(ctx, c, host, api.SlotUpload{Ticket: offer.Ticket, Index: i}, bytes.NewReader(sent), int64(len(sent)))
			s.Must(err)
		}
		if reply, err := api.Commit.Do(ctx, c, s.Keeper.Peer(), offer.ID); err != nil || !reply.Stored {
			t.Fatalf("with every slot sent, a commit got %+v, %v", reply, err)
		}
	})
}

func TestAReplacedHostIsANewOneAndMustProveItsSlot(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewPatientSwarm(t)
		c, ctx := rpctest.Client(t, s.Operator), t.Context()
		entry, slots := s.Encode(rig.Random(3 << 20))
		var offer api.OfferReply
		s.Await("a ticket", func() bool {
			var err error
			offer, err = api.Offer.Do(ctx, c, s.Keeper.Peer(), api.OfferRequest{Files: []slot.Entry{entry}})
			return err == nil
		})
		send := func(i int, to rpc.Peer) {
			_, err := api.PutSlot.Do(ctx, c, to, api.SlotUpload{Ticket: offer.Ticket, Index: i}, bytes.NewReader(slots[i]), int64(len(slots[i])))
			s.Must(err)
		}
		for i, host := range offer.Hosts {
			send(i, host)
		}

		// Even a client that insists has only n-k swaps.
		drawn, replace := offer.Hosts, api.ReplaceRequest{Ticket: offer.ID, Insist: true}
		for range s.Code.N - s.Code.K {
			host, err := api.Replace.Do(ctx, c, s.Keeper.Peer(), replace)
			if err != nil || slices.Contains(drawn, host) {
				t.Fatalf("after %v, got %v, %v", drawn, host, err)
			}
			drawn = append(drawn, host)
		}
		if _, err := api.Replace.Do(ctx, c, s.Keeper.Peer(), replace); rpc.CodeOf(err) != rpc.Conflict {
			t.Fatalf("one more draw got %v", err)
		}

		if reply, err := api.Commit.Do(ctx, c, s.Keeper.Peer(), offer.ID); err != nil || reply.Stored || !slices.Equal(reply.Failed, []int{0}) {
			t.Fatalf("with the slot on the old host alone, a commit got %+v, %v", reply, err)
		}
		send(0, drawn[len(drawn)-1])
		if reply, err := api.Commit.Do(ctx, c, s.Keeper.Peer(), offer.ID); err != nil || !reply.Stored {
			t.Fatalf("with the slot on the new host, a commit got %+v, %v", reply, err)
		}
	})
}

// Such a host never gets a committed file, so no other challenge would catch it.
func TestAHostThatForgesFirstProofsIsBanned(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewPatientSwarm(t)
		forger, op := s.Hosts[0], s.ByHand(s.Operator)
		s.Corrupt(forger, liar.Conduct{Vice: liar.Forge})
		var offers []api.OfferReply
		for len(offers) < judge.BanAt {
			entry, slots := s.Encode(rig.Random(rig.OwnGroup))
			if offer := op.Offer(api.OfferRequest{Files: []slot.Entry{entry}}); slices.Contains(offer.Hosts, forger.Peer()) {
				op.Send(offer, slots, slices.Index(offer.Hosts, forger.Peer()))
				offers = append(offers, offer)
			}
		}
		for range judge.BanAt {
			op.Commit(offers[0])
		}
		if s.Standing(forger) == api.Banned {
			t.Fatal("one shelf has counted against it more than once")
		}
		for _, offer := range offers[1:] {
			op.Commit(offer)
		}
		s.Await("a ban", func() bool { return s.Standing(forger) == api.Banned })
	})
}
