package recovery_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestEndingTheWaitAsksFirstWhileOtherKeepersMayHaveTheHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.AwaitSure()
		rig.Stop(s.HostsBut(s.Holders[:2]...)...)
		s.LoseCatalog()
		s.Await("a question", func() bool {
			ended, err := s.TryEndWait(api.EndWaitRequest{})
			if err == nil {
				t.Fatalf("the wait has ended: %+v", ended)
			}
			return errors.Is(err, api.ErrWouldLoseCatalog) && strings.Contains(err.Error(), "still run")
		})
		if ended := s.EndWait(); !ended.Waiting {
			t.Errorf("with the admin's word: %+v", ended)
		}
	})
}

func TestAFileOnTheLastTenthOfTheSeatsIsNotDeniedAfterALostCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.MakeLarge(s.AddWitnesses()...)
		rig.Stop(s.Holders...)
		s.LoseCatalog()
		for range 2 { // A restart forgets neither that the word is wanted, nor who is unheard.
			s.AwaitSure()
			s.Must(s.Denial(s.F))
			r := s.AwaitSure()
			if !rig.Warns(r, "end-wait") || !rig.Warns(r, "seats have been heard") || r.SeatsAwaited-r.SeatsHeard != 4 || r.HostsUnheard != 4 {
				t.Fatalf("%d of %d seats are heard and %d hosts are not, and status warns %q", r.SeatsHeard, r.SeatsAwaited, r.HostsUnheard, r.Warnings)
			}
			s.Keeper.Stop()
			s.Start(s.Keeper)
		}

		for _, h := range s.Holders {
			s.Start(h)
		}
		s.AwaitAllWell(s.F)
		if ended := s.EndWait(); !ended.Waiting || ended.HostsUnheard != 0 {
			t.Errorf("ending the wait gives %+v", ended)
		}
		s.AwaitCatalogLost()
	})
}

// So it is for a keeper that is put back from the folder that init made.
func TestALostCatalogThatMeetsOnlyNewHostsDeniesNoFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		rig.Stop(s.Hosts...)
		s.LoseCatalog()
		for range s.Code.K {
			s.AddHost()
		}
		s.AwaitSure()
		s.Must(s.Denial(s.F))
		s.AwaitWarning("end-wait")
	})
}

// The keeper sees all that it would see if nothing were missing. So no count of hosts can stand in for the word.
func TestALostCatalogThatHasHeardEveryHostOfItsTallyDeniesNoFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		forget := s.AddForgetfulWitnesses()
		older := slices.Clone(s.Hosts)
		rig.Stop(older...)
		s.AddHosts(s.Code.N)
		s.Await("them to be gone", func() bool { return s.Standing(older[len(older)-1]) == api.Gone })
		f := s.Put(1000)
		rig.Stop(s.HostsBut(older...)...)
		rig.Stop(s.Keeper)
		forget()
		s.LoseCatalog()
		for _, h := range older {
			s.Start(h)
		}
		s.AwaitAllWell(s.F)
		if r := s.AwaitSure(); r.HostsUnheard != 0 || r.SeatsHeard != r.SeatsAwaited {
			t.Fatalf("%d hosts are unheard, and %d of %d seats are heard", r.HostsUnheard, r.SeatsHeard, r.SeatsAwaited)
		}
		s.Must(s.Denial(f))
	})
}

func TestTheWordWaitsForNoHostThatHasBegunToStall(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		staller := s.PutFrontOn(s.Spare[0])
		s.LoseCatalog()
		s.AwaitSure()
		api.Inventory.Handle(staller.Server, func(ctx context.Context, _ rpc.Caller, _ api.InventoryRequest) ([]api.Holding, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		})
		if ended, err := s.TryEndWait(api.EndWaitRequest{}); err != nil || !ended.Waiting { // The catalog is lost already, so it asks nothing.
			t.Errorf("ending the wait gives %+v, %v", ended, err)
		}
	})
}

func TestAHostThatHoldsNothingIsHeardAtItsFirstInventory(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewPatientSwarm(t)
		rig.Stop(s.Hosts...)
		s.LoseCatalog()
		for range s.Code.K {
			s.AddHost()
		}
		s.AwaitSure()
		time.Sleep(2 * s.Deadline.Beat())
		if ended := s.EndWait(); ended.HostsUnheard != 0 {
			t.Errorf("ending the wait gives %+v", ended)
		}
	})
}

func TestTheWordOutlastsARestartOnlyOnceFewHostsAreUnheard(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		away := []*rig.Node{s.Spare[0], s.Holders[0]} // k hosts, with a quarter of the seats
		rig.Stop(s.Keeper)
		rig.Stop(away...)
		for range 2 { // At the second restart those hosts have long been gone.
			s.Keeper.Stop()
			s.Start(s.Keeper)
			s.AwaitSure()
			s.Must(s.Denial(rig.File{}))
			s.AwaitWarning("end-wait")
		}
		s.Start(away[0])
		s.AwaitNotFound()
		if r := s.AwaitSure(); rig.Warns(r, "end-wait") || rig.Warns(r, "have been heard") {
			t.Errorf("status warns %q", r.Warnings)
		}
	})
}

func TestAPurgeFailsAtOnceWhileTheWordIsWanted(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.LoseCatalog()
		s.AwaitSure()
		_, err := api.ListPurgeable.Do(t.Context(), rpctest.Client(t, s.Network.Admin), s.Keeper.Peer(), nil)
		if rpc.CodeOf(err) != rpc.Conflict {
			t.Errorf("asking what to purge gives %v", err)
		}
	})
}

// rollBackAll stores a file on new hosts, which are then off. The keeper and all other hosts go
// back to before they joined, and the keeper is left off.
func rollBackAll(t *testing.T) (s *rig.Swarm, f rig.File, newer []*rig.Node) {
	s = rig.NewSwarm(t)
	forget := s.AddForgetfulWitnesses()
	older := slices.Clone(s.Hosts)
	var restores []func()
	for _, n := range append([]*rig.Node{s.Keeper}, older...) {
		restores = append(restores, s.Backup(n))
	}
	rig.Stop(older...)
	s.AddHosts(s.Code.N)
	s.Await("them to be gone", func() bool { return s.Standing(older[len(older)-1]) == api.Gone })
	f = s.Put(1000)
	rig.Stop(append(slices.Clone(s.Hosts), s.Keeper)...)
	forget()
	for _, restore := range restores {
		restore()
	}
	for _, h := range older {
		s.Start(h)
	}
	return s, f, s.HostsBut(older...)
}

func TestARestoreThatIsDeclaredDeniesNoFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f, _ := rollBackAll(t)
		s.Keeper.Restored = true
		s.Start(s.Keeper).Stop() // before it has written anything to the catalog
		s.Keeper.Restored = false
		s.Start(s.Keeper)
		s.AwaitSure()
		s.Must(s.Denial(f))

		s.EndWait()
		s.Keeper.Stop()
		s.Start(s.Keeper)
		s.Must(s.Denial(f))
		if r := s.AwaitSure(); r.AwaitsAdmin || !r.CatalogLost { // The declaration counts once, and the loss for good.
			t.Errorf("catalog_lost is %v, and status warns %q", r.CatalogLost, r.Warnings)
		}
	})
}

func TestHostsThatAnOldCatalogNeverKnewHaveAGraceToShowThatItIsOld(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f, newer := rollBackAll(t)
		s.Start(s.Keeper)
		s.AwaitSure()
		for _, h := range newer {
			if _, err := s.Client.Stat(t.Context(), f.Cid); client.CodeOf(err) == client.NotFound {
				t.Fatal(err)
			}
			s.Start(h)
		}
		s.AwaitFile(f)
		s.AwaitWarning("end-wait")
	})
}

func TestARestoreThatNobodyDeclaresAndNoHostCanShowDeniesNoFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f, _ := rollBackAll(t)
		s.Start(s.Keeper)
		s.Must(s.Denial(f))
		s.Client = s.ClientOf(s.Operator) // which has been told nothing
		knownbug.Shows(t, "B55", s.Denial(f))
	})
}

func TestTheWordThatIsGivenWhileAFilesHostsAreAwayDeniesNoFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		rig.Stop(s.Holders...)
		s.LoseCatalog()
		s.AwaitWarning("0 of 4 seats")
		if ended := s.EndWait(); ended.HostsUnheard != s.Code.N {
			t.Fatalf("ending the wait gives %+v", ended)
		}
		s.Must(s.Denial(s.F))
	})
}

func TestTheWordThatIsGivenWhileAFilesHostsAreAwayLetsNoSlotOfItBePurged(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(1000)
		rig.Stop(s.AwaitWhole(f)[1:]...)
		s.LoseCatalog()
		s.AwaitWarning("no packing list")
		s.EndWait()
		admin := rpctest.Client(t, s.Network.Admin)
		for end := time.Now().Add(2 * time.Duration(s.Deadline)); time.Now().Before(end); time.Sleep(s.Deadline.Grace()) {
			if plan, _ := api.ListPurgeable.Do(t.Context(), admin, s.Keeper.Peer(), nil); len(plan.Items) > 0 {
				t.Fatalf("a purge would take shelf %v, with a slot of the acknowledged file %v", plan.Items[0].Label.Shelf, f.Cid)
			}
		}
		s.PutAgain(f)
		s.Await("the old slot to be purgeable, now that the file has another copy", func() bool {
			plan, _ := api.ListPurgeable.Do(t.Context(), admin, s.Keeper.Peer(), nil)
			return len(plan.Items) > 0
		})
	})
}

// The keepers forget whom they wait for, so "every host that we know of has been heard" does not show that a store failed.
func TestAnAcknowledgedFileIsNotPurgedOnceTheKeepersHaveForgottenThatItsHostsAreAway(t *testing.T) {
	t.Parallel()
	for name, forget := range map[string]func(*rig.Swarm){
		"a restart":     func(s *rig.Swarm) { s.Keeper.Stop(); s.Start(s.Keeper) },
		"a second loss": (*rig.Swarm).LoseCatalog,
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewSwarm(t)
			f := s.Put(1000)
			away := s.AwaitWhole(f)[1:]
			s.LoseCatalogWithout(away...)
			s.Put(1000) // so that the hosts are given a new tally
			time.Sleep(time.Duration(s.Deadline))
			forget(s)
			time.Sleep(2 * s.Deadline.Grace())
			s.EndWait()
			if time.Sleep(time.Duration(s.Deadline)); s.IsPurgeable(f.Cid) {
				t.Error("a purge would take a slot of the acknowledged file")
			}
			s.Start(away[0])
			s.AwaitWhole(f)
		})
	}
}

// leaveFailedStore returns once the one slot that a failed store has left can be purged.
func leaveFailedStore(s *rig.Swarm) slot.Entry {
	op := s.ByHand(s.Operator)
	entry, slots := s.Encode(rig.Random(1000))
	offer := op.Offer(api.OfferRequest{Files: []slot.Entry{entry}})
	op.Send(offer, slots, 0)
	op.Commit(offer) // which fails, but has the one slot proved
	op.Abandon(offer)
	if time.Sleep(2 * time.Duration(s.Deadline)); !s.IsPurgeable(entry.CID) {
		s.Fatal("it cannot be purged even before the loss")
	}
	return entry
}

func TestWhatWasPurgedDoesNotComeBackForGoodAfterALostCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		entry, admin := leaveFailedStore(s), rpctest.Client(t, s.Network.Admin)
		plan, err := api.ListPurgeable.Do(t.Context(), admin, s.Keeper.Peer(), nil)
		s.Must(err)
		for _, item := range plan.Items {
			_, err = api.OrderPurge.Do(t.Context(), admin, s.Keeper.Peer(), identity.Sign(s.Network.Admin, item))
			s.Must(err)
		}
		isWarnedOf := func() bool { return strings.Contains(strings.Join(s.AnyStatus().Warnings, "\n"), "no packing list") }
		if time.Sleep(s.Deadline.Grace()); isWarnedOf() {
			t.Fatal("the purge has left the slot")
		}
		s.LoseCatalogWithout()
		var back error
		if time.Sleep(2 * time.Duration(s.Deadline)); isWarnedOf() && !s.IsPurgeable(entry.CID) {
			back = errors.New("status warns of the purged slot, and a purge spares it")
		}
		knownbug.Shows(t, "B581", back)
	})
}

func TestWhatAFailedStoreLeftCanBePurgedAfterALostCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		entry := leaveFailedStore(s)
		s.LoseCatalogWithout()
		var kept error
		if time.Sleep(2 * time.Duration(s.Deadline)); !s.IsPurgeable(entry.CID) {
			kept = errors.New("every host has been heard, and a purge spares the slot")
		}
		knownbug.Shows(t, "B581", kept)
	})
}

// B3392
func TestAKeeperThatIsNoMemberShowsThatEveryOtherDiskWentBack(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]bool{"it runs on": false, "it restarts": true} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewSwarm(t)
			plain, others := s.AddKeeper(), append([]*rig.Node{s.Keeper}, s.Hosts...)
			s.AwaitSure()
			var restores []func()
			for _, n := range others {
				restores = append(restores, s.Backup(n))
			}
			f := s.Put(1000)
			time.Sleep(s.Deadline.Grace())
			if rig.Stop(others...); restarts {
				rig.Stop(plain)
				others = append(others, plain)
			}
			for _, restore := range restores {
				restore()
			}
			for _, n := range others {
				s.Start(n)
			}
			s.Await("the second keeper to work", func() bool { return s.IsWorking(plain) })
			s.AwaitSure()
			s.Must(s.Denial(f))
		})
	}
}
