package store_test

import (
	"bytes"
	"slices"
	"sync"
	"testing"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestOnlyNewFilesShareATicketAndEachMustBeProved(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewPatientSwarm(t)
		c, ctx, data := rpctest.Client(t, s.Operator), t.Context(), rig.Random(3000)
		s.Put(1) // Once the swarm is ready.
		_, err := s.ClientOf(s.Operator).Put(ctx, bytes.NewReader(data), 3000)
		s.Must(err)
		old, _ := s.Encode(data)
		first, firstSlots := s.Encode(rig.Random(5000))
		second, secondSlots := s.Encode(rig.Random(6000))
		offer, err := api.Offer.Do(ctx, c, s.Keeper.Peer(), api.OfferRequest{Files: []slot.Entry{first, old, first, second, second}})
		if err != nil || !slices.Equal(offer.Outcomes, []api.Outcome{api.Ticketed, api.Stored, api.OfferAgain, api.Ticketed, api.OfferAgain}) {
			t.Fatalf("the outcomes are %v: %v", offer.Outcomes, err)
		}
		if again, err := api.Offer.Do(ctx, c, s.Keeper.Peer(), api.OfferRequest{Files: []slot.Entry{second}}); err != nil || !again.MustWait() {
			t.Fatalf("an offer of the second file got %+v, %v", again, err)
		}
		send := func(ticket identity.Signed[api.Ticket], i int, upload []byte) {
			_, err := api.PutSlot.Do(ctx, c, offer.Hosts[i], api.SlotUpload{Ticket: ticket, Index: i}, bytes.NewReader(upload), int64(len(upload)))
			s.Must(err)
		}
		for i := 1; i < s.Code.N; i++ {
			send(offer.Ticket, i, slices.Concat(firstSlots[i], secondSlots[i]))
		}
		// The first host is made to take the first file's slot alone.
		lone, _ := offer.Ticket.Peek()
		lone.Places = lone.Places[:1]
		send(identity.Sign(s.Keeper.Self, lone), 0, firstSlots[0])
		if reply, err := api.Commit.Do(ctx, c, s.Keeper.Peer(), offer.ID); err != nil || reply.Stored || !slices.Equal(reply.Failed, []int{0}) {
			t.Fatalf("with one of the second file's slots missing, a commit got %+v, %v", reply, err)
		}
		send(offer.Ticket, 0, slices.Concat(firstSlots[0], secondSlots[0]))
		if reply, err := api.Commit.Do(ctx, c, s.Keeper.Peer(), offer.ID); err != nil || !reply.Stored {
			t.Fatalf("with every slot sent, a commit got %+v, %v", reply, err)
		}
		if again, err := api.Offer.Do(ctx, c, s.Keeper.Peer(), api.OfferRequest{Files: []slot.Entry{second}}); err != nil || !again.Stored() {
			t.Fatalf("an offer of the second file, now stored, got %+v, %v", again, err)
		}
	})
}

func TestDuplicatesInABatchAreStoredOnlyIfTheyAreProved(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewPatientSwarm(t)
		s.Put(1)
		var entries []slot.Entry
		for size := range int64(3) {
			data := rig.Random(3000 + int(size))
			_, err := s.ClientOf(s.Operator).Put(t.Context(), bytes.NewReader(data), 3000+size)
			s.Must(err)
			entry, _ := s.Encode(data)
			entries = append(entries, entry)
		}
		fresh, _ := s.Encode(rig.Random(5000))
		forged := entries[1]
		forged.Root[0]++
		offer := func() api.OfferReply {
			req := api.OfferRequest{Files: []slot.Entry{entries[0], entries[2], fresh, forged, entries[1], entries[2]}}
			reply, err := api.Offer.Do(t.Context(), rpctest.Client(t, s.Operator), s.Keeper.Peer(), req)
			s.Must(err)
			return reply
		}
		if reply := offer(); !slices.Equal(reply.Outcomes, []api.Outcome{api.Stored, api.Stored, api.Ticketed, api.Ticketed, api.Stored, api.Stored}) {
			t.Fatalf("an offer of duplicates got %+v", reply)
		}
		for _, entry := range entries[:3] {
			if !slices.ContainsFunc(offer().Copies, func(c api.Copy) bool {
				return len(c.Hosts) == s.Code.N && slices.ContainsFunc(c.Places, func(p group.Place) bool { return p.Entry == entry })
			}) {
				t.Fatalf("the reply does not say where %v is", entry.CID)
			}
		}
		s.SpoilSlots(entries[1])
		if reply := offer(); reply.Outcomes[4] == api.Stored {
			t.Fatalf("with one file's slots spoiled, an offer got %+v", reply)
		}
	})
}

func TestFilesStoredAtOnceEachGetTheirOwnOutcome(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.Put(1)
		c := s.ClientOf(s.Network.Admin.Issue(identity.Operator, identity.Grant{Name: "small", Quota: 41 * slot.Align}))
		var stores sync.WaitGroup
		codes := make([]client.Code, 30)
		for i := range codes {
			stores.Go(func() {
				data := rig.Random(1000)
				cid, err := c.Put(t.Context(), bytes.NewReader(data), 1000)
				var back bytes.Buffer
				if codes[i] = client.CodeOf(err); err == nil && (c.Get(t.Context(), cid, &back) != nil || !bytes.Equal(back.Bytes(), data)) {
					t.Errorf("file %d was acknowledged, and cannot be read", i)
				}
			})
		}
		stores.Wait()
		if slices.Sort(codes); codes[19] != "" || codes[20] != client.Denied || codes[29] != client.Denied {
			t.Errorf("with a quota of twenty files, the stores got %q", codes)
		}
	})
}
