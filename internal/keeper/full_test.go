package keeper_test

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// Hosts would prove and keep the slots of every try, and none could be committed.
func TestAFullCatalogGivesNoTicket(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		stored := s.put(1000) // so that a group is open
		s.standIn.SetFull(true)
		s.awaitWarning("quota")

		entry, _ := s.encode(random(1000))
		_, err := api.Offer.Do(t.Context(), rpctest.Client(t, s.operator), s.keeper.peer(), api.OfferRequest{Files: []slot.Entry{entry}})
		if err == nil || !strings.Contains(err.Error(), "quota") {
			t.Errorf("the offer of a new file: %v", err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := s.client.Put(ctx, bytes.NewReader(stored.data), int64(len(stored.data))); err != nil {
			t.Errorf("a duplicate needs no write, and yet: %v", err)
		}
	})
}

// Such a host passes its proofs, which must not be taken to show that its shelf is sound after all.
func TestAFullCatalogForgetsNoHostThatFailedItsReaders(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(1 << 20)
		cheat := s.awaitWhole(f)[0]
		complain := s.complainOf(f, 0, cheat)
		s.standIn.SetFull(true)
		s.awaitWarning("quota")
		s.corrupt(cheat, liar.Conduct{Vice: liar.Garble})
		lost := func() bool {
			status, err := s.client.Status(t.Context())
			s.must(err)
			return status.SlotsLost > 0
		}
		s.await("the loss to be counted", func() bool { complain(0); return lost() })
		for end := time.Now().Add(time.Duration(s.deadline)); time.Now().Before(end); time.Sleep(s.deadline.Beat()) {
			if !lost() {
				t.Fatal("the loss is no longer counted")
			}
		}
		if status, _ := s.client.Status(t.Context()); !warns(status, "oldest loss") {
			t.Errorf("a deadline later, the warnings are %q", status.Warnings)
		}
		s.standIn.SetFull(false)
		s.awaitWhole(f, cheat)
	})
}

// The host's next keeper needs up to a grace to reach a verdict, and status must not be silent meanwhile.
func TestAComplaintThatAFullCatalogRefusedOutlivesItsKeeper(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts=", restarts), func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				s := newSwarm(t)
				f := s.put(1 << 20)
				holders := s.awaitWhole(f)
				owner, index := s.addKeeperOf(holders)
				cheat := holders[index]
				complain := s.complainOf(f, index, cheat)
				s.standIn.SetFull(true)
				s.awaitWarning("quota")
				s.corrupt(cheat, liar.Conduct{Vice: liar.Trickle})
				c := rpctest.Client(t, s.operator)
				status := func() api.SwarmReport {
					status, err := api.Status.Do(t.Context(), c, s.keeper.peer(), rpc.None{})
					s.must(err)
					return status
				}
				s.await("an old loss", func() bool { complain(0); return warns(status(), "oldest loss") })

				owner.stop()
				s.standIn.SetFull(false)
				if restarts {
					s.start(owner)
				}
				for end := time.Now().Add(s.deadline.Grace()); time.Now().Before(end); time.Sleep(s.deadline.Beat()) {
					if r := status(); r.SlotsLost == 0 && r.ComplaintsOverdue == 0 && !s.isWholeWithout(f, cheat) {
						t.Fatalf("status counts no loss, and warns of %q", r.Warnings)
					}
				}
			})
		})
	}
}

// addKeeperOf adds keepers until the newest looks after one of some hosts, and says which.
func (s *swarm) addKeeperOf(hosts []*node) (keeper *node, index int) {
	for ids := []identity.ID{s.keeper.self.ID()}; ; {
		keeper = s.addKeeper()
		ids = append(ids, keeper.self.ID())
		for i, h := range hosts {
			if id := h.self.ID(); identity.Rank(id[:], ids)[0] == keeper.self.ID() {
				return keeper, i
			}
		}
	}
}
