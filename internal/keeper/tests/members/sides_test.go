package members_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

const (
	otherSideStandsIn = "hosts stand in for those of another side"
	exposedToFirst    = `one invitation, such as "first", holds more slots than a file can spare`
	awaitsSides       = "3 invitations have had hosts, and the admin has yet to sign"
)

// awaitOwnSeats waits until status knows of some sides, and of no stand-in.
func awaitOwnSeats(s *rig.Swarm, sides int) {
	s.Helper()
	s.AwaitStatus("every side to have its own seats", func(r api.SwarmReport) bool {
		return r.Sides == sides && r.GroupsExposed == 0 && !rig.Warns(r, otherSideStandsIn) && !rig.Warns(r, guestsStandIn)
	})
}

// seatsOn counts the seats of a file that some hosts have.
func seatsOn(s *rig.Swarm, f rig.File, hosts []*rig.Node) int {
	return len(slices.DeleteFunc(s.AwaitWhole(f), func(h *rig.Node) bool { return !slices.Contains(hosts, h) }))
}

func TestOnceSidesAreSignedEachKeepsOldAndNewFilesAlone(t *testing.T) {
	t.Parallel()
	for lost, name := range []string{"the first is lost", "the second is lost"} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.StartClosedSwarmOf(t, 6, 7)
			sides := [][]*rig.Node{slices.Clone(s.Hosts), nil}
			guests := []*rig.Node{s.AddGuest(), s.AddGuest()}
			files := []rig.File{s.Put(1000), s.Put(rig.OwnGroup)}
			sides[1] = s.AddSomeInvited("second", 3)
			files = append(files, s.Put(rig.OwnGroup))
			// Two of the side's hosts may have drawn the seats that belong to no side, which they never leave (B825). It needs two more.
			sides[1] = append(sides[1], s.AddSomeInvited("second", 1)...)
			s.SignSides(2, "second")
			s.InTime("the moves", func() { awaitOwnSeats(s, 2) })
			for range 3 {
				files = append(files, s.Put(1000), s.Put(rig.OwnGroup))
			}
			rig.Stop(slices.Concat(sides[lost], guests)...)
			for _, f := range files {
				s.WantReadNow(f)
			}
		})
	}
}

// The second side's only hosts have the two seats that belong to no side. The file outlives the first side all the same.
func TestASidesHostsInGuestsSeatsTakeOverFromStandIns(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StoreIn(rig.StartClosedSwarmOf(t, 6, 6))
		second := s.AddSomeInvited("second", 2)
		rig.Stop(s.Holders[4:]...)
		s.AwaitWhole(s.F, s.Holders[4:]...)
		s.AddGuest() // Guests could take the seats that they leave.
		s.AddGuest()
		s.SignSides(2, "second")
		time.Sleep(2 * time.Duration(s.Deadline))
		var stays error
		if holders := s.AwaitWhole(s.F); !slices.Contains(second, holders[1]) || !slices.Contains(second, holders[3]) {
			stays = errors.New("two hosts of the second side have seats, and the first side still has theirs")
		}
		knownbug.Shows(t, "B825", stays)

		rig.Stop(slices.DeleteFunc(slices.Clone(s.Hosts), func(h *rig.Node) bool { return slices.Contains(second, h) })...)
		s.WantReadNow(s.F)
	})
}

// The hosts that run are enough for each side. A draw may keep to the sides by chance, so there are many.
func TestSidesHoldWhileAThirdInvitationsHostsAreGone(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewClosedSwarm(t)
		first, away := slices.Clone(s.Hosts), s.AddInvited("third")
		s.AddSomeInvited("second", 2)
		s.SignSides(2, "second")
		away.Stop()
		s.Await("the host to be gone", func() bool { return s.Standing(away) == api.Gone })
		for range 40 {
			if seats := seatsOn(s, s.Put(rig.OwnGroup), first); seats > s.Code.N-s.Code.K {
				t.Fatalf("one invitation has %d of %d seats", seats, s.Code.N)
			}
		}
	})
}

func TestASideThatIsShortOfHostsStopsStoresButNoRepair(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewClosedSwarm(t)
		dying := s.AddSomeInvited("second", 2)[0]
		s.SignSides(2, "second")
		awaitOwnSeats(s, 2)
		f := s.Put(rig.OwnGroup)
		dying.Stop()
		s.InTime("the repair", func() { s.AwaitWhole(f, dying) })
		s.AwaitWarning(otherSideStandsIn)
		if exposed := s.AwaitWarning(exposedToFirst).GroupsExposed; exposed != 1 {
			t.Errorf("%d groups are exposed", exposed)
		}
		wantRefusal(s, "a store needs 2 hosts of side B, and only 1 can take one now")
		if reply := offerAgain(s, f); len(reply.Copies) > 0 {
			t.Error("a copy with a stand-in answered an offer")
		}

		s.Start(dying) // No host frees a slot for a stand-in, so this one still has its shelf.
		s.InTime("the replacement", func() { awaitOwnSeats(s, 2) })
		s.Put(1000)
	})
}

func TestANetworkThatHadALimitStoresNothingUntilItsAdminHasSigned(t *testing.T) {
	t.Parallel()
	for name, others := range map[string][]string{"sides": {"second"}, "their absence": nil} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewClosedSwarm(t)
			s.AddSomeInvited("second", 2)
			s.Put(1000)
			away := s.AddInvited("third")
			wantRefusal(s, awaitsSides)
			away.Stop()
			s.Await("the host to be gone", func() bool { return s.Standing(away) == api.Gone })
			s.Keeper.Stop()
			s.Start(s.Keeper)
			wantRefusal(s, awaitsSides)

			s.SignSides(2, others...)
			s.AwaitStatus("stores to be taken", func(r api.SwarmReport) bool { return r.Storing })
			s.Put(1000)
		})
	}
}

func TestRepairKeepsTheOldLimitUntilTheAdminHasSigned(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewClosedSwarm(t)
		files, first := []rig.File{s.Put(1000), s.Put(rig.OwnGroup)}, slices.Clone(s.Hosts)
		s.AddSomeInvited("second", 2)
		away := s.AddSomeInvited("third", 1)[0]
		time.Sleep(time.Duration(s.Deadline)) // for the files to move
		away.Stop()
		for _, f := range files {
			s.AwaitWhole(f, away)
		}
		rig.Stop(first...)
		for _, f := range files {
			s.WantReadNow(f)
		}
	})
}

// A new catalog learns of an invitation only from its hosts, so it cannot tell whether the network had a limit.
func TestALostCatalogDoesNotStandInForTheAdminsWordOnSides(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewClosedSwarm(t)
		s.AddSomeInvited("second", 2)
		f := s.Put(1000)
		away := s.AddInvited("third")
		wantRefusal(s, awaitsSides)
		s.LoseCatalogWithout(away)
		s.AwaitFile(f)
		time.Sleep(time.Duration(s.Deadline))
		wantRefusal(s, "the admin has yet to sign")

		s.SignSides(2, "second")
		s.AwaitStatus("stores to be taken", func(r api.SwarmReport) bool { return r.Storing })
		s.Put(1000)
	})
}

// With one invitation there was never a limit to lose. Every host is back, and has the tally of the lost catalog.
func TestAnUpgradedNetworkWithOneInvitationStoresAfterALostCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewClosedSwarm(t)
		f := s.Put(1000)
		time.Sleep(time.Duration(s.Deadline))
		s.LoseCatalog()
		s.AwaitWhole(f)
		time.Sleep(2 * time.Duration(s.Deadline))
		if status := s.AnyStatus(); !status.Storing {
			t.Errorf("no store is taken: %q", status.Warnings)
		}

		s.SignSides(2)
		s.AwaitStatus("stores to be taken", func(r api.SwarmReport) bool { return r.Storing })
		s.Put(1000)
	})
}
