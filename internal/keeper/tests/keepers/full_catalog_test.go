package keepers_test

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// Hosts would prove and keep the slots of every try, and none could be committed.
func TestAFullCatalogGivesNoTicket(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		stored := s.Put(1000) // so that a group is open
		s.StandIn.SetFull(true)
		s.AwaitWarning("quota")

		entry, _ := s.Encode(rig.Random(1000))
		_, err := api.Offer.Do(t.Context(), rpctest.Client(t, s.Operator), s.Keeper.Peer(), api.OfferRequest{Files: []slot.Entry{entry}})
		if err == nil || !strings.Contains(err.Error(), "quota") {
			t.Errorf("the offer of a new file: %v", err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := s.Client.Put(ctx, bytes.NewReader(stored.Data), int64(len(stored.Data))); err != nil {
			t.Errorf("a duplicate needs no write, and yet: %v", err)
		}
	})
}

// Such a host passes its proofs, which must not be taken to show that its shelf is sound after all.
func TestAFullCatalogForgetsNoHostThatFailedItsReaders(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(1 << 20)
		cheat := s.AwaitWhole(f)[0]
		complain := s.ComplainOf(f, 0, cheat)
		s.StandIn.SetFull(true)
		s.AwaitWarning("quota")
		s.Corrupt(cheat, liar.Conduct{Vice: liar.Garble})
		lost := func() bool {
			status, err := s.Client.Status(t.Context())
			s.Must(err)
			return status.SlotsLost > 0
		}
		s.Await("the loss to be counted", func() bool { complain(0); return lost() })
		for end := time.Now().Add(time.Duration(s.Deadline)); time.Now().Before(end); time.Sleep(s.Deadline.Beat()) {
			if !lost() {
				t.Fatal("the loss is no longer counted")
			}
		}
		if status, _ := s.Client.Status(t.Context()); !rig.Warns(status, "oldest loss") {
			t.Errorf("a deadline later, the warnings are %q", status.Warnings)
		}
		s.StandIn.SetFull(false)
		s.AwaitWhole(f, cheat)
	})
}

// The host's next keeper needs up to a grace to reach a verdict, and status must not be silent meanwhile.
func TestAComplaintThatAFullCatalogRefusedOutlivesItsKeeper(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts=", restarts), func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				s := rig.NewSwarm(t)
				f := s.Put(1 << 20)
				holders := s.AwaitWhole(f)
				owner, index := s.AddKeeperOf(holders)
				cheat := holders[index]
				complain := s.ComplainOf(f, index, cheat)
				s.StandIn.SetFull(true)
				s.AwaitWarning("quota")
				s.Corrupt(cheat, liar.Conduct{Vice: liar.Trickle})
				c := rpctest.Client(t, s.Operator)
				status := func() api.SwarmReport {
					status, err := api.Status.Do(t.Context(), c, s.Keeper.Peer(), rpc.None{})
					s.Must(err)
					return status
				}
				s.Await("an old loss", func() bool { complain(0); return rig.Warns(status(), "oldest loss") })

				owner.Stop()
				s.StandIn.SetFull(false)
				if restarts {
					s.Start(owner)
				}
				for end := time.Now().Add(s.Deadline.Grace()); time.Now().Before(end); time.Sleep(s.Deadline.Beat()) {
					if r := status(); r.SlotsLost == 0 && r.ComplaintsOverdue == 0 && !s.IsWholeWithout(f, cheat) {
						t.Fatalf("status counts no loss, and warns of %q", r.Warnings)
					}
				}
			})
		})
	}
}

func TestAtTheQuotaOfEtcdLossesAreCountedAndTheQuotaIsBlamed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(1000)
		holders := s.AwaitWhole(f)
		s.StandIn.SetFull(true)
		holders[0].Stop()
		s.DeleteShelves(holders[1])

		if status := s.AwaitWarning("quota"); status.Storing {
			t.Error("status says that stores are taken")
		}
		s.Await("both losses to be counted", func() bool {
			status, _ := s.Client.Status(t.Context())
			return status.SlotsLost == 2
		})
		if status := s.AwaitWarning("overdue"); !strings.Contains(status.Warnings[0], "quota") || rig.Warns(status, "network") {
			t.Errorf("status blames something else: %q", status.Warnings)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if _, err := s.Client.Put(ctx, bytes.NewReader(rig.Random(10)), 10); err == nil || !strings.Contains(err.Error(), "quota") {
			t.Errorf("put: %v", err)
		}

		// The runbook's cure.
		s.Keeper.Stop()
		s.StandIn.SetFull(false)
		s.Start(s.Keeper)
		s.AwaitWhole(f, holders[0])
	})
}

// A session begins with a write, so a keeper that is held up at the quota gets only a read-only one.
func TestAtTheQuotaOfEtcdAKeeperThatLostItsSessionCountsLosses(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(1000)
		holders := s.AwaitWhole(f)
		s.StandIn.SetFull(true)
		s.AwaitWarning("quota")
		s.Keeper.Etcd.SetRunning(false)
		s.AwaitWarning("has no session")
		s.Keeper.Etcd.SetRunning(true)
		holders[0].Stop()
		time.Sleep(time.Duration(s.Deadline))

		if status := s.AwaitWarning("quota"); status.SlotsLost == 0 || status.Storing {
			t.Errorf("a deadline after a host went, status is %+v", status)
		}
		s.StandIn.SetFull(false)
		s.AwaitWhole(f, holders[0])
	})
}

// Each then looks after all hosts, and they must share the work again afterwards.
func TestAtTheQuotaOfEtcdEveryKeeperThatLostItsSessionCountsLosses(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		second := s.AddKeeper()
		f := s.Put(1000)
		holders := s.AwaitWhole(f)
		s.StandIn.SetFull(true)
		s.AwaitWarning("quota")
		s.Keeper.Etcd.SetRunning(false)
		s.AwaitWarning("has no session")
		s.Keeper.Etcd.SetRunning(true)
		holders[0].Stop()
		s.DeleteShelves(holders[1])
		for _, k := range []*rig.Node{s.Keeper, second} {
			s.Await("both losses to be counted", func() bool {
				status, _ := api.Status.Do(t.Context(), rpctest.Client(t, s.Operator), k.Peer(), rpc.None{})
				return status.SlotsLost == 2 && rig.Warns(status, "quota")
			})
		}
		s.StandIn.SetFull(false)
		s.AwaitWhole(f, holders[0])
		s.Await("both to work", func() bool { return s.IsWorking(second) })
	})
}
