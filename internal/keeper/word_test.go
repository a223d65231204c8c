package keeper_test

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// These tests are of the wait for hosts, and of the admin's word that ends it.

// makeLarge stops the keeper, and tells the hosts that those without the file have a hundred seats each.
func (s stored) makeLarge(witnesses ...*node) {
	s.keeper.stop()
	mark, seats := s.markOf(s.spare[0]), map[identity.ID]int64{}
	for _, h := range s.hosts {
		if seats[h.self.ID()] = 100; slices.Contains(s.holders, h) {
			seats[h.self.ID()] = 1
		}
	}
	votes := map[identity.ID]int64{}
	for _, h := range witnesses {
		votes[h.self.ID()] = 1
	}
	tally := api.SignedTally(identity.Sign(s.keeper.self,
		group.Tally{Signed: mark, Complete: mark, MostSeats: 1000, Holders: group.DrawHolders(seats), Witnesses: group.DrawHolders(votes)}))
	for _, h := range slices.Concat(s.hosts, witnesses) {
		s.tell(h, api.News{Mark: identity.Sign(s.keeper.self, mark), Tally: &tally})
	}
}

// denial returns the first not_found that a file meets within two deadlines.
func (s *swarm) denial(f file) error {
	for end := time.Now().Add(2 * time.Duration(s.deadline)); time.Now().Before(end); time.Sleep(s.deadline.Beat()) {
		_, statErr := s.client.Stat(s.Context(), f.cid)
		for _, err := range []error{statErr, s.client.Get(s.Context(), f.cid, io.Discard)} {
			if client.CodeOf(err) == client.NotFound {
				return err
			}
		}
	}
	return nil
}

func TestAFileOnTheLastTenthOfTheSeatsIsNotDeniedAfterALostCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.makeLarge(s.addWitnesses()...)
		stop(s.holders...)
		s.loseCatalog()
		for range 2 { // A restart forgets neither that the word is wanted, nor who is unheard.
			s.awaitSure()
			s.must(s.denial(s.f))
			r := s.awaitSure()
			if !warns(r, "end-wait") || !warns(r, "seats have been heard") || r.SeatsAwaited-r.SeatsHeard != 4 || r.HostsUnheard != 4 {
				t.Fatalf("%d of %d seats are heard and %d hosts are not, and status warns %q", r.SeatsHeard, r.SeatsAwaited, r.HostsUnheard, r.Warnings)
			}
			s.keeper.stop()
			s.start(s.keeper)
		}

		for _, h := range s.holders {
			s.start(h)
		}
		s.awaitAllWell(s.f)
		if ended := s.endWait(); !ended.Waiting || ended.HostsUnheard != 0 {
			t.Errorf("ending the wait gives %+v", ended)
		}
		s.awaitCatalogLost()
	})
}

// So it is for a keeper that is put back from the folder that init made.
func TestALostCatalogThatMeetsOnlyNewHostsDeniesNoFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		stop(s.hosts...)
		s.loseCatalog()
		for range s.code.K {
			s.addHost()
		}
		s.awaitSure()
		s.must(s.denial(s.f))
		s.awaitWarning("end-wait")
	})
}

// The keeper sees all that it would see if nothing were missing. So no count of hosts can stand in for the word.
func TestALostCatalogThatHasHeardEveryHostOfItsTallyDeniesNoFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		forget := s.addForgetfulWitnesses()
		older := slices.Clone(s.hosts)
		stop(older...)
		s.addHosts(s.code.N)
		s.await("them to be gone", func() bool { return s.standing(older[len(older)-1]) == api.Gone })
		f := s.put(1000)
		stop(s.hostsBut(older...)...)
		stop(s.keeper)
		forget()
		s.loseCatalog()
		for _, h := range older {
			s.start(h)
		}
		s.awaitAllWell(s.f)
		if r := s.awaitSure(); r.HostsUnheard != 0 || r.SeatsHeard != r.SeatsAwaited {
			t.Fatalf("%d hosts are unheard, and %d of %d seats are heard", r.HostsUnheard, r.SeatsHeard, r.SeatsAwaited)
		}
		s.must(s.denial(f))
	})
}

func TestTheWordWaitsForNoHostThatHasBegunToStall(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		staller := s.putFrontOn(s.spare[0])
		s.loseCatalog()
		s.awaitSure()
		api.Inventory.Handle(staller.Server, func(ctx context.Context, _ rpc.Caller, _ api.InventoryRequest) ([]api.Holding, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		})
		if ended, err := s.tryEndWait(api.EndWaitRequest{}); err != nil || !ended.Waiting { // The catalog is lost already, so it asks nothing.
			t.Errorf("ending the wait gives %+v, %v", ended, err)
		}
	})
}

func TestAHostThatHoldsNothingIsHeardAtItsFirstInventory(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t)
		stop(s.hosts...)
		s.loseCatalog()
		for range s.code.K {
			s.addHost()
		}
		s.awaitSure()
		time.Sleep(2 * s.deadline.Beat())
		if ended := s.endWait(); ended.HostsUnheard != 0 {
			t.Errorf("ending the wait gives %+v", ended)
		}
	})
}

func TestTheWordOutlastsARestartOnlyOnceFewHostsAreUnheard(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		away := []*node{s.spare[0], s.holders[0]} // k hosts, with a quarter of the seats
		stop(s.keeper)
		stop(away...)
		for range 2 { // At the second restart those hosts have long been gone.
			s.keeper.stop()
			s.start(s.keeper)
			s.awaitSure()
			s.must(s.denial(file{}))
			s.awaitWarning("end-wait")
		}
		s.start(away[0])
		s.awaitNotFound()
		if r := s.awaitSure(); warns(r, "end-wait") || warns(r, "have been heard") {
			t.Errorf("status warns %q", r.Warnings)
		}
	})
}

func TestAPurgeFailsAtOnceWhileTheWordIsWanted(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.loseCatalog()
		s.awaitSure()
		_, err := api.ListPurgeable.Do(t.Context(), rpctest.Client(t, s.network.Admin), s.keeper.peer(), nil)
		if rpc.CodeOf(err) != rpc.Conflict {
			t.Errorf("asking what to purge gives %v", err)
		}
	})
}

// rollBackAll stores a file on new hosts, which are then off. The keeper and all other hosts go
// back to before they joined, and the keeper is left off.
func rollBackAll(t *testing.T) (s *swarm, f file, newer []*node) {
	s = newSwarm(t)
	forget := s.addForgetfulWitnesses()
	older := slices.Clone(s.hosts)
	var restores []func()
	for _, n := range append([]*node{s.keeper}, older...) {
		restores = append(restores, s.backup(n))
	}
	stop(older...)
	s.addHosts(s.code.N)
	s.await("them to be gone", func() bool { return s.standing(older[len(older)-1]) == api.Gone })
	f = s.put(1000)
	stop(append(slices.Clone(s.hosts), s.keeper)...)
	forget()
	for _, restore := range restores {
		restore()
	}
	for _, h := range older {
		s.start(h)
	}
	return s, f, s.hostsBut(older...)
}

func TestARestoreThatIsDeclaredDeniesNoFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f, _ := rollBackAll(t)
		s.keeper.restored = true
		s.start(s.keeper).stop() // before it has written anything to the catalog
		s.keeper.restored = false
		s.start(s.keeper)
		s.awaitSure()
		s.must(s.denial(f))

		s.endWait()
		s.keeper.stop()
		s.start(s.keeper)
		s.must(s.denial(f))
		if r := s.awaitSure(); r.AwaitsAdmin || !r.CatalogLost { // The declaration counts once, and the loss for good.
			t.Errorf("catalog_lost is %v, and status warns %q", r.CatalogLost, r.Warnings)
		}
	})
}

func TestHostsThatAnOldCatalogNeverKnewHaveAGraceToShowThatItIsOld(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f, newer := rollBackAll(t)
		s.start(s.keeper)
		s.awaitSure()
		for _, h := range newer {
			if _, err := s.client.Stat(t.Context(), f.cid); client.CodeOf(err) == client.NotFound {
				t.Fatal(err)
			}
			s.start(h)
		}
		s.awaitFile(f)
		s.awaitWarning("end-wait")
	})
}

func TestARestoreThatNobodyDeclaresAndNoHostCanShowDeniesNoFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f, _ := rollBackAll(t)
		s.start(s.keeper)
		knownbug.Shows(t, "B55", s.denial(f))
	})
}

func TestTheWordThatIsGivenWhileAFilesHostsAreAwayDeniesNoFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		stop(s.holders...)
		s.loseCatalog()
		s.awaitWarning("0 of 4 seats")
		if ended := s.endWait(); ended.HostsUnheard != s.code.N {
			t.Fatalf("ending the wait gives %+v", ended)
		}
		s.must(s.denial(s.f))
	})
}

func TestTheWordThatIsGivenWhileAFilesHostsAreAwayLetsNoSlotOfItBePurged(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(1000)
		stop(s.awaitWhole(f)[1:]...)
		s.loseCatalog()
		s.awaitWarning("no packing list")
		s.endWait()
		admin := rpctest.Client(t, s.network.Admin)
		for end := time.Now().Add(2 * time.Duration(s.deadline)); time.Now().Before(end); time.Sleep(s.deadline.Grace()) {
			if plan, _ := api.ListPurgeable.Do(t.Context(), admin, s.keeper.peer(), nil); len(plan.Items) > 0 {
				t.Fatalf("a purge would take shelf %v, with a slot of the acknowledged file %v", plan.Items[0].Label.Shelf, f.cid)
			}
		}
		s.putAgain(f)
		s.await("the old slot to be purgeable, now that the file has another copy", func() bool {
			plan, _ := api.ListPurgeable.Do(t.Context(), admin, s.keeper.peer(), nil)
			return len(plan.Items) > 0
		})
	})
}

// The keepers forget whom they wait for, so "every host that we know of has been heard" does not show that a store failed.
func TestAnAcknowledgedFileIsNotPurgedOnceTheKeepersHaveForgottenThatItsHostsAreAway(t *testing.T) {
	t.Parallel()
	for name, forget := range map[string]func(*swarm){
		"a restart":     func(s *swarm) { s.keeper.stop(); s.start(s.keeper) },
		"a second loss": (*swarm).loseCatalog,
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newSwarm(t)
			f := s.put(1000)
			away := s.awaitWhole(f)[1:]
			s.loseCatalogWithout(away...)
			s.put(1000) // so that the hosts are given a new tally
			time.Sleep(time.Duration(s.deadline))
			forget(s)
			time.Sleep(2 * s.deadline.Grace())
			s.endWait()
			if time.Sleep(time.Duration(s.deadline)); s.isPurgeable(f.cid) {
				t.Error("a purge would take a slot of the acknowledged file")
			}
			s.start(away[0])
			s.awaitWhole(f)
		})
	}
}

// leaveFailedStore returns once the one slot that a failed store has left can be purged.
func (s *swarm) leaveFailedStore() slot.Entry {
	op := s.byHand(s.operator)
	entry, slots := s.encode(random(1000))
	offer := op.offer(api.OfferRequest{Files: []slot.Entry{entry}})
	op.send(offer, slots, 0)
	op.commit(offer) // which fails, but has the one slot proved
	op.abandon(offer)
	if time.Sleep(2 * time.Duration(s.deadline)); !s.isPurgeable(entry.CID) {
		s.Fatal("it cannot be purged even before the loss")
	}
	return entry
}

func TestWhatWasPurgedDoesNotComeBackForGoodAfterALostCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		entry, admin := s.leaveFailedStore(), rpctest.Client(t, s.network.Admin)
		plan, err := api.ListPurgeable.Do(t.Context(), admin, s.keeper.peer(), nil)
		s.must(err)
		for _, item := range plan.Items {
			_, err = api.OrderPurge.Do(t.Context(), admin, s.keeper.peer(), identity.Sign(s.network.Admin, item))
			s.must(err)
		}
		isWarnedOf := func() bool { return strings.Contains(strings.Join(s.anyStatus().Warnings, "\n"), "no packing list") }
		if time.Sleep(s.deadline.Grace()); isWarnedOf() {
			t.Fatal("the purge has left the slot")
		}
		s.loseCatalogWithout()
		var back error
		if time.Sleep(2 * time.Duration(s.deadline)); isWarnedOf() && !s.isPurgeable(entry.CID) {
			back = errors.New("status warns of the purged slot, and a purge spares it")
		}
		knownbug.Shows(t, "B581", back)
	})
}

func TestWhatAFailedStoreLeftCanBePurgedAfterALostCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		entry := s.leaveFailedStore()
		s.loseCatalogWithout()
		var kept error
		if time.Sleep(2 * time.Duration(s.deadline)); !s.isPurgeable(entry.CID) {
			kept = errors.New("every host has been heard, and a purge spares the slot")
		}
		knownbug.Shows(t, "B581", kept)
	})
}

func (s *swarm) isPurgeable(cid slot.ContentID) bool {
	plan, err := api.ListPurgeable.Do(s.Context(), rpctest.Client(s.T, s.network.Admin), s.keeper.peer(), nil)
	s.must(err)
	return slices.ContainsFunc(plan.Items, func(item api.Purge) bool {
		return slices.ContainsFunc(item.Slots, func(p group.Place) bool { return p.Entry.CID == cid })
	})
}

// B3392
func TestAKeeperThatIsNoMemberShowsThatEveryOtherDiskWentBack(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]bool{"it runs on": false, "it restarts": true} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newSwarm(t)
			plain, others := s.addKeeper(), append([]*node{s.keeper}, s.hosts...)
			s.awaitSure()
			var restores []func()
			for _, n := range others {
				restores = append(restores, s.backup(n))
			}
			f := s.put(1000)
			time.Sleep(s.deadline.Grace())
			if stop(others...); restarts {
				stop(plain)
				others = append(others, plain)
			}
			for _, restore := range restores {
				restore()
			}
			for _, n := range others {
				s.start(n)
			}
			s.await("the second keeper to work", func() bool { return s.isWorking(plain) })
			s.awaitSure()
			s.must(s.denial(f))
		})
	}
}
