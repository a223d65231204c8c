package keeper_test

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
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// These tests are of limits on operators and hosts that must outlast the catalog.

// B1707.
func TestALostCatalogSharesNoCopyWhoseHostsAnOperatorChose(t *testing.T) {
	t.Parallel()
	for how, insist := range map[string]func(byHand, slot.Entry, api.OfferReply) api.OfferReply{
		"in an offer": func(op byHand, entry slot.Entry, first api.OfferReply) api.OfferReply {
			op.abandon(first)
			return op.offer(api.OfferRequest{Files: []slot.Entry{entry}, Avoid: []identity.ID{first.Hosts[0].ID}, Insist: true})
		},
		"by a swap": func(op byHand, _ slot.Entry, first api.OfferReply) api.OfferReply {
			var err error
			first.Hosts[0], err = op.replace(api.ReplaceRequest{Ticket: first.ID, Insist: true})
			op.s.must(err)
			return first
		},
	} {
		simtest.RunNamed(t, how, func(t *testing.T) {
			s := newPatientSwarm(t)
			chooser, other, shared := s.byHand(s.operator), s.byHand(s.network.Operator()), s.put(ownGroup)
			entry, slots := s.encode(random(ownGroup))
			req := api.OfferRequest{Files: []slot.Entry{entry}}
			chosen := insist(chooser, entry, chooser.offer(req))
			if chooser.send(chosen, slots, 0, 1, 2, 3); !chooser.commit(chosen).Stored {
				t.Fatal("the file was not stored")
			}
			label, err := s.describe(s.hostOf(chosen.Hosts[0]), group.ShelfID{Group: chosen.ID.Group}).Label.Peek()
			if err != nil || label.ChosenBy != s.operator.ID() { // The catalog may be lost before the seal.
				t.Errorf("the chosen host's label is %+v, %v", label, err)
			}
			time.Sleep(time.Duration(s.deadline))
			s.loseCatalogWithout()
			if !chooser.offer(req).Stored() {
				t.Error("the operator's own copy does not count")
			}
			if other.offer(req).Stored() {
				t.Error("another operator counts on that copy")
			}
			if req.Files[0], _ = s.encode(shared.data); !other.offer(req).Stored() {
				t.Error("a copy whose hosts were drawn is no longer shared")
			}
		})
	}
}

// B1707. A lost catalog gives each host the greatest age that any of its labels has.
func TestNoLabelGivesAHostTheAgeThatItEarnedAsAGuest(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startClosedSwarmOf(t, 4, 3)
		guest := s.addGuest()
		s.awaitGoodHosts()
		time.Sleep(time.Duration(s.deadline))
		joined := func() group.Instant {
			f := s.put(ownGroup)
			label, err := s.describe(guest, s.shelfOf(f, slices.Index(s.awaitWhole(f), guest))).Label.Peek()
			s.must(err)
			return label.Joined
		}
		if got := joined(); got != 0 {
			t.Errorf("a guest's label dates it from %d", got)
		}
		invited := s.clock()
		guest.stop()
		guest.vouchers = identity.Vouchers{s.network.Voucher(firstInvitation, guest.self.ID())}
		s.start(guest)
		time.Sleep(s.deadline.Grace())
		if got := joined(); got < invited {
			t.Errorf("it was invited at %d, and its label dates it from %d", invited, got)
		}
	})
}

// B1601.
func TestAQuotaOutlastsTheCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		operator := s.network.Admin.Issue(identity.Operator, identity.Grant{Name: "small", Quota: 3 * slot.Align})
		c := s.clientOf(operator)
		put := func() error {
			_, err := c.Put(t.Context(), bytes.NewReader(random(1000)), 1000)
			return err
		}
		s.must(put())
		wantDenied := func(when string) {
			if err := put(); client.CodeOf(err) != client.Denied {
				t.Fatalf("a store beyond the quota, %s: %v", when, err)
			}
		}
		wantDenied("at first")
		s.loseCatalogWithout()
		wantDenied("after a loss")

		_, err := api.SetQuota.Do(t.Context(), rpctest.Client(t, s.network.Admin), s.keeper.peer(), api.Quota{Operator: operator.ID(), Bytes: 5 * slot.Align})
		s.must(err)
		time.Sleep(2 * s.deadline.Beat())
		s.loseCatalogWithout()
		s.must(put())
		wantDenied("after it was raised, and a second loss")
	})
}

// These keys stand for one page's share of some 13,000 operators.
func TestTheQuotasOfVeryManyOperatorsOutlastTheCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.put(1000)
		admin := rpctest.Client(t, s.network.Admin)
		for given := 0; given <= api.MaxChargesPerPage; {
			if key := identity.ID(random(len(identity.ID{}))); api.ChargePageOf(key) == 0 {
				_, err := api.SetQuota.Do(t.Context(), admin, s.keeper.peer(), api.Quota{Operator: key, Bytes: slot.Align})
				s.must(err)
				given++
			}
		}
		listed := func() int {
			operators, err := api.ListOperators.Do(t.Context(), rpctest.Client(t, s.network.Admin), s.keeper.peer(), rpc.None{})
			s.must(err)
			return len(operators)
		}
		time.Sleep(s.deadline.Grace())
		before := listed()
		s.loseCatalogWithout()
		var broken error
		if after := listed(); after < before {
			broken = fmt.Errorf("%d of %d operators are remembered", after, before)
		}
		knownbug.Shows(t, "B1601", broken)
	})
}
