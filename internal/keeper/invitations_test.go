package keeper_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// firstInvitation is the one that [swarm.addHost] uses in a closed network.
const firstInvitation = "first"

// newClosedSwarm is [newSwarm] with seats 0 to 2 for invited hosts. Its seven hosts are invited.
func newClosedSwarm(t *testing.T) *swarm { return startClosedSwarmOf(t, 4, 7) }

// startClosedSwarmOf starts a closed network that stores 2 of n. Its hosts are invited.
// As after an upgrade, its set is silent on sides.
func startClosedSwarmOf(t *testing.T, n, hosts int) *swarm { return startClosed(t, n, hosts, false) }

// startSwarmWithoutSides is [startClosedSwarmOf] with a set that says that there are no sides, as a new network's does.
func startSwarmWithoutSides(t *testing.T, n, hosts int) *swarm { return startClosed(t, n, hosts, true) }

func startClosed(t *testing.T, n, hosts int, noSides bool) *swarm {
	network := rpctest.NewNetwork()
	network.Closed, network.NoSides = true, noSides
	return startSwarmIn(t, network, n, hosts, quorumtest.Deadline, simtest.Network(t) == nil)
}

// addInvited starts a host that has joined with the invitation of some name.
func (s *swarm) addInvited(invitation string) *node {
	self := s.network.Anyone()
	s.hosts = append(s.hosts, s.startHost(self, s.network.Voucher(invitation, self.ID())))
	return s.hosts[len(s.hosts)-1]
}

// addGuest starts a host that has no voucher.
func (s *swarm) addGuest() *node {
	s.hosts = append(s.hosts, s.startHost(s.network.Anyone()))
	return s.hosts[len(s.hosts)-1]
}

// revokeInvitation announces a set, with some number, that revokes an invitation.
func (s *swarm) revokeInvitation(number uint64, invitation string) {
	s.network.RevokedInvitations = append(s.network.RevokedInvitations, s.network.InvitationID(invitation))
	s.announce(s.network.Set(number, s.code, s.deadline))
}

// awaitInvitation waits until the keeper has a host as invited by an invitation, or as a guest if the name is empty.
func (s *swarm) awaitInvitation(h *node, invitation string) {
	s.Helper()
	s.await("the keeper to know a host's invitation", func() bool {
		return slices.ContainsFunc(s.anyStatus().Hosts, func(r api.HostReport) bool {
			return r.ID == h.self.ID() && r.Invitation == invitation
		})
	})
}

func TestAGuestIsInvitedByTheAdminAlone(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newClosedSwarm(t)
		guest := s.addGuest()
		s.awaitInvitation(s.hosts[0], firstInvitation)
		s.awaitInvitation(guest, "")
		give := func(as *identity.Self, v identity.Voucher) error {
			_, err := api.GiveVoucher.Do(t.Context(), rpctest.Client(t, as), guest.peer(), v)
			return err
		}
		voucher := s.network.Voucher("second", guest.self.ID())
		if err := give(s.keeper.self, voucher); rpc.CodeOf(err) != rpc.Denied {
			t.Errorf("from a keeper: %v", err)
		}
		if err := give(s.network.Admin, s.hosts[0].vouchers[0]); rpc.CodeOf(err) != rpc.Denied {
			t.Errorf("another host's voucher: %v", err)
		}
		s.must(give(s.network.Admin, voucher))
		s.awaitInvitation(guest, "second")
		if guest.stop(); len(guest.vouchers) != 1 {
			t.Errorf("it has saved %d vouchers", len(guest.vouchers))
		}
	})
}

func TestAHostWhoseInvitationIsRevokedShowsAnotherOrIsAGuest(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newClosedSwarm(t)
		one, both := s.addInvited("leaked"), s.hosts[0]
		both.stop()
		both.vouchers = both.vouchers.With(s.network.Voucher("leaked", both.self.ID()))
		s.start(both)
		s.awaitInvitation(one, "leaked")
		s.awaitInvitation(both, "leaked")
		s.revokeInvitation(2, "leaked")
		s.awaitInvitation(one, "")
		s.awaitInvitation(both, firstInvitation)
	})
}

func TestAJoinWithAnotherHostsVoucherIsRefused(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newClosedSwarm(t)
		guest := s.addGuest()
		s.awaitInvitation(guest, "")
		_, err := api.Join.Do(t.Context(), rpctest.Client(t, guest.self), s.keeper.peer(), api.JoinRequest{Addr: guest.addr, Voucher: s.hosts[0].vouchers[0]})
		if rpc.CodeOf(err) != rpc.Denied {
			t.Errorf("got %v", err)
		}
	})
}

func TestASwarmWithNoInvitedHostLeftIsStillRepaired(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newClosedSwarm(t)
		f := s.put(ownGroup)
		lost := s.awaitWhole(f)[0]
		s.revokeInvitation(2, firstInvitation)
		s.awaitInvitation(lost, "")
		lost.stop()
		began := time.Now()
		if s.awaitWhole(f, lost); time.Since(began) > time.Duration(s.deadline) {
			t.Errorf("the repair took %v", time.Since(began))
		}
	})
}
