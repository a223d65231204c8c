package node_test

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestOnlyAHostWithASeatAtItsOwnAddressUsesTheHoldersBudget(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := keepertest.OneGroup(t)
		seatless, _ := s.AddHost()
		own, holders, strangers := s.Base.Budgets()
		for peer, want := range map[rpc.Peer]*rpc.Budget{
			s.Host.Peer:   own,
			seatless.Peer: strangers,
			{ID: s.Host.Peer.ID, Addr: "192.0.2.1:7500"}: strangers,
			s.Base.Peer(): nil,
		} {
			if payer := s.Base.PayerOf(peer); payer.Budget != want {
				t.Errorf("a call to %v is charged to the wrong budget", peer)
			} else if (payer.Claim == rpc.Regular) != (want == own) {
				t.Errorf("a connection to %v has claim %v", peer, payer.Claim)
			}
		}
		s.EditView(func(v *view.View) { v.Working = []identity.ID{{1}} })
		if s.Recount(); s.Base.PayerOf(s.Host.Peer).Budget != holders || s.Base.PayerOf(s.Host.Peer).Claim != rpc.Spare {
			t.Error("a call to another keeper's host takes room from the pings of this one's")
		}
	})
}

// B1702: each frozen host had dozens of challenges open, and the proofs of other hosts and of stores waited for room.
func TestCallsToASilentHostTakeNoRoomFromOthers(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := keepertest.OneGroup(t)
		own, holders, strangers := s.Base.Budgets()
		s.SetStanding(s.Host, api.Silent)
		if b := s.Base.PayerOf(s.Host.Peer).Budget; b == nil || b == own || b == holders || b == strangers {
			t.Error("its calls have no budget of their own")
		}
		s.Members.MonitorOf(s.Host.Num).Publish(func(p *view.Status) { p.OnlySlow = true })
		if s.Recount(); s.Base.PayerOf(s.Host.Peer).Budget != own {
			t.Error("a host that only answers late must wait among the frozen ones")
		}
		s.Members.MonitorOf(s.Host.Num).Publish(func(p *view.Status) { p.OnlySlow, p.Reached = false, true })
		if s.Recount(); s.Base.PayerOf(s.Host.Peer).Budget != own {
			t.Error("a host that probers reach must wait among the frozen ones")
		}
	})
}
