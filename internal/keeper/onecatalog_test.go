package keeper_test

import (
	"bytes"
	"context"
	"io"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// tellHosts gives every host a set behind the keeper's back, as the keepers of another catalog would.
func (s *swarm) tellHosts(set identity.SignedSet) {
	for _, h := range s.hosts {
		_, err := askAsKeeper(s, api.AdoptSet, h, set)
		s.must(err)
	}
}

// setWithOtherMembers returns a second set, whose members are not those in the keepers' settings.
func (s *swarm) setWithOtherMembers() identity.SignedSet {
	changed := s.network
	changed.Members = 3
	return changed.Set(2, s.code, s.deadline)
}

// wantNoDenial checks every way of asking for a file that another catalog may have.
func (s *swarm) wantNoDenial() {
	s.Helper()
	ctx, unknown := s.Context(), client.ContentID{1}
	_, statErr := s.client.Stat(ctx, unknown)
	verdicts := slices.Collect(s.client.Verify(ctx, []client.Stored{{CID: unknown}}, client.ProofsAndSample))
	for i, err := range []error{s.client.Get(ctx, unknown, io.Discard), statErr, verdicts[0].Err} {
		if client.CodeOf(err) != client.Unavailable {
			s.Errorf("%s: %v", []string{"get", "stat", "verify"}[i], err)
		}
	}
}

func TestAKeeperThatMissedAChangeOfMembersStopsAtItsNextPing(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.awaitComplete()
		s.tellHosts(s.setWithOtherMembers())
		time.Sleep(3 * s.deadline.Beat())

		s.wantNoDenial()
		entry, _ := s.encode(random(1000))
		if _, err := s.byHand(s.operator).tryOffer(api.OfferRequest{Files: []slot.Entry{entry}}); client.CodeOf(err) != client.Unavailable {
			t.Errorf("an offer: %v", err)
		}
		s.awaitWarning("keeper.toml")
		s.awaitFile(s.f) // Fetches need not wait for the admin.

		s.keeper.stop()
		if _, err := keeper.New(s.configOf(s.keeper, s.cluster)); err == nil {
			t.Error("it starts again with the same settings")
		}
	})
}

// The admin announces the removal of a member to keepers that all stop on hearing of it.
func TestAKeeperThatHasStoppedStillHasHostsSaveTheSet(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		set, admin := s.setWithOtherMembers(), rpctest.Client(t, s.network.Admin)
		for range 2 {
			_, err := api.AnnounceSet.Do(t.Context(), admin, s.keeper.peer(), set)
			s.must(err)
			s.awaitWarning("keeper.toml")
		}
	})
}

// The network's catalog would deny such a file until it next compared itself with the hosts.
func TestAKeeperAcknowledgesNothingOnceItHasHeardOfOtherMembers(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f, offer := s.offer(random(1000))
		s.upload(f, offer.Ticket, offer.Hosts, 0, 1, 2, 3)
		_, err := api.AnnounceSet.Do(t.Context(), rpctest.Client(t, s.network.Admin), s.keeper.peer(), s.setWithOtherMembers())
		s.must(err)
		if reply, err := api.Commit.Do(t.Context(), rpctest.Client(t, s.operator), s.keeper.peer(), offer.ID); reply.Stored || err == nil {
			t.Errorf("the commit gives %+v, %v", reply, err)
		}
	})
}

// Hosts refuse its key, so it never hears of the set, and it is its own quorum.
func TestARemovedLoneMemberDeniesNoFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.awaitComplete()
		s.tellHosts(s.network.Set(2, s.code, s.deadline, s.keeper.self.ID()))
		time.Sleep(s.deadline.HeardLately() + s.deadline.Beat())
		s.wantNoDenial()
	})
}

func TestAKeeperIsSureOnlyWhileItReachesHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.awaitComplete()
		stop(s.hosts...)
		time.Sleep(s.deadline.HeardLately() + s.deadline.Beat())
		s.wantNoDenial()
		for _, h := range s.hosts {
			s.start(h)
		}
		s.awaitComplete()
	})
}

// moveApart gives the keeper and some hosts one machine, and the other hosts another. It returns what cuts the
// link between the two. Clients and new keepers are on a third machine, and reach both.
func (s *swarm) moveApart(near ...*node) (cut func() (heal func())) {
	nearIP, farIP := netip.MustParseAddr("127.0.1.1"), netip.MustParseAddr("127.0.2.1")
	for _, h := range s.hosts {
		if slices.Contains(near, h) {
			s.moveTo(h, nearIP)
		} else {
			s.moveTo(h, farIP)
		}
	}
	time.Sleep(s.deadline.Grace())
	s.keeper.dial = s.dialFrom(nearIP)
	s.moveTo(s.keeper, nearIP)
	s.client = s.clientOf(s.operator)
	s.endWait()
	s.awaitGoodHosts()
	s.awaitNotFound()
	return func() func() { return simtest.Network(s.T).Cut([]netip.Addr{nearIP}, []netip.Addr{farIP}) }
}

// storeThroughBackup is an admin who takes the lone keeper for dead, and starts its backup elsewhere. That takes
// a file, and is stopped. The swarm that is returned has the first keeper.
func storeThroughBackup(t *testing.T, cutOff bool) (*swarm, file) {
	s := newPatientSwarm(t)
	cut, heal := s.moveApart(), func() {}
	first := *s
	s.keeper, _ = s.newKeeper(first.keeper.self)
	s.snapshot(first.keeper)(s.keeper)
	if cutOff {
		heal = cut()
	}
	s.keeper.restored = true
	s.start(s.keeper)
	s.client = s.clientOf(s.operator)
	s.awaitGoodHosts()
	time.Sleep(s.deadline.HeardLately())
	f := s.put(1000)
	s.keeper.stop()
	heal()
	return &first, f
}

func TestAKeeperDeniesNoFileThatItsBackupHasTaken(t *testing.T) {
	t.Parallel()
	for name, cutOff := range map[string]bool{"while it was cut off": true, "while it ran on": false} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s, f := storeThroughBackup(t, cutOff)
			s.must(s.denial(f))
			s.awaitFile(f)
		})
	}
}

// startBackup starts a copy of the keeper on a machine. It returns the swarm as the first keeper's clients see it.
func (s *swarm) startBackup(ip string) *swarm {
	first, at := *s, netip.MustParseAddr(ip)
	s.keeper, _ = s.newKeeper(first.keeper.self)
	s.snapshot(first.keeper)(s.keeper)
	s.keeper.restored, s.keeper.addr, s.keeper.dial = true, netip.AddrPortFrom(at, 0).String(), s.dialFrom(at)
	s.start(s.keeper)
	s.client = s.clientOf(s.operator)
	return &first
}

// The first keeper goes by answers that are up to four beats old.
func TestAKeeperDeniesNoFileThatItsBackupTakesAtOnce(t *testing.T) {
	t.Parallel()
	for name, cutOff := range map[string]bool{"it has just been cut off": true, "it runs on": false} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newPatientSwarm(t)
			s.awaitWhole(s.put(ownGroup))
			if cut := s.moveApart(); cutOff {
				cut()
			}
			first := s.startBackup("127.0.2.1")
			s.must(first.denial(s.put(1000)))
		})
	}
}

// The tally names no host, and the first keeper has enough of them to deny a file.
func TestTheBackupOfAKeeperWithNoFilesStoresNothingUntilHalfOfTheHostsHaveAnswered(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.addHosts(6)
		cut := s.moveApart(s.hosts[:len(s.hosts)-s.code.N]...)
		time.Sleep(s.deadline.Grace())
		cut()
		first := s.startBackup("127.0.2.1")
		first.awaitNotFound()
		// By hand, since a client may learn the first keeper's address from the backup, and store there.
		entry, _ := s.encode(random(1000))
		for end := time.Now().Add(time.Duration(s.deadline)); time.Now().Before(end); time.Sleep(s.deadline.Beat()) {
			if _, err := s.byHand(s.operator).tryOffer(api.OfferRequest{Files: []slot.Entry{entry}}); err == nil {
				t.Fatal("the backup takes an offer")
			}
		}
		s.awaitWarning("old keepers")
		s.endWait()
		s.put(10)
	})
}

// The first keeper has heard every host, but before the store.
func TestTheWordThatIsGivenJustAfterABackupHasRunDeniesNoFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f := storeThroughBackup(t, false)
		s.endWait()
		s.must(s.denial(f))
	})
}

// replaceKeeper is an admin on the far side of a partition, which has left some hosts with the keeper.
// It returns the swarm as the first keeper's clients see it.
func (s *swarm) replaceKeeper(near ...*node) *swarm {
	s.network.Former = []identity.FormerMembers{{Until: 2, Count: 1}}
	return s.replaceKeeperAsRelease010(near...)
}

// replaceKeeperAsRelease010 adds no former members to the set.
func (s *swarm) replaceKeeperAsRelease010(near ...*node) *swarm {
	s.moveApart(near...)()
	first := *s
	s.set = s.network.Set(2, s.code, s.deadline, first.keeper.self.ID())
	s.keeper, _ = s.newKeeper(s.network.Keeper())
	s.start(s.keeper)
	s.hosts, s.client = s.hostsBut(near...), s.clientOf(s.operator)
	for _, h := range s.hosts {
		s.tell(h, api.News{Set: s.set, Keepers: []rpc.Peer{s.keeper.peer()}})
	}
	return &first
}

func TestAKeeperThatIsCutOffTogetherWithKHostsDeniesNoFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		first := s.replaceKeeper(s.hosts[:s.code.K]...)
		s.endWait()
		s.awaitGoodHosts()
		s.must(first.denial(s.put(1000)))
	})
}

// All the seats that it knows of are then on its own side, and it is even restarted.
func TestAKeeperThatIsCutOffDeniesNoFileOnceItHasRepairedItsSide(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.addHost()
		first := s.replaceKeeper(s.holders[0], s.holders[1], s.spare[0], s.spare[1])
		s.endWait()
		s.awaitGoodHosts()
		f := s.put(1000)
		first.awaitWhole(s.f, s.holders[2:]...)
		s.must(first.denial(f))
		first.keeper.stop()
		s.set = first.set
		first.start(first.keeper)
		s.must(first.denial(f))
		if r := first.awaitWarning("end-wait"); !r.AwaitsAdmin {
			t.Errorf("status does not ask for the admin: %q", r.Warnings)
		}
	})
}

// replaceKeeperOfMostSeats leaves the first keeper with all of a file's hosts, and a quorum of its witnesses.
func replaceKeeperOfMostSeats(t *testing.T) (s, first *swarm) {
	stored := newStored(t)
	stored.addHost()
	first = stored.replaceKeeper(slices.Concat(stored.holders, stored.spare)...)
	stored.addHosts(stored.code.N)
	stored.awaitWarning("end-wait")
	return stored.swarm, first
}

func TestABackupStoresNothingUntilHalfOfTheWitnessesHaveAnswered(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.addHost()
		stop(s.holders...)
		s.keeper.stop()
		s.keeper.restored = true
		s.start(s.keeper)
		s.awaitWarning("0 of 4 seats")
		s.wantNoStore()
		s.start(s.holders[1])
		s.put(10)
	})
}

// Half of the witnesses answer, so no other keeper can be believed.
func TestALostCatalogTakesStoresWhileHostsWithMostSeatsAreAway(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.addHosts(2)
		s.awaitTallies(int64(s.code.N))
		stop(s.holders[1:]...)
		s.loseCatalog()
		s.awaitWarning("1 of 4 seats")
		s.put(10)
	})
}

func (s *swarm) wantNoStore() {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.Context(), time.Duration(s.deadline))
	defer cancel()
	if _, err := s.client.Put(ctx, bytes.NewReader(random(10)), 10); client.CodeOf(err) != client.Unavailable {
		s.Fatalf("put: %v", err)
	}
	if r := s.awaitWarning("old keepers"); r.Storing {
		s.Error("status says that stores are taken")
	}
}

func TestNewKeepersStoreNothingWhileTheOldMayHaveMostSeats(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, _ := replaceKeeperOfMostSeats(t)
		s.wantNoStore()
		s.endWait()
		s.put(10)
	})
}

// The admin says that the old keeper is stopped, and is wrong.
func TestTheWordThatIsGivenWhileOldKeepersHaveMostSeatsDeniesNoFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, first := replaceKeeperOfMostSeats(t)
		s.endWait()
		knownbug.Shows(t, "B21", first.denial(s.put(1000)))
	})
}

// The old keeper has no seat on its side, and n hosts on which it could go on taking files.
func TestAReplacedKeeperAcknowledgesNoFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.addHost()
		first := s.replaceKeeper(s.hostsBut(s.holders...)...)
		s.endWait()
		first.wantNoAcknowledgement()
	})
}

// They are silent, and have yet to be given up.
func TestEndWaitSaysSoWhenItDropsWitnesses(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t)
		holders := s.awaitWhole(s.put(ownGroup))
		time.Sleep(s.deadline.NewsInterval())
		stop(holders[:3]...)
		time.Sleep(s.deadline.HeardLately() + s.deadline.Beat())
		s.wantNoDenial()
		if ended := s.endWait(); !ended.Waiting || ended.HostsUnheard != 3 {
			t.Errorf("end-wait says %+v", ended)
		}
		s.awaitCatalogLost()
	})
}

func TestAMissIsNotFoundAgainOnlyIfEnoughWitnessesComeBack(t *testing.T) {
	t.Parallel()
	for name, back := range map[string]bool{"once they are back": true, "on the admin's word": false} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newStored(t)
			stop(s.most...)
			stop(s.spare[0])
			s.awaitWhole(s.f, s.most...)
			s.wantNoDenial()
			if back {
				s.start(s.most[0])
				s.awaitNotFound()
				return
			} else if !s.endWait().Waiting {
				t.Error("the keeper says that it was not waiting")
			}
			s.awaitCatalogLost()
		})
	}
}

func TestHostsThatLeaveOneByOneNeedNoWord(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		for _, h := range s.holders[:3] {
			h.stop()
			s.awaitWhole(s.f, h)
			time.Sleep(s.deadline.Beat())
		}
		s.awaitNotFound()
	})
}

func TestOneKeeperOfSeveralCannotDenyAFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		second := s.addKeeper()
		s.client = s.clientOf(s.operator, second.peer())
		s.awaitComplete()
		second.stop()
		s.await("the first keeper to be sure by itself", func() bool {
			found, err := api.Lookup.Do(t.Context(), rpctest.Client(t, s.operator), s.keeper.peer(), api.LookupRequest{CIDs: []client.ContentID{{1}}})
			return err == nil && found[0].Never && !s.isWorking(second)
		})
		s.wantNoDenial()

		s.start(second)
		s.awaitComplete()
		err := s.client.Get(t.Context(), client.ContentID{1}, io.Discard)
		verdicts := slices.Collect(s.client.Verify(t.Context(), []client.Stored{{CID: client.ContentID{1}}}, client.ProofsAndSample))
		if rpc.CodeOf(err) != rpc.NotFound || rpc.CodeOf(verdicts[0].Err) != rpc.NotFound {
			t.Errorf("with two keepers, get: %v; verify: %v", err, verdicts[0].Err)
		}
	})
}

// B2050.
func TestNewKeepersUnderASetOfRelease010HaveNoFileDenied(t *testing.T) {
	testNewKeepersThatMeetOnlyNewHosts(t, (*swarm).replaceKeeperAsRelease010)
}

// B2050. The new keeper's set names the one that it replaces. Nobody runs end-wait.
func TestNewKeepersThatMeetOnlyNewHostsHaveNoFileDenied(t *testing.T) {
	testNewKeepersThatMeetOnlyNewHosts(t, (*swarm).replaceKeeper)
}

func testNewKeepersThatMeetOnlyNewHosts(t *testing.T, replace func(*swarm, ...*node) *swarm) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		first := replace(s.swarm, s.hosts...)
		s.addHosts(s.code.N)
		time.Sleep(time.Duration(s.deadline))
		if s.anyStatus().Storing {
			t.Fatalf("stores are taken, and the old keeper says: %v", first.denial(s.put(1000)))
		}
		s.restartAndSettle()
		s.wantNoStore()
		first.keeper.stop()
		s.endWait()
		s.put(1000)
	})
}
