package keeper_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// ownGroup is the size of a file that gets a group of its own in a new swarm.
const ownGroup = 3 << 20

func TestOfferingAgainGivesTheSameHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t)
		entry, _ := s.encode(random(ownGroup))
		first := s.byHand(s.operator).offerAndAbandon(api.OfferRequest{Files: []slot.Entry{entry}})
		check := func(how string, req api.OfferRequest) {
			if again := s.byHand(s.network.Operator()).offerAndAbandon(req); !slices.Equal(again.Hosts, first.Hosts) {
				t.Errorf("%s, the hosts are %v, and were %v", how, again.Hosts, first.Hosts)
			}
		}
		check("for another operator", api.OfferRequest{Files: []slot.Entry{entry}})
		check("with hosts to avoid", api.OfferRequest{Files: []slot.Entry{entry}, Avoid: []identity.ID{first.Hosts[0].ID, first.Hosts[1].ID}})
		s.keeper.stop()
		s.start(s.keeper)
		s.await("all hosts to be good again", func() bool {
			return !slices.ContainsFunc(s.hosts, func(h *node) bool { return s.standing(h) != api.Good })
		})
		check("after a restart", api.OfferRequest{Files: []slot.Entry{entry}})
	})
}

func TestAHostThatWasSentNothingIsNotSwapped(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t)
		entry, slots := s.encode(random(ownGroup))
		op := s.byHand(s.operator)
		offer := op.offer(api.OfferRequest{Files: []slot.Entry{entry}})
		op.send(offer, slots, 1, 2, 3)
		if reply := op.commit(offer); !slices.Equal(reply.Failed, []int{0}) {
			t.Fatalf("a commit got %+v", reply)
		}
		if host, err := op.replace(api.ReplaceRequest{Ticket: offer.ID}); rpc.CodeOf(err) != rpc.Conflict {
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
			sets[fmt.Sprint(op.offerAndAbandon(api.OfferRequest{Files: []slot.Entry{entry}}).Hosts)] = true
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
		ways := map[string]func(slot.Entry, api.OfferReply) api.OfferReply{
			"in an offer": func(entry slot.Entry, first api.OfferReply) api.OfferReply {
				chooser.abandon(first)
				return chooser.offer(api.OfferRequest{Files: []slot.Entry{entry}, Avoid: []identity.ID{first.Hosts[0].ID}, Insist: true})
			},
			"by a swap": func(_ slot.Entry, first api.OfferReply) api.OfferReply {
				host, err := chooser.replace(api.ReplaceRequest{Ticket: first.ID, Insist: true})
				s.must(err)
				first.Hosts = append([]rpc.Peer{host}, first.Hosts[1:]...)
				return first
			},
		}
		for how, insist := range ways {
			entry, slots := s.encode(random(ownGroup))
			drawn := chooser.offer(api.OfferRequest{Files: []slot.Entry{entry}})
			chosen := insist(entry, drawn)
			chooser.send(chosen, slots, 0, 1, 2, 3)
			if slices.Contains(chosen.Hosts, drawn.Hosts[0]) || !chooser.commit(chosen).Stored {
				t.Fatalf("%s: the file was not stored without %v", how, drawn.Hosts[0])
			}
			if !chooser.offer(api.OfferRequest{Files: []slot.Entry{entry}}).Stored() {
				t.Errorf("%s: the operator's own copy does not count", how)
			}
			if offer := other.offer(api.OfferRequest{Files: []slot.Entry{entry}}); offer.Stored() || !slices.Contains(offer.Hosts, drawn.Hosts[0]) {
				t.Errorf("%s: another operator got %v, and stored is %v", how, offer.Hosts, offer.Stored())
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
			first := s.byHand(s.operator).offerAndAbandon(api.OfferRequest{Files: []slot.Entry{entry}}).Hosts[0]
			s.swallowUploads(s.hosts[slices.IndexFunc(s.hosts, func(h *node) bool { return h.peer() == first })])

			_, err := s.client.Put(t.Context(), bytes.NewReader(data), int64(size))
			s.must(err)
			if !s.byHand(s.network.Operator()).offer(api.OfferRequest{Files: []slot.Entry{entry}}).Stored() {
				t.Errorf("another operator may not count on the copy of %d bytes", size)
			}
		}
	})
}

// swallowUploads puts in a host's place one that says yes to everything and keeps nothing.
func (s *swarm) swallowUploads(h *node) {
	reply, err := api.Ping.Do(s.Context(), rpctest.Client(s.T, s.keeper.self), h.peer(), api.PingRequest{})
	s.must(err)
	h.stop()
	fake := rpctest.StartOn(s.T, h.self, s.listen(h), rpc.ServerOptions{})
	api.Ping.Handle(fake.Server, func(context.Context, rpc.Caller, api.PingRequest) (api.PingReply, error) { return reply, nil })
	api.OpenShelf.Handle(fake.Server, func(context.Context, rpc.Caller, identity.Signed[group.Label]) (rpc.None, error) {
		return rpc.None{}, nil
	})
	api.PutSlot.Handle(fake.Server, func(_ context.Context, _ rpc.Caller, _ api.SlotUpload, body io.Reader) (rpc.None, error) {
		_, err := io.Copy(io.Discard, body)
		return rpc.None{}, err
	})
	api.Prove.Handle(fake.Server, func(_ context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
		return api.Answer{Proofs: make([][]byte, len(c.Offsets))}, nil
	})
	api.ReadShelf.Handle(fake.Server, func(_ context.Context, _ rpc.Caller, _ api.ReadRequest, w io.Writer) error {
		_, err := w.Write(make([]byte, len(api.Load{})+4)) // it lacks the piece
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
			offer := op.offer(api.OfferRequest{Files: []slot.Entry{{Size: ownGroup, Code: s.code}}})
			_, err := op.replace(api.ReplaceRequest{Ticket: offer.ID})
			op.abandon(offer)
			return errors.Is(err, api.ErrHostSound)
		})
		s.await("the empty shelves to go", func() bool {
			return !slices.ContainsFunc(s.hosts, func(h *node) bool { return len(s.shelvesOn(h)) > 0 })
		})
	})
}

// A draw is the same each time, so a keeper that gave up early would meet the same hosts at every try.
func TestAGroupIsOpenedThoughMostHostsRefuseToMakeAShelf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		for len(s.hosts) < 3*s.code.N {
			s.addHost()
		}
		for _, h := range s.hosts[s.code.N:] {
			refuse := func(context.Context, rpc.Caller, identity.Signed[group.Label]) (rpc.None, error) {
				return rpc.None{}, rpc.Errorf(rpc.Busy, "not now")
			}
			api.OpenShelf.Handle(s.putFrontOn(h).Server, refuse)
		}
		s.awaitGoodHosts()
		op := s.byHand(s.operator)
		for size := range int64(3) {
			op.offerAndAbandon(api.OfferRequest{Files: []slot.Entry{{Size: ownGroup + size, Code: s.code}}})
		}
	})
}

// Three draws in eight give the refuser an invited seat, and leave only the guest to replace it.
func TestAGroupIsOpenedThoughNoSpareHostMayTakeARefusersSeat(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startClosedSwarmOf(t, 4, 4)
		s.addGuest()
		api.OpenShelf.Handle(s.putFrontOn(s.hosts[0]).Server, func(context.Context, rpc.Caller, identity.Signed[group.Label]) (rpc.None, error) {
			return rpc.None{}, rpc.Errorf(rpc.Unavailable, "no")
		})
		time.Sleep(s.deadline.Grace())
		for range 10 {
			s.put(ownGroup)
		}
	})
}
