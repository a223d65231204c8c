package keeper_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
	"github.com/ferrowood/holdfast/internal/wire/wiretest"
)

// ownGroup is the size of a file that gets a group of its own in a new swarm.
const ownGroup = 3 << 20

func TestOfferingAgainGivesTheSameHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t)
		entry, _ := s.encode(random(ownGroup))
		first := s.byHand(s.operator).offerAndAbandon(wire.OfferRequest{Entry: entry})
		check := func(how string, req wire.OfferRequest) {
			if again := s.byHand(s.network.Operator()).offerAndAbandon(req); !slices.Equal(again.Hosts, first.Hosts) {
				t.Errorf("%s, the hosts are %v, and were %v", how, again.Hosts, first.Hosts)
			}
		}
		check("for another operator", wire.OfferRequest{Entry: entry})
		check("with hosts to avoid", wire.OfferRequest{Entry: entry, Avoid: []identity.ID{first.Hosts[0].ID, first.Hosts[1].ID}})
		s.keeper.stop()
		s.start(s.keeper)
		s.await("all hosts to be good again", func() bool {
			return !slices.ContainsFunc(s.hosts, func(h *node) bool { return s.standing(h) != wire.Good })
		})
		check("after a restart", wire.OfferRequest{Entry: entry})
	})
}

func TestAHostThatWasSentNothingIsNotSwapped(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t)
		entry, slots := s.encode(random(ownGroup))
		op := s.byHand(s.operator)
		offer := op.offer(wire.OfferRequest{Entry: entry})
		op.send(offer, slots, 1, 2, 3)
		if reply := op.commit(offer); !slices.Equal(reply.Failed, []int{0}) {
			t.Fatalf("a commit got %+v", reply)
		}
		if host, err := op.replace(wire.ReplaceRequest{Ticket: offer.ID}); wire.CodeOf(err) != wire.Conflict {
			t.Fatalf("asking for another host got %v, %v", host, err)
		}
	})
}

func TestPlacesGivenBackDrawNoNewHostsForSmallFiles(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t)
		op, sets := s.byHand(s.operator), map[string]bool{}
		for i := range 60 { // three fill a group
			entry := slot.Entry{Size: 1500_000, Code: s.code, Root: slot.Hash{byte(i)}}
			sets[fmt.Sprint(op.offerAndAbandon(wire.OfferRequest{Entry: entry}).Hosts)] = true
		}
		if len(sets) != 1 {
			t.Errorf("without storing a byte, an operator has had %d draws", len(sets))
		}
	})
}

func TestNoOtherOperatorCountsOnACopyWhoseHostsOneInsistedOn(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t)
		chooser, other := s.byHand(s.operator), s.byHand(s.network.Operator())
		ways := map[string]func(slot.Entry, wire.OfferReply) wire.OfferReply{
			"in an offer": func(entry slot.Entry, first wire.OfferReply) wire.OfferReply {
				chooser.abandon(first)
				return chooser.offer(wire.OfferRequest{Entry: entry, Avoid: []identity.ID{first.Hosts[0].ID}, Insist: true})
			},
			"by a swap": func(_ slot.Entry, first wire.OfferReply) wire.OfferReply {
				host, err := chooser.replace(wire.ReplaceRequest{Ticket: first.ID, Insist: true})
				s.must(err)
				first.Hosts = append([]wire.Peer{host}, first.Hosts[1:]...)
				return first
			},
		}
		for how, insist := range ways {
			entry, slots := s.encode(random(ownGroup))
			drawn := chooser.offer(wire.OfferRequest{Entry: entry})
			chosen := insist(entry, drawn)
			chooser.send(chosen, slots, 0, 1, 2, 3)
			if slices.Contains(chosen.Hosts, drawn.Hosts[0]) || !chooser.commit(chosen).Stored {
				t.Fatalf("%s: the file was not stored without %v", how, drawn.Hosts[0])
			}
			if !chooser.offer(wire.OfferRequest{Entry: entry}).Stored {
				t.Errorf("%s: the operator's own copy does not count", how)
			}
			if offer := other.offer(wire.OfferRequest{Entry: entry}); offer.Stored || !slices.Contains(offer.Hosts, drawn.Hosts[0]) {
				t.Errorf("%s: another operator got %v, and stored is %v", how, offer.Hosts, offer.Stored)
			}
		}
	})
}

func TestStoresGetRoundAHostThatKeepsNoUploadsAndAreStillShared(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t)
		for _, size := range []int{ownGroup, 5000} {
			data := random(size)
			entry, _ := s.encode(data)
			first := s.byHand(s.operator).offerAndAbandon(wire.OfferRequest{Entry: entry}).Hosts[0]
			s.swallowUploads(s.hosts[slices.IndexFunc(s.hosts, func(h *node) bool { return h.peer() == first })])

			_, err := s.client.Put(t.Context(), bytes.NewReader(data), int64(size))
			s.must(err)
			if !s.byHand(s.network.Operator()).offer(wire.OfferRequest{Entry: entry}).Stored {
				t.Errorf("another operator may not count on the copy of %d bytes", size)
			}
		}
	})
}

// swallowUploads puts in a host's place one that says yes to everything and keeps nothing.
func (s *swarm) swallowUploads(h *node) {
	vitals, err := wire.Ping.Do(s.Context(), wiretest.Client(s.T, s.keeper.self), h.peer(), wire.PingRequest{})
	s.must(err)
	h.stop()
	fake := wiretest.StartOn(s.T, h.self, s.listen(h), wire.ServerOptions{})
	wire.Ping.Handle(fake.Server, func(context.Context, wire.Caller, wire.PingRequest) (wire.Vitals, error) { return vitals, nil })
	wire.OpenShelf.Handle(fake.Server, func(context.Context, wire.Caller, identity.Signed[group.Label]) (wire.None, error) {
		return wire.None{}, nil
	})
	wire.PutSlot.Handle(fake.Server, func(_ context.Context, _ wire.Caller, _ wire.SlotUpload, body io.Reader) (wire.None, error) {
		_, err := io.Copy(io.Discard, body)
		return wire.None{}, err
	})
	wire.Prove.Handle(fake.Server, func(_ context.Context, _ wire.Caller, c wire.Challenge) (wire.Answer, error) {
		return wire.Answer{Proofs: make([][]byte, len(c.Offsets))}, nil
	})
	wire.ReadShelf.Handle(fake.Server, func(_ context.Context, _ wire.Caller, _ wire.ReadRequest, w io.Writer) error {
		_, err := w.Write(make([]byte, len(wire.Load{})+4)) // it lacks the piece
		return err
	})
}

func TestCommittedFilesBringNewHostsForSmallFiles(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t)
		sets := map[string]bool{}
		for range 12 { // four groups, among 840 ways to seat seven hosts
			sets[fmt.Sprint(s.awaitWhole(s.put(1500_000)))] = true
		}
		if len(sets) == 1 {
			t.Error("every group has the same hosts")
		}
	})
}

func TestTheKeepersTestSlotIsNotKept(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		op := s.byHand(s.operator)
		s.await("a host to pass the test", func() bool {
			offer := op.offer(wire.OfferRequest{Entry: slot.Entry{Size: ownGroup, Code: s.code}})
			_, err := op.replace(wire.ReplaceRequest{Ticket: offer.ID})
			op.abandon(offer)
			return errors.Is(err, wire.ErrHostSound)
		})
		s.await("the empty shelves to go", func() bool {
			return !slices.ContainsFunc(s.hosts, func(h *node) bool { return len(s.shelvesOn(h)) > 0 })
		})
	})
}
