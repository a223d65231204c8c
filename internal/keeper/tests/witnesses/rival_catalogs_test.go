package witnesses_test

import (
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAKeeperThatMissedAChangeOfMembersStopsAtItsNextPing(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.AwaitComplete()
		s.TellHosts(s.SetWithOtherMembers())
		time.Sleep(3 * s.Deadline.Beat())

		s.WantNoDenial()
		entry, _ := s.Encode(rig.Random(1000))
		if _, err := s.ByHand(s.Operator).TryOffer(api.OfferRequest{Files: []slot.Entry{entry}}); client.CodeOf(err) != client.Unavailable {
			t.Errorf("an offer: %v", err)
		}
		s.AwaitWarning("keeper.toml")
		s.AwaitFile(s.F) // Fetches need not wait for the admin.

		s.Keeper.Stop()
		if _, err := keeper.New(s.ConfigOf(s.Keeper, s.Cluster)); err == nil {
			t.Error("it starts again with the same settings")
		}
	})
}

// The admin announces the removal of a member to keepers that all stop on hearing of it.
func TestAKeeperThatHasStoppedStillHasHostsSaveTheSet(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		set, admin := s.SetWithOtherMembers(), rpctest.Client(t, s.Network.Admin)
		for range 2 {
			_, err := api.AnnounceSet.Do(t.Context(), admin, s.Keeper.Peer(), set)
			s.Must(err)
			s.AwaitWarning("keeper.toml")
		}
	})
}

// The network's catalog would deny such a file until it next compared itself with the hosts.
func TestAKeeperAcknowledgesNothingOnceItHasHeardOfOtherMembers(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f, offer := s.Offer(rig.Random(1000))
		s.Upload(f, offer.Ticket, offer.Hosts, 0, 1, 2, 3)
		_, err := api.AnnounceSet.Do(t.Context(), rpctest.Client(t, s.Network.Admin), s.Keeper.Peer(), s.SetWithOtherMembers())
		s.Must(err)
		if reply, err := api.Commit.Do(t.Context(), rpctest.Client(t, s.Operator), s.Keeper.Peer(), offer.ID); reply.Stored || err == nil {
			t.Errorf("the commit gives %+v, %v", reply, err)
		}
	})
}

// Hosts refuse its key, so it never hears of the set, and it is its own quorum.
func TestARemovedLoneMemberDeniesNoFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.AwaitComplete()
		s.TellHosts(s.Network.Set(2, s.Code, s.Deadline, s.Keeper.Self.ID()))
		time.Sleep(s.Deadline.HeardLately() + s.Deadline.Beat())
		s.WantNoDenial()
	})
}

func TestAKeeperIsSureOnlyWhileItReachesHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.AwaitComplete()
		rig.Stop(s.Hosts...)
		time.Sleep(s.Deadline.HeardLately() + s.Deadline.Beat())
		s.WantNoDenial()
		for _, h := range s.Hosts {
			s.Start(h)
		}
		s.AwaitComplete()
	})
}

// storeThroughBackup is an admin who takes the lone keeper for dead, and starts its backup elsewhere. That takes
// a file, and is stopped. The swarm that is returned has the first keeper.
func storeThroughBackup(t *testing.T, cutOff bool) (*rig.Swarm, rig.File) {
	s := rig.NewPatientSwarm(t)
	cut, heal := s.MoveApart(), func() {}
	first := *s
	s.Keeper, _ = s.NewKeeper(first.Keeper.Self)
	s.Snapshot(first.Keeper)(s.Keeper)
	if cutOff {
		heal = cut()
	}
	s.Keeper.Restored = true
	s.Start(s.Keeper)
	s.Client = s.ClientOf(s.Operator)
	s.AwaitGoodHosts()
	time.Sleep(s.Deadline.HeardLately())
	f := s.Put(1000)
	s.Keeper.Stop()
	heal()
	return &first, f
}

func TestAKeeperDeniesNoFileThatItsBackupHasTaken(t *testing.T) {
	t.Parallel()
	for name, cutOff := range map[string]bool{"while it was cut off": true, "while it ran on": false} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s, f := storeThroughBackup(t, cutOff)
			s.Must(s.Denial(f))
			s.AwaitFile(f)
		})
	}
}

// The first keeper goes by answers that are up to four beats old.
func TestAKeeperDeniesNoFileThatItsBackupTakesAtOnce(t *testing.T) {
	t.Parallel()
	for name, cutOff := range map[string]bool{"it has just been cut off": true, "it runs on": false} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewPatientSwarm(t)
			s.AwaitWhole(s.Put(rig.OwnGroup))
			if cut := s.MoveApart(); cutOff {
				cut()
			}
			first := s.StartBackup("127.0.2.1")
			s.Must(first.Denial(s.Put(1000)))
		})
	}
}

// The tally names no host, and the first keeper has enough of them to deny a file.
func TestTheBackupOfAKeeperWithNoFilesStoresNothingUntilHalfOfTheHostsHaveAnswered(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.AddHosts(6)
		cut := s.MoveApart(s.Hosts[:len(s.Hosts)-s.Code.N]...)
		time.Sleep(s.Deadline.Grace())
		cut()
		first := s.StartBackup("127.0.2.1")
		first.AwaitNotFound()
		// By hand, since a client may learn the first keeper's address from the backup, and store there.
		entry, _ := s.Encode(rig.Random(1000))
		for end := time.Now().Add(time.Duration(s.Deadline)); time.Now().Before(end); time.Sleep(s.Deadline.Beat()) {
			if _, err := s.ByHand(s.Operator).TryOffer(api.OfferRequest{Files: []slot.Entry{entry}}); err == nil {
				t.Fatal("the backup takes an offer")
			}
		}
		s.AwaitWarning("old keepers")
		s.EndWait()
		s.Put(10)
	})
}

// The first keeper has heard every host, but before the store.
func TestTheWordThatIsGivenJustAfterABackupHasRunDeniesNoFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f := storeThroughBackup(t, false)
		s.EndWait()
		s.Must(s.Denial(f))
	})
}

func TestAKeeperThatIsCutOffTogetherWithKHostsDeniesNoFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		first := s.ReplaceKeeper(s.Hosts[:s.Code.K]...)
		s.EndWait()
		s.AwaitGoodHosts()
		s.Must(first.Denial(s.Put(1000)))
	})
}

// All the seats that it knows of are then on its own side, and it is even restarted.
func TestAKeeperThatIsCutOffDeniesNoFileOnceItHasRepairedItsSide(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.AddHost()
		first := s.ReplaceKeeper(s.Holders[0], s.Holders[1], s.Spare[0], s.Spare[1])
		s.EndWait()
		s.AwaitGoodHosts()
		f := s.Put(1000)
		first.AwaitWhole(s.F, s.Holders[2:]...)
		s.Must(first.Denial(f))
		first.Keeper.Stop()
		s.Set = first.Set
		first.Start(first.Keeper)
		s.Must(first.Denial(f))
		if r := first.AwaitWarning("end-wait"); !r.AwaitsAdmin {
			t.Errorf("status does not ask for the admin: %q", r.Warnings)
		}
	})
}

// replaceKeeperOfMostSeats leaves the first keeper with all of a file's hosts, and a quorum of its witnesses.
func replaceKeeperOfMostSeats(t *testing.T) (s, first *rig.Swarm) {
	stored := rig.NewStored(t)
	stored.AddHost()
	first = stored.ReplaceKeeper(slices.Concat(stored.Holders, stored.Spare)...)
	stored.AddHosts(stored.Code.N)
	stored.AwaitWarning("end-wait")
	return stored.Swarm, first
}

func TestABackupStoresNothingUntilHalfOfTheWitnessesHaveAnswered(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.AddHost()
		rig.Stop(s.Holders...)
		s.Keeper.Stop()
		s.Keeper.Restored = true
		s.Start(s.Keeper)
		s.AwaitWarning("0 of 4 seats")
		s.WantNoStore()
		s.Start(s.Holders[1])
		s.Put(10)
	})
}

// Half of the witnesses answer, so no other keeper can be believed.
func TestALostCatalogTakesStoresWhileHostsWithMostSeatsAreAway(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.AddHosts(2)
		s.AwaitTallies(int64(s.Code.N))
		rig.Stop(s.Holders[1:]...)
		s.LoseCatalog()
		s.AwaitWarning("1 of 4 seats")
		s.Put(10)
	})
}

func TestNewKeepersStoreNothingWhileTheOldMayHaveMostSeats(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, _ := replaceKeeperOfMostSeats(t)
		s.WantNoStore()
		s.EndWait()
		s.Put(10)
	})
}

// The admin says that the old keeper is stopped, and is wrong.
func TestTheWordThatIsGivenWhileOldKeepersHaveMostSeatsDeniesNoFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, first := replaceKeeperOfMostSeats(t)
		s.EndWait()
		knownbug.Shows(t, "B21", first.Denial(s.Put(1000)))
	})
}

// The old keeper has no seat on its side, and n hosts on which it could go on taking files.
func TestAReplacedKeeperAcknowledgesNoFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.AddHost()
		first := s.ReplaceKeeper(s.HostsBut(s.Holders...)...)
		s.EndWait()
		first.WantNoAcknowledgement()
	})
}

// They are silent, and have yet to be given up.
func TestEndWaitSaysSoWhenItDropsWitnesses(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewPatientSwarm(t)
		holders := s.AwaitWhole(s.Put(rig.OwnGroup))
		time.Sleep(s.Deadline.NewsInterval())
		rig.Stop(holders[:3]...)
		time.Sleep(s.Deadline.HeardLately() + s.Deadline.Beat())
		s.WantNoDenial()
		if ended := s.EndWait(); !ended.Waiting || ended.HostsUnheard != 3 {
			t.Errorf("end-wait says %+v", ended)
		}
		s.AwaitCatalogLost()
	})
}

func TestAMissIsNotFoundAgainOnlyIfEnoughWitnessesComeBack(t *testing.T) {
	t.Parallel()
	for name, back := range map[string]bool{"once they are back": true, "on the admin's word": false} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewStored(t)
			rig.Stop(s.Most...)
			rig.Stop(s.Spare[0])
			s.AwaitWhole(s.F, s.Most...)
			s.WantNoDenial()
			if back {
				s.Start(s.Most[0])
				s.AwaitNotFound()
				return
			} else if !s.EndWait().Waiting {
				t.Error("the keeper says that it was not waiting")
			}
			s.AwaitCatalogLost()
		})
	}
}

func TestHostsThatLeaveOneByOneNeedNoWord(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		for _, h := range s.Holders[:3] {
			h.Stop()
			s.AwaitWhole(s.F, h)
			time.Sleep(s.Deadline.Beat())
		}
		s.AwaitNotFound()
	})
}

func TestOneKeeperOfSeveralCannotDenyAFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		second := s.AddKeeper()
		s.Client = s.ClientOf(s.Operator, second.Peer())
		s.AwaitComplete()
		second.Stop()
		s.Await("the first keeper to be sure by itself", func() bool {
			found, err := api.Lookup.Do(t.Context(), rpctest.Client(t, s.Operator), s.Keeper.Peer(), api.LookupRequest{CIDs: []client.ContentID{{1}}})
			return err == nil && found[0].Never && !s.IsWorking(second)
		})
		s.WantNoDenial()

		s.Start(second)
		s.AwaitComplete()
		err := s.Client.Get(t.Context(), client.ContentID{1}, io.Discard)
		verdicts := slices.Collect(s.Client.Verify(t.Context(), []client.Stored{{CID: client.ContentID{1}}}, client.ProofsAndSample))
		if rpc.CodeOf(err) != rpc.NotFound || rpc.CodeOf(verdicts[0].Err) != rpc.NotFound {
			t.Errorf("with two keepers, get: %v; verify: %v", err, verdicts[0].Err)
		}
	})
}

// B2050.
func TestNewKeepersUnderASetOfRelease010HaveNoFileDenied(t *testing.T) {
	testNewKeepersThatMeetOnlyNewHosts(t, (*rig.Swarm).ReplaceKeeperAsRelease010)
}

// B2050. The new keeper's set names the one that it replaces. Nobody runs end-wait.
func TestNewKeepersThatMeetOnlyNewHostsHaveNoFileDenied(t *testing.T) {
	testNewKeepersThatMeetOnlyNewHosts(t, (*rig.Swarm).ReplaceKeeper)
}

func testNewKeepersThatMeetOnlyNewHosts(t *testing.T, replace func(*rig.Swarm, ...*rig.Node) *rig.Swarm) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		first := replace(s.Swarm, s.Hosts...)
		s.AddHosts(s.Code.N)
		time.Sleep(time.Duration(s.Deadline))
		if s.AnyStatus().Storing {
			t.Fatalf("stores are taken, and the old keeper says: %v", first.Denial(s.Put(1000)))
		}
		s.RestartAndSettle()
		s.WantNoStore()
		first.Keeper.Stop()
		s.EndWait()
		s.Put(1000)
	})
}

// B2071. For a while the keeper's folder from before the change runs beside a host that has missed it too.
func TestAnOldFolderThatMeetsOneStaleHostLosesNoCatalog(t *testing.T) {
	for name, meet := range map[string]bool{"they meet": true, "they do not": false} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.StartClosedSwarmOf(t, 4, 7)
			stale, oldSet := s.Hosts[0], s.Set
			stale.Stop()
			goBack := s.Backup(s.Keeper)
			s.Network.Former = []identity.FormerMembers{{Until: 2, Count: 1}}
			newSet := s.Network.Set(2, s.Code, s.Deadline)
			s.Announce(newSet)
			time.Sleep(s.Deadline.Grace())
			rig.Stop(s.Keeper)
			rig.Stop(s.Hosts...)
			goForward := s.Backup(s.Keeper)
			if meet {
				goBack()
				s.Set = oldSet
				s.StartEach([]*rig.Node{s.Keeper, stale})
				time.Sleep(s.Deadline.Grace())
				rig.Stop(s.Keeper, stale)
				goForward()
			}
			s.Set = newSet
			s.Start(s.Keeper)
			s.StartEach(s.Hosts[1:])
			s.AwaitSure()
			s.Start(stale)
			time.Sleep(time.Duration(s.Deadline))
			var lost error
			if s.AnyStatus().CatalogLost {
				lost = errors.New("the catalog counts as lost, though no other has acknowledged anything")
			}
			if meet {
				knownbug.Shows(t, "B2071", lost)
			} else {
				s.Must(lost)
			}
		})
	}
}
