package store_test

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B1671. The host starts from the disk that it would have if the client had vanished.
func TestAHostThatIsRestoredToBeforeAProofKeepsTheSlot(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		op := s.ByHand(s.Operator)
		entry, slots := s.Encode(rig.Random(1000))
		offer := op.Offer(api.OfferRequest{Files: []slot.Entry{entry}})
		op.Send(offer, slots, 0, 1, 2, 3)
		host := s.HostAt(offer.Hosts[0])
		restore := s.Backup(host)
		if !op.Commit(offer).Stored {
			t.Fatal("the store was not acknowledged")
		}
		host.Stop()
		restore()
		s.Start(host)
		if d, err := rig.AskAsKeeper(s, api.Describe, host, group.ShelfID{Group: offer.ID.Group}); err != nil || len(d.Places) != 1 {
			t.Errorf("the host keeps %v, and says %v", d.Places, err)
		}
	})
}

func TestAPurgeFreesTheVanishedClientsSlotThatAKillHasKept(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StoreIn(rig.NewSwarmWith(t, settings.DefaultDeadline))
		op := s.ByHand(s.Operator)
		entry, slots := s.Encode(rig.Random(1000))
		offer := op.Offer(api.OfferRequest{Files: []slot.Entry{entry}})
		op.Send(offer, slots, 0)
		host := s.HostAt(offer.Hosts[0])
		s.Kill(host)
		s.Start(host)
		time.Sleep(2 * rig.TrueDeadline)
		admin := rpctest.Client(t, s.Network.Admin)
		plan, err := api.ListPurgeable.Do(t.Context(), admin, s.Keeper.Peer(), nil)
		if s.Must(err); len(plan.Items) != 1 || s.AnyStatus().SlotsUnlisted != 1 {
			t.Fatalf("status counts %d unlisted slots, and the plan is %+v", s.AnyStatus().SlotsUnlisted, plan)
		}
		_, err = api.OrderPurge.Do(t.Context(), admin, s.Keeper.Peer(), identity.Sign(s.Network.Admin, plan.Items[0]))
		s.Must(err)
		if time.Sleep(rig.TrueDeadline); s.AnyStatus().SlotsUnlisted > 0 {
			t.Error("the slot is still kept after a purge")
		}
	})
}

func TestAVanishedClientsSlotIsFreedThoughItsHostRestarts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StoreIn(rig.NewSwarmWith(t, settings.DefaultDeadline))
		op := s.ByHand(s.Operator)
		entry, slots := s.Encode(rig.Random(1000))
		offer := op.Offer(api.OfferRequest{Files: []slot.Entry{entry}})
		op.Send(offer, slots, 0)
		host := s.HostAt(offer.Hosts[0])
		host.Stop()
		s.Start(host)
		time.Sleep(2 * rig.TrueDeadline)
		if s.AnyStatus().SlotsUnlisted > 0 {
			t.Error("the slot is still kept after two deadlines")
		}
	})
}
