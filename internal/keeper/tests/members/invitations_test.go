package members_test

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAGuestIsInvitedByTheAdminAlone(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewClosedSwarm(t)
		guest := s.AddGuest()
		s.AwaitInvitation(s.Hosts[0], rig.FirstInvitation)
		s.AwaitInvitation(guest, "")
		give := func(as *identity.Self, v identity.Voucher) error {
			_, err := api.GiveVoucher.Do(t.Context(), rpctest.Client(t, as), guest.Peer(), v)
			return err
		}
		voucher := s.Network.Voucher("second", guest.Self.ID())
		if err := give(s.Keeper.Self, voucher); rpc.CodeOf(err) != rpc.Denied {
			t.Errorf("from a keeper: %v", err)
		}
		if err := give(s.Network.Admin, s.Hosts[0].Vouchers[0]); rpc.CodeOf(err) != rpc.Denied {
			t.Errorf("another host's voucher: %v", err)
		}
		s.Must(give(s.Network.Admin, voucher))
		s.AwaitInvitation(guest, "second")
		if guest.Stop(); len(guest.Vouchers) != 1 {
			t.Errorf("it has saved %d vouchers", len(guest.Vouchers))
		}
	})
}

func TestAHostWhoseInvitationIsRevokedShowsAnotherOrIsAGuest(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewClosedSwarm(t)
		one, both := s.AddInvited("leaked"), s.Hosts[0]
		both.Stop()
		both.Vouchers = both.Vouchers.With(s.Network.Voucher("leaked", both.Self.ID()))
		s.Start(both)
		s.AwaitInvitation(one, "leaked")
		s.AwaitInvitation(both, "leaked")
		s.RevokeInvitation(2, "leaked")
		s.AwaitInvitation(one, "")
		s.AwaitInvitation(both, rig.FirstInvitation)
	})
}

func TestAJoinWithAnotherHostsVoucherIsRefused(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewClosedSwarm(t)
		guest := s.AddGuest()
		s.AwaitInvitation(guest, "")
		_, err := api.Join.Do(t.Context(), rpctest.Client(t, guest.Self), s.Keeper.Peer(), api.JoinRequest{Addr: guest.Addr, Voucher: s.Hosts[0].Vouchers[0]})
		if rpc.CodeOf(err) != rpc.Denied {
			t.Errorf("got %v", err)
		}
	})
}

func TestASwarmWithNoInvitedHostLeftIsStillRepaired(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewClosedSwarm(t)
		f := s.Put(rig.OwnGroup)
		lost := s.AwaitWhole(f)[0]
		s.RevokeInvitation(2, rig.FirstInvitation)
		s.AwaitInvitation(lost, "")
		lost.Stop()
		began := time.Now()
		if s.AwaitWhole(f, lost); time.Since(began) > time.Duration(s.Deadline) {
			t.Errorf("the repair took %v", time.Since(began))
		}
	})
}
