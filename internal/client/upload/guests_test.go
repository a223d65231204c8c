package upload_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/client/upload"
	"github.com/ferrowood/holdfast/internal/client/wiring"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// lastInvitedSeat is that of a closed network with the tests' code.
const lastInvitedSeat = 3

// showVoucher has a host give a voucher with its proofs.
func showVoucher(s *Swarm, host *rpctest.Node, voucher identity.Voucher) {
	api.Confirm.Handle(host.Server, func(ctx context.Context, from rpc.Caller, q api.Confirmation) (api.Answer, error) {
		answer, err := s.Confirm(host)(ctx, from, q)
		answer.Voucher = voucher
		return answer, err
	})
}

// clientOfClosedNetwork invites the hosts of the invited seats, and returns a client that knows the network
// to be closed. The keepers go on showing the open set that came before.
func clientOfClosedNetwork(s *Swarm) *client.Client {
	for _, host := range s.Hosts[:lastInvitedSeat+1] {
		showVoucher(s, host, s.Network.Voucher("good", host.Peer.ID))
	}
	closed, c := s.Network, s.Client(Patient)
	closed.Closed, closed.RevokedInvitations = true, []identity.InvitationID{closed.InvitationID("leaked")}
	if _, err := wiring.Of(c).Core.Trust().Adopt(closed.Set(2, s.Code, settings.DefaultDeadline)); err != nil {
		s.T.Fatal(err)
	}
	return c
}

func TestNothingIsAcknowledgedWithAGuestInAnInvitedSeat(t *testing.T) {
	for name, voucherOf := range map[string]func(*Swarm, identity.ID) identity.Voucher{
		"no voucher":        func(*Swarm, identity.ID) identity.Voucher { return nil },
		"a revoked one":     func(s *Swarm, id identity.ID) identity.Voucher { return s.Network.Voucher("leaked", id) },
		"another host's":    func(s *Swarm, _ identity.ID) identity.Voucher { return s.Network.Voucher("good", s.Hosts[0].Peer.ID) },
		"another network's": func(_ *Swarm, id identity.ID) identity.Voucher { return rpctest.NewNetwork().Voucher("good", id) },
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s, duplicate := NewSwarm(t, 1, N), RandomFile(Small)
			c := clientOfClosedNetwork(s)
			s.MustPut(c, duplicate) // The guest in the last seat is no obstacle.

			guest := s.Hosts[lastInvitedSeat]
			showVoucher(s, guest, voucherOf(s, guest.Peer.ID))
			editOffers(s, s.Keepers[0], func(*api.OfferReply) {}) // It will not avoid that host.
			for what, data := range map[string][]byte{"a new file": RandomFile(Small), "a duplicate": duplicate} {
				if _, err := Put(t.Context(), c, data); !errors.Is(err, upload.ErrGuest) {
					t.Errorf("%s: %v", what, err)
				}
			}
		})
	}
}

func TestADuplicateWithAGuestInAnInvitedSeatIsStoredAgainWithoutIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, data := NewSwarm(t, 1, N+1), RandomFile(Small)
		c := clientOfClosedNetwork(s)
		s.MustPut(c, data)
		guest, next := s.Hosts[lastInvitedSeat], s.Hosts[lastInvitedSeat+1]
		showVoucher(s, guest, nil)
		showVoucher(s, next, s.Network.Voucher("good", next.Peer.ID))
		cid, err := Put(t.Context(), c, data)
		defer s.Lock()()
		if copies := s.Stored[cid]; err != nil || len(copies) != 2 || slices.Contains(CopyAt(copies[1]).Hosts, guest.Peer) {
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
		"one invitation has all":        {[]string{"good", "good", "good", "good", "good"}, upload.ErrGuest},
		"it shows some as guests":       {[]string{"good", "good", "good", "good"}, upload.ErrGuest},
		"two of one side have them all": {[]string{"good", "third", "good", "third"}, upload.ErrGuest},
		"it has one seat too many":      {[]string{"second", "second", "good", "second"}, upload.ErrGuest},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := NewSwarm(t, 1, N)
			s.Network.Closed, s.Network.Sides = true, s.Network.SidesOf("second")
			operator := s.Client(Patient)
			if _, err := wiring.Of(operator).Core.Trust().Adopt(s.Network.Set(2, s.Code, settings.DefaultDeadline)); err != nil {
				t.Fatal(err)
			}
			for i, invitation := range c.invitations {
				showVoucher(s, s.Hosts[i], s.Network.Voucher(invitation, s.Hosts[i].Peer.ID))
			}
			editOffers(s, s.Keepers[0], func(*api.OfferReply) {})
			if _, err := Put(t.Context(), operator, RandomFile(Small)); !errors.Is(err, c.want) {
				t.Errorf("the store gave %v", err)
			}
		})
	}
}
