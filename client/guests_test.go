package client

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// lastInvitedSeat is that of a closed network with the tests' code.
const lastInvitedSeat = 3

// showVoucher has a host give a voucher with its proofs.
func (s *swarm) showVoucher(host *rpctest.Node, voucher identity.Voucher) {
	api.Confirm.Handle(host.Server, func(ctx context.Context, from rpc.Caller, q api.Confirmation) (api.Answer, error) {
		answer, err := s.confirm(host)(ctx, from, q)
		answer.Voucher = voucher
		return answer, err
	})
}

// clientOfClosedNetwork invites the hosts of the invited seats, and returns a client that knows the network
// to be closed. The keepers go on showing the open set that came before.
func (s *swarm) clientOfClosedNetwork() *Client {
	for _, host := range s.hosts[:lastInvitedSeat+1] {
		s.showVoucher(host, s.network.Voucher("good", host.Peer.ID))
	}
	closed, c := s.network, s.client(patient)
	closed.Closed, closed.RevokedInvitations = true, []identity.InvitationID{closed.InvitationID("leaked")}
	if _, err := c.trust().Adopt(closed.Set(2, s.code, settings.DefaultDeadline)); err != nil {
		s.t.Fatal(err)
	}
	return c
}

func TestNothingIsAcknowledgedWithAGuestInAnInvitedSeat(t *testing.T) {
	for name, voucherOf := range map[string]func(*swarm, identity.ID) identity.Voucher{
		"no voucher":        func(*swarm, identity.ID) identity.Voucher { return nil },
		"a revoked one":     func(s *swarm, id identity.ID) identity.Voucher { return s.network.Voucher("leaked", id) },
		"another host's":    func(s *swarm, _ identity.ID) identity.Voucher { return s.network.Voucher("good", s.hosts[0].Peer.ID) },
		"another network's": func(_ *swarm, id identity.ID) identity.Voucher { return rpctest.NewNetwork().Voucher("good", id) },
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s, duplicate := newSwarm(t, 1, testN), randomFile(small)
			c := s.clientOfClosedNetwork()
			s.mustPut(c, duplicate) // The guest in the last seat is no obstacle.

			guest := s.hosts[lastInvitedSeat]
			s.showVoucher(guest, voucherOf(s, guest.Peer.ID))
			s.editOffers(s.keepers[0], func(*api.OfferReply) {}) // It will not avoid that host.
			for what, data := range map[string][]byte{"a new file": randomFile(small), "a duplicate": duplicate} {
				if _, err := put(t.Context(), c, data); !errors.Is(err, errGuest) {
					t.Errorf("%s: %v", what, err)
				}
			}
		})
	}
}

func TestADuplicateWithAGuestInAnInvitedSeatIsStoredAgainWithoutIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, data := newSwarm(t, 1, testN+1), randomFile(small)
		c := s.clientOfClosedNetwork()
		s.mustPut(c, data)
		guest, next := s.hosts[lastInvitedSeat], s.hosts[lastInvitedSeat+1]
		s.showVoucher(guest, nil)
		s.showVoucher(next, s.network.Voucher("good", next.Peer.ID))
		cid, err := put(t.Context(), c, data)
		defer s.lock()()
		if copies := s.stored[cid]; err != nil || len(copies) != 2 || slices.Contains(copyAt(copies[1]).Hosts, guest.Peer) {
			t.Errorf("the copies are %v: %v", copies, err)
		}
	})
}

// One owner has all the file's hosts. Those in the guests' seats need not show its voucher.
func TestNothingIsAcknowledgedWithEverySeatUnderOneInvitationOfThree(t *testing.T) {
	for name, vouched := range map[string]int{"with vouchers": testN, "as guests": lastInvitedSeat + 1} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newSwarm(t, 1, testN+2)
			c := s.clientOfClosedNetwork()
			for invitation, hosts := range map[string][]*rpctest.Node{"good": s.hosts[:vouched], "second": {s.hosts[testN]}, "third": {s.hosts[testN+1]}} {
				for _, host := range hosts {
					s.showVoucher(host, s.network.Voucher(invitation, host.Peer.ID))
				}
			}
			var broken error
			if _, err := put(t.Context(), c, randomFile(small)); err == nil {
				broken = errors.New("the client took the keeper's word")
			}
			knownbug.Shows(t, "B1717", broken)
		})
	}
}
