package keeper_test

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B1671. The host starts from the disk that it would have if the client had vanished.
func TestAHostThatIsRestoredToBeforeAProofKeepsTheSlot(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.DefaultDeadline)
		op := s.byHand(s.operator)
		entry, slots := s.encode(random(1000))
		offer := op.offer(api.OfferRequest{Files: []slot.Entry{entry}})
		op.send(offer, slots, 0, 1, 2, 3)
		host := s.hostAt(offer.Hosts[0])
		restore := s.backup(host)
		if !op.commit(offer).Stored {
			t.Fatal("the store was not acknowledged")
		}
		host.stop()
		restore()
		s.start(host)
		if d, err := askAsKeeper(s, api.Describe, host, group.ShelfID{Group: offer.ID.Group}); err != nil || len(d.Places) != 1 {
			t.Errorf("the host keeps %v, and says %v", d.Places, err)
		}
	})
}

func TestAPurgeFreesTheVanishedClientsSlotThatAKillHasKept(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := storeIn(newSwarmWith(t, settings.DefaultDeadline))
		op := s.byHand(s.operator)
		entry, slots := s.encode(random(1000))
		offer := op.offer(api.OfferRequest{Files: []slot.Entry{entry}})
		op.send(offer, slots, 0)
		host := s.hostAt(offer.Hosts[0])
		s.kill(host)
		s.start(host)
		time.Sleep(2 * trueDeadline)
		admin := rpctest.Client(t, s.network.Admin)
		plan, err := api.ListPurgeable.Do(t.Context(), admin, s.keeper.peer(), nil)
		if s.must(err); len(plan.Items) != 1 || s.anyStatus().SlotsUnlisted != 1 {
			t.Fatalf("status counts %d unlisted slots, and the plan is %+v", s.anyStatus().SlotsUnlisted, plan)
		}
		_, err = api.OrderPurge.Do(t.Context(), admin, s.keeper.peer(), identity.Sign(s.network.Admin, plan.Items[0]))
		s.must(err)
		if time.Sleep(trueDeadline); s.anyStatus().SlotsUnlisted > 0 {
			t.Error("the slot is still kept after a purge")
		}
	})
}

func TestAVanishedClientsSlotIsFreedThoughItsHostRestarts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := storeIn(newSwarmWith(t, settings.DefaultDeadline))
		op := s.byHand(s.operator)
		entry, slots := s.encode(random(1000))
		offer := op.offer(api.OfferRequest{Files: []slot.Entry{entry}})
		op.send(offer, slots, 0)
		host := s.hostAt(offer.Hosts[0])
		host.stop()
		s.start(host)
		time.Sleep(2 * trueDeadline)
		if s.anyStatus().SlotsUnlisted > 0 {
			t.Error("the slot is still kept after two deadlines")
		}
	})
}

// kill stops a node, and undoes whatever it wrote while it stopped.
func (s *swarm) kill(n *node) {
	restore := s.backup(n)
	n.stop()
	restore()
}
