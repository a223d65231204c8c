package keeper_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

const (
	otherSideStandsIn = "hosts stand in for those of another side"
	exposedToFirst    = `one invitation, such as "first", holds more slots than a file can spare`
	awaitsSides       = "3 invitations have had hosts, and the admin has yet to sign"
)

// signSides announces a set, with some number, in which the first invitation is a side, and so is each of some others.
// With no others it says that there are no sides.
func (s *swarm) signSides(number uint64, others ...string) {
	s.network.Sides, s.network.NoSides = s.network.SidesOf(others...), len(others) == 0
	s.announce(s.network.Set(number, s.code, s.deadline))
}

func (s *swarm) addSomeInvited(invitation string, count int) (hosts []*node) {
	for range count {
		hosts = append(hosts, s.addInvited(invitation))
	}
	s.awaitGoodHosts()
	return hosts
}

// awaitOwnSeats waits until status knows of some sides, and of no stand-in.
func (s *swarm) awaitOwnSeats(sides int) {
	s.Helper()
	s.awaitStatus("every side to have its own seats", func(r api.SwarmReport) bool {
		return r.Sides == sides && r.GroupsExposed == 0 && !warns(r, otherSideStandsIn) && !warns(r, guestsStandIn)
	})
}

// seatsOn counts the seats of a file that some hosts have.
func (s *swarm) seatsOn(f file, hosts []*node) int {
	return len(slices.DeleteFunc(s.awaitWhole(f), func(h *node) bool { return !slices.Contains(hosts, h) }))
}

func TestOnceSidesAreSignedEachKeepsOldAndNewFilesAlone(t *testing.T) {
	t.Parallel()
	for lost, name := range []string{"the first is lost", "the second is lost"} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := startClosedSwarmOf(t, 6, 7)
			sides := [][]*node{slices.Clone(s.hosts), nil}
			guests := []*node{s.addGuest(), s.addGuest()}
			files := []file{s.put(1000), s.put(ownGroup)}
			sides[1] = s.addSomeInvited("second", 3)
			files = append(files, s.put(ownGroup))
			// Two of the side's hosts may have drawn the seats that belong to no side, which they never leave (B825). It needs two more.
			sides[1] = append(sides[1], s.addSomeInvited("second", 1)...)
			s.signSides(2, "second")
			s.inTime("the moves", func() { s.awaitOwnSeats(2) })
			for range 3 {
				files = append(files, s.put(1000), s.put(ownGroup))
			}
			stop(slices.Concat(sides[lost], guests)...)
			for _, f := range files {
				s.wantReadNow(f)
			}
		})
	}
}

// The second side's only hosts have the two seats that belong to no side. The file outlives the first side all the same.
func TestASidesHostsInGuestsSeatsTakeOverFromStandIns(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := storeIn(startClosedSwarmOf(t, 6, 6))
		second := s.addSomeInvited("second", 2)
		stop(s.holders[4:]...)
		s.awaitWhole(s.f, s.holders[4:]...)
		s.addGuest() // Guests could take the seats that they leave.
		s.addGuest()
		s.signSides(2, "second")
		time.Sleep(2 * time.Duration(s.deadline))
		var stays error
		if holders := s.awaitWhole(s.f); !slices.Contains(second, holders[1]) || !slices.Contains(second, holders[3]) {
			stays = errors.New("two hosts of the second side have seats, and the first side still has theirs")
		}
		knownbug.Shows(t, "B825", stays)

		stop(slices.DeleteFunc(slices.Clone(s.hosts), func(h *node) bool { return slices.Contains(second, h) })...)
		s.wantReadNow(s.f)
	})
}

// The hosts that run are enough for each side. A draw may keep to the sides by chance, so there are many.
func TestSidesHoldWhileAThirdInvitationsHostsAreGone(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newClosedSwarm(t)
		first, away := slices.Clone(s.hosts), s.addInvited("third")
		s.addSomeInvited("second", 2)
		s.signSides(2, "second")
		away.stop()
		s.await("the host to be gone", func() bool { return s.standing(away) == api.Gone })
		for range 40 {
			if seats := s.seatsOn(s.put(ownGroup), first); seats > s.code.N-s.code.K {
				t.Fatalf("one invitation has %d of %d seats", seats, s.code.N)
			}
		}
	})
}

func TestASideThatIsShortOfHostsStopsStoresButNoRepair(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newClosedSwarm(t)
		dying := s.addSomeInvited("second", 2)[0]
		s.signSides(2, "second")
		s.awaitOwnSeats(2)
		f := s.put(ownGroup)
		dying.stop()
		s.inTime("the repair", func() { s.awaitWhole(f, dying) })
		s.awaitWarning(otherSideStandsIn)
		if exposed := s.awaitWarning(exposedToFirst).GroupsExposed; exposed != 1 {
			t.Errorf("%d groups are exposed", exposed)
		}
		s.wantRefusal("a store needs 2 hosts of side B, and only 1 can take one now")
		if reply := s.offerAgain(f); len(reply.Copies) > 0 {
			t.Error("a copy with a stand-in answered an offer")
		}

		s.start(dying) // No host frees a slot for a stand-in, so this one still has its shelf.
		s.inTime("the replacement", func() { s.awaitOwnSeats(2) })
		s.put(1000)
	})
}

func TestANetworkThatHadALimitStoresNothingUntilItsAdminHasSigned(t *testing.T) {
	t.Parallel()
	for name, others := range map[string][]string{"sides": {"second"}, "their absence": nil} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newClosedSwarm(t)
			s.addSomeInvited("second", 2)
			s.put(1000)
			away := s.addInvited("third")
			s.wantRefusal(awaitsSides)
			away.stop()
			s.await("the host to be gone", func() bool { return s.standing(away) == api.Gone })
			s.keeper.stop()
			s.start(s.keeper)
			s.wantRefusal(awaitsSides)

			s.signSides(2, others...)
			s.awaitStatus("stores to be taken", func(r api.SwarmReport) bool { return r.Storing })
			s.put(1000)
		})
	}
}

func TestRepairKeepsTheOldLimitUntilTheAdminHasSigned(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newClosedSwarm(t)
		files, first := []file{s.put(1000), s.put(ownGroup)}, slices.Clone(s.hosts)
		s.addSomeInvited("second", 2)
		away := s.addSomeInvited("third", 1)[0]
		time.Sleep(time.Duration(s.deadline)) // for the files to move
		away.stop()
		for _, f := range files {
			s.awaitWhole(f, away)
		}
		stop(first...)
		for _, f := range files {
			s.wantReadNow(f)
		}
	})
}

// A new catalog learns of an invitation only from its hosts, so it cannot tell whether the network had a limit.
func TestALostCatalogDoesNotStandInForTheAdminsWordOnSides(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newClosedSwarm(t)
		s.addSomeInvited("second", 2)
		f := s.put(1000)
		away := s.addInvited("third")
		s.wantRefusal(awaitsSides)
		s.loseCatalogWithout(away)
		s.awaitFile(f)
		time.Sleep(time.Duration(s.deadline))
		s.wantRefusal("the admin has yet to sign")

		s.signSides(2, "second")
		s.awaitStatus("stores to be taken", func(r api.SwarmReport) bool { return r.Storing })
		s.put(1000)
	})
}

// With one invitation there was never a limit to lose. Every host is back, and has the tally of the lost catalog.
func TestAnUpgradedNetworkWithOneInvitationStoresAfterALostCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newClosedSwarm(t)
		f := s.put(1000)
		time.Sleep(time.Duration(s.deadline))
		s.loseCatalog()
		s.awaitWhole(f)
		time.Sleep(2 * time.Duration(s.deadline))
		var refused error
		if status := s.anyStatus(); !status.Storing {
			refused = fmt.Errorf("no store is taken: %q", status.Warnings)
		}
		knownbug.Shows(t, "B3000", refused)

		s.signSides(2)
		s.awaitStatus("stores to be taken", func(r api.SwarmReport) bool { return r.Storing })
		s.put(1000)
	})
}
