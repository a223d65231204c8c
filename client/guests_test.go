package client

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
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

// The keeper is a thief's, and offers the same hosts whatever the client avoids. Those in the guests' seats need show no voucher.
func TestNothingIsAcknowledgedWithAHostInAnotherSidesSeat(t *testing.T) {
	for name, c := range map[string]struct {
		invitations []string
		want        error
	}{
		"each side has its seats":       {[]string{"good", "second", "third", "second"}, nil},
		"one invitation has all":        {[]string{"good", "good", "good", "good", "good"}, errGuest},
		"it shows some as guests":       {[]string{"good", "good", "good", "good"}, errGuest},
		"two of one side have them all": {[]string{"good", "third", "good", "third"}, errGuest},
		"it has one seat too many":      {[]string{"second", "second", "good", "second"}, errGuest},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newSwarm(t, 1, testN)
			s.network.Closed, s.network.Sides = true, s.network.SidesOf("second")
			client := s.client(patient)
			if _, err := client.trust().Adopt(s.network.Set(2, s.code, settings.DefaultDeadline)); err != nil {
				t.Fatal(err)
			}
			for i, invitation := range c.invitations {
				s.showVoucher(s.hosts[i], s.network.Voucher(invitation, s.hosts[i].Peer.ID))
			}
			s.editOffers(s.keepers[0], func(*api.OfferReply) {})
			if _, err := put(t.Context(), client, randomFile(small)); !errors.Is(err, c.want) {
				t.Errorf("the store gave %v", err)
			}
		})
	}
}
