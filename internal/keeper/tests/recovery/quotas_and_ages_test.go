package recovery_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// These tests are of limits on operators and hosts that must outlast the catalog.

// B1707.
func TestALostCatalogSharesNoCopyWhoseHostsAnOperatorChose(t *testing.T) {
	t.Parallel()
	for how, insist := range map[string]func(rig.ByHand, slot.Entry, api.OfferReply) api.OfferReply{
		"in an offer": func(op rig.ByHand, entry slot.Entry, first api.OfferReply) api.OfferReply {
			op.Abandon(first)
			return op.Offer(api.OfferRequest{Files: []slot.Entry{entry}, Avoid: []identity.ID{first.Hosts[0].ID}, Insist: true})
		},
		"by a swap": func(op rig.ByHand, _ slot.Entry, first api.OfferReply) api.OfferReply {
			var err error
			first.Hosts[0], err = op.Replace(api.ReplaceRequest{Ticket: first.ID, Insist: true})
			op.S.Must(err)
			return first
		},
	} {
		simtest.RunNamed(t, how, func(t *testing.T) {
			s := rig.NewPatientSwarm(t)
			chooser, other, shared := s.ByHand(s.Operator), s.ByHand(s.Network.Operator()), s.Put(rig.OwnGroup)
			entry, slots := s.Encode(rig.Random(rig.OwnGroup))
			req := api.OfferRequest{Files: []slot.Entry{entry}}
			chosen := insist(chooser, entry, chooser.Offer(req))
			if chooser.Send(chosen, slots, 0, 1, 2, 3); !chooser.Commit(chosen).Stored {
				t.Fatal("the file was not stored")
			}
			label, err := s.Describe(s.HostOf(chosen.Hosts[0]), group.ShelfID{Group: chosen.ID.Group}).Label.Peek()
			if err != nil || label.ChosenBy != s.Operator.ID() { // The catalog may be lost before the seal.
				t.Errorf("the chosen host's label is %+v, %v", label, err)
			}
			time.Sleep(time.Duration(s.Deadline))
			s.LoseCatalogWithout()
			if !chooser.Offer(req).Stored() {
				t.Error("the operator's own copy does not count")
			}
			if other.Offer(req).Stored() {
				t.Error("another operator counts on that copy")
			}
			if req.Files[0], _ = s.Encode(shared.Data); !other.Offer(req).Stored() {
				t.Error("a copy whose hosts were drawn is no longer shared")
			}
		})
	}
}

// B1707. A lost catalog gives each host the greatest age that any of its labels has.
func TestNoLabelGivesAHostTheAgeThatItEarnedAsAGuest(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartClosedSwarmOf(t, 4, 3)
		guest := s.AddGuest()
		s.AwaitGoodHosts()
		time.Sleep(time.Duration(s.Deadline))
		joined := func() group.Instant {
			f := s.Put(rig.OwnGroup)
			label, err := s.Describe(guest, s.ShelfOf(f, slices.Index(s.AwaitWhole(f), guest))).Label.Peek()
			s.Must(err)
			return label.Joined
		}
		if got := joined(); got != 0 {
			t.Errorf("a guest's label dates it from %d", got)
		}
		invited := clock(s)
		guest.Stop()
		guest.Vouchers = identity.Vouchers{s.Network.Voucher(rig.FirstInvitation, guest.Self.ID())}
		s.Start(guest)
		time.Sleep(s.Deadline.Grace())
		if got := joined(); got < invited {
			t.Errorf("it was invited at %d, and its label dates it from %d", invited, got)
		}
	})
}

// B1601.
func TestAQuotaOutlastsTheCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		operator := s.Network.Admin.Issue(identity.Operator, identity.Grant{Name: "small", Quota: 3 * slot.Align})
		c := s.ClientOf(operator)
		put := func() error {
			_, err := c.Put(t.Context(), bytes.NewReader(rig.Random(1000)), 1000)
			return err
		}
		s.Must(put())
		wantDenied := func(when string) {
			if err := put(); client.CodeOf(err) != client.Denied {
				t.Fatalf("a store beyond the quota, %s: %v", when, err)
			}
		}
		wantDenied("at first")
		s.LoseCatalogWithout()
		wantDenied("after a loss")

		_, err := api.SetQuota.Do(t.Context(), rpctest.Client(t, s.Network.Admin), s.Keeper.Peer(), api.Quota{Operator: operator.ID(), Bytes: 5 * slot.Align})
		s.Must(err)
		time.Sleep(2 * s.Deadline.Beat())
		s.LoseCatalogWithout()
		s.Must(put())
		wantDenied("after it was raised, and a second loss")
	})
}

// These keys stand for one page's share of some 13,000 operators.
func TestTheQuotasOfVeryManyOperatorsOutlastTheCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.Put(1000)
		admin := rpctest.Client(t, s.Network.Admin)
		for given := 0; given <= api.MaxChargesPerPage; {
			if key := identity.ID(rig.Random(len(identity.ID{}))); api.ChargePageOf(key) == 0 {
				_, err := api.SetQuota.Do(t.Context(), admin, s.Keeper.Peer(), api.Quota{Operator: key, Bytes: slot.Align})
				s.Must(err)
				given++
			}
		}
		listed := func() int {
			operators, err := api.ListOperators.Do(t.Context(), rpctest.Client(t, s.Network.Admin), s.Keeper.Peer(), rpc.None{})
			s.Must(err)
			return len(operators)
		}
		time.Sleep(s.Deadline.Grace())
		before := listed()
		s.LoseCatalogWithout()
		var broken error
		if after := listed(); after < before {
			broken = fmt.Errorf("%d of %d operators are remembered", after, before)
		}
		knownbug.Shows(t, "B1601", broken)
	})
}

// clock returns the catalog's, as it was last written.
func clock(s *rig.Swarm) (now group.Instant) {
	stream, err := s.StandIn.Client(simtest.Sockets(s.T, simtest.Loopback)).GetStream(s.Context(), "c")
	s.Must(err)
	for part := range stream {
		for _, kv := range part.Kvs {
			if string(kv.Key) == "c" {
				s.Must(rig.DecodeRecord(kv.Value, &now))
			}
		}
	}
	return now
}
