package store_test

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
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestOfferingAgainGivesTheSameHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewPatientSwarm(t)
		entry, _ := s.Encode(rig.Random(rig.OwnGroup))
		first := s.ByHand(s.Operator).OfferAndAbandon(api.OfferRequest{Files: []slot.Entry{entry}})
		check := func(how string, req api.OfferRequest) {
			if again := s.ByHand(s.Network.Operator()).OfferAndAbandon(req); !slices.Equal(again.Hosts, first.Hosts) {
				t.Errorf("%s, the hosts are %v, and were %v", how, again.Hosts, first.Hosts)
			}
		}
		check("for another operator", api.OfferRequest{Files: []slot.Entry{entry}})
		check("with hosts to avoid", api.OfferRequest{Files: []slot.Entry{entry}, Avoid: []identity.ID{first.Hosts[0].ID, first.Hosts[1].ID}})
		s.Keeper.Stop()
		s.Start(s.Keeper)
		s.Await("all hosts to be good again", func() bool {
			return !slices.ContainsFunc(s.Hosts, func(h *rig.Node) bool { return s.Standing(h) != api.Good })
		})
		check("after a restart", api.OfferRequest{Files: []slot.Entry{entry}})
	})
}

func TestAHostThatWasSentNothingIsNotSwapped(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewPatientSwarm(t)
		entry, slots := s.Encode(rig.Random(rig.OwnGroup))
		op := s.ByHand(s.Operator)
		offer := op.Offer(api.OfferRequest{Files: []slot.Entry{entry}})
		op.Send(offer, slots, 1, 2, 3)
		if reply := op.Commit(offer); !slices.Equal(reply.Failed, []int{0}) {
			t.Fatalf("a commit got %+v", reply)
		}
		if host, err := op.Replace(api.ReplaceRequest{Ticket: offer.ID}); rpc.CodeOf(err) != rpc.Conflict {
			t.Fatalf("asking for another host got %v, %v", host, err)
		}
	})
}

func TestPlacesGivenBackDrawNoNewHostsForSmallFiles(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewPatientSwarm(t)
		op, sets := s.ByHand(s.Operator), map[string]bool{}
		for i := range 60 { // three fill a group
			entry := slot.Entry{Size: 1500_000, Code: s.Code, Root: slot.Hash{byte(i)}}
			sets[fmt.Sprint(op.OfferAndAbandon(api.OfferRequest{Files: []slot.Entry{entry}}).Hosts)] = true
		}
		if len(sets) != 1 {
			t.Errorf("without storing a byte, an operator has had %d draws", len(sets))
		}
	})
}

func TestNoOtherOperatorCountsOnACopyWhoseHostsOneInsistedOn(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewPatientSwarm(t)
		chooser, other := s.ByHand(s.Operator), s.ByHand(s.Network.Operator())
		ways := map[string]func(slot.Entry, api.OfferReply) api.OfferReply{
			"in an offer": func(entry slot.Entry, first api.OfferReply) api.OfferReply {
				chooser.Abandon(first)
				return chooser.Offer(api.OfferRequest{Files: []slot.Entry{entry}, Avoid: []identity.ID{first.Hosts[0].ID}, Insist: true})
			},
			"by a swap": func(_ slot.Entry, first api.OfferReply) api.OfferReply {
				host, err := chooser.Replace(api.ReplaceRequest{Ticket: first.ID, Insist: true})
				s.Must(err)
				first.Hosts = append([]rpc.Peer{host}, first.Hosts[1:]...)
				return first
			},
		}
		for how, insist := range ways {
			entry, slots := s.Encode(rig.Random(rig.OwnGroup))
			drawn := chooser.Offer(api.OfferRequest{Files: []slot.Entry{entry}})
			chosen := insist(entry, drawn)
			chooser.Send(chosen, slots, 0, 1, 2, 3)
			if slices.Contains(chosen.Hosts, drawn.Hosts[0]) || !chooser.Commit(chosen).Stored {
				t.Fatalf("%s: the file was not stored without %v", how, drawn.Hosts[0])
			}
			if !chooser.Offer(api.OfferRequest{Files: []slot.Entry{entry}}).Stored() {
				t.Errorf("%s: the operator's own copy does not count", how)
			}
			if offer := other.Offer(api.OfferRequest{Files: []slot.Entry{entry}}); offer.Stored() || !slices.Contains(offer.Hosts, drawn.Hosts[0]) {
				t.Errorf("%s: another operator got %v, and stored is %v", how, offer.Hosts, offer.Stored())
			}
		}
	})
}

func TestStoresGetRoundAHostThatKeepsNoUploadsAndAreStillShared(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewPatientSwarm(t)
		for _, size := range []int{rig.OwnGroup, 5000} {
			data := rig.Random(size)
			entry, _ := s.Encode(data)
			first := s.ByHand(s.Operator).OfferAndAbandon(api.OfferRequest{Files: []slot.Entry{entry}}).Hosts[0]
			swallowUploads(s, s.Hosts[slices.IndexFunc(s.Hosts, func(h *rig.Node) bool { return h.Peer() == first })])

			_, err := s.Client.Put(t.Context(), bytes.NewReader(data), int64(size))
			s.Must(err)
			if !s.ByHand(s.Network.Operator()).Offer(api.OfferRequest{Files: []slot.Entry{entry}}).Stored() {
				t.Errorf("another operator may not count on the copy of %d bytes", size)
			}
		}
	})
}

// swallowUploads puts in a host's place one that says yes to everything and keeps nothing.
func swallowUploads(s *rig.Swarm, h *rig.Node) {
	reply, err := api.Ping.Do(s.Context(), rpctest.Client(s.T, s.Keeper.Self), h.Peer(), api.PingRequest{})
	s.Must(err)
	h.Stop()
	fake := rpctest.StartOn(s.T, h.Self, s.Listen(h), rpc.ServerOptions{})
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
		s := rig.NewPatientSwarm(t)
		sets := map[string]bool{}
		for range 12 { // four groups, among 840 ways to seat seven hosts
			sets[fmt.Sprint(s.AwaitWhole(s.Put(1500_000)))] = true
		}
		if len(sets) == 1 {
			t.Error("every group has the same hosts")
		}
	})
}

func TestTheKeepersTestSlotIsNotKept(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		op := s.ByHand(s.Operator)
		s.Await("a host to pass the test", func() bool {
			offer := op.Offer(api.OfferRequest{Files: []slot.Entry{{Size: rig.OwnGroup, Code: s.Code}}})
			_, err := op.Replace(api.ReplaceRequest{Ticket: offer.ID})
			op.Abandon(offer)
			return errors.Is(err, api.ErrHostSound)
		})
		s.Await("the empty shelves to go", func() bool {
			return !slices.ContainsFunc(s.Hosts, func(h *rig.Node) bool { return len(s.ShelvesOn(h)) > 0 })
		})
	})
}

// A draw is the same each time, so a keeper that gave up early would meet the same hosts at every try.
func TestAGroupIsOpenedThoughMostHostsRefuseToMakeAShelf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		for len(s.Hosts) < 3*s.Code.N {
			s.AddHost()
		}
		for _, h := range s.Hosts[s.Code.N:] {
			refuse := func(context.Context, rpc.Caller, identity.Signed[group.Label]) (rpc.None, error) {
				return rpc.None{}, rpc.Errorf(rpc.Busy, "not now")
			}
			api.OpenShelf.Handle(s.PutFrontOn(h).Server, refuse)
		}
		s.AwaitGoodHosts()
		op := s.ByHand(s.Operator)
		for size := range int64(3) {
			op.OfferAndAbandon(api.OfferRequest{Files: []slot.Entry{{Size: rig.OwnGroup + size, Code: s.Code}}})
		}
	})
}

// Three draws in eight give the refuser an invited seat, and leave only the guest to replace it.
func TestAGroupIsOpenedThoughNoSpareHostMayTakeARefusersSeat(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartClosedSwarmOf(t, 4, 4)
		s.AddGuest()
		api.OpenShelf.Handle(s.PutFrontOn(s.Hosts[0]).Server, func(context.Context, rpc.Caller, identity.Signed[group.Label]) (rpc.None, error) {
			return rpc.None{}, rpc.Errorf(rpc.Unavailable, "no")
		})
		time.Sleep(s.Deadline.Grace())
		for range 10 {
			s.Put(rig.OwnGroup)
		}
	})
}
