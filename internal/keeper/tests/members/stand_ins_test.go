package members_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// These tests are of how keepers give out the seats of a closed network. At 2 of 4, the last seat is the guests'.

const guestsStandIn = "guests stand in for invited hosts"

// wantRefusal fails unless a store is refused as busy, and both the refusal and status say why.
func wantRefusal(s *rig.Swarm, why string) {
	s.Helper()
	s.AwaitWarning(why)
	ctx, cancel := context.WithTimeout(s.Context(), s.Deadline.Grace())
	defer cancel()
	if _, err := s.Client.Put(ctx, bytes.NewReader(rig.Random(1000)), 1000); client.CodeOf(err) != client.Busy || !strings.Contains(err.Error(), why) {
		s.Fatalf("the store gave %v, and not %q", err, why)
	}
}

// offerAgain returns the keeper's own answer to an offer of a stored file, which no client has checked.
func offerAgain(s *rig.Swarm, f rig.File) api.OfferReply {
	entry, _ := s.Encode(f.Data)
	reply, _ := api.Offer.Do(s.Context(), rpctest.Client(s.T, s.Operator), s.Keeper.Peer(), api.OfferRequest{Files: []slot.Entry{entry}})
	return reply
}

func TestAGuestStandsInOnlyUntilAnInvitedHostCanTakeTheSeat(t *testing.T) {
	t.Parallel()
	for name, returns := range map[string]bool{"a new host": false, "the old holder": true} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.StartClosedSwarmOf(t, 4, 3)
			guests := []*rig.Node{s.AddGuest(), s.AddGuest()}
			s.AwaitGoodHosts()
			f := s.Put(1000)
			invited := s.AwaitWhole(f)[0]
			invited.Stop()
			s.InTime("the repair", func() { s.AwaitWhole(f, invited) })
			s.AwaitWarning(guestsStandIn)
			wantRefusal(s, "3 must be invited, and the swarm has 2 invited hosts and 2 guests")
			if reply := offerAgain(s, f); len(reply.Copies) > 0 {
				t.Error("a copy with a stand-in answered an offer")
			}

			if returns {
				s.Start(invited)
			} else {
				invited = s.AddInvited(rig.FirstInvitation)
			}
			s.InTime("the replacement", func() { s.Await("the guest to give way", func() bool { return s.Holders(f)[0] == invited }) })
			s.AwaitStatus("the warning to end", func(r api.SwarmReport) bool { return !rig.Warns(r, guestsStandIn) })
			s.AwaitTrash(1, slices.DeleteFunc(guests, func(h *rig.Node) bool { return h == s.Holders(f)[3] })...)
			if reply := offerAgain(s, f); len(reply.Copies) != 1 {
				t.Error("the copy does not count again")
			}
		})
	}
}

func TestRevokingAnInvitationMovesItsSeatsAndLosesNothing(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewClosedSwarm(t)
		files := []rig.File{s.Put(1000), s.Put(rig.OwnGroup)}
		s.RevokeInvitation(2, rig.FirstInvitation)
		s.AwaitWarning("would be lost if the guests left")
		wantRefusal(s, "0 invited hosts and 7 guests")
		lost := s.AwaitWhole(files[1])[0]
		lost.Stop()
		s.InTime("the repair", func() { s.AwaitWhole(files[1], lost) })

		revoked := slices.Clone(s.Hosts)
		for range 3 {
			s.AddInvited("second")
		}
		s.InTime("the replacement", func() {
			s.AwaitStatus("the warning to end", func(r api.SwarmReport) bool { return !rig.Warns(r, guestsStandIn) })
		})
		files = append(files, s.Put(1000))
		rig.Stop(revoked...)
		for _, f := range files {
			s.WantReadNow(f)
		}
	})
}

// Whoever has a leaked invitation can bring guests too. Here the guest has a seat because no other host could take it.
func TestGuestsGiveWayWhereTheyCouldTakeAFileWithOneInvitation(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartClosedSwarmOf(t, 4, 2)
		s.AddGuest()
		oneOwner := slices.Clone(s.Hosts)
		s.AddInvited("second")
		s.AwaitGoodHosts()
		files := []rig.File{s.Put(1000), s.Put(rig.OwnGroup)}
		s.AddInvited("third")
		time.Sleep(time.Duration(s.Deadline))
		rig.Stop(oneOwner...)
		for _, f := range files {
			s.WantReadNow(f)
		}
	})
}

// The third invitation's only host is full, so at first nobody can replace the guest.
func TestStatusWarnsWhileOneInvitationAndTheGuestsCouldTakeAFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const warning = "in 1 groups " + exposedToFirst
		s := rig.StartClosedSwarmOf(t, 4, 2)
		s.AddGuest()
		s.AddInvited("second")
		s.AwaitGoodHosts()
		s.Put(rig.OwnGroup)
		full := s.AddInvited("third")
		full.Stop()
		full.Memory.Files.SetCapacity(1 << 20)
		s.Start(full)
		s.AwaitWarning(warning)
		s.AddInvited("third")
		s.AwaitStatus("the warning to end", func(r api.SwarmReport) bool { return !rig.Warns(r, warning) })
	})
}

// The admin has yet to sign sides, and the only hosts outside the first invitation have seats already.
func TestTwoTinyInvitationsStopNoRepair(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewClosedSwarm(t)
		f := s.Put(rig.OwnGroup)
		dying, other := s.AddInvited("second"), s.AddInvited("third")
		s.Await("both to have seats", func() bool { return seatsOn(s, f, []*rig.Node{dying, other}) == 2 })
		dying.Stop()
		s.InTime("the repair", func() { s.AwaitWhole(f, dying) })
		s.AwaitWarning(exposedToFirst)
	})
}

// The key is never removed, and the admin does nothing.
func TestInvitedSeatsThatAKeyGivesToItsOwnHostsComeBackByThemselves(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StoreIn(rig.NewClosedSwarm(t))
		own := s.WriteOwnSeats(s.Network.Keeper())
		time.Sleep(time.Duration(s.Deadline))
		for i, h := range s.AwaitWhole(s.F)[:3] {
			if slices.Contains(own, h) {
				t.Errorf("the thief still has seat %d", i)
			}
		}
		rig.Stop(own...)
		s.WantReadNow(s.F)
	})
}

func TestAnInvitedHostInAGuestsSeatTakesOverFromAStandIn(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StoreIn(rig.StartClosedSwarmOf(t, 4, 4))
		s.AddGuest()
		s.AddGuest()
		s.Holders[0].Stop()
		s.AwaitWhole(s.F, s.Holders[0])
		time.Sleep(2 * time.Duration(s.Deadline))
		var stays error
		if s.AwaitWhole(s.F)[0] != s.Holders[3] {
			stays = errors.New("three invited hosts have seats, and a guest still has the first")
		}
		knownbug.Shows(t, "B825", stays)
	})
}

func TestAGroupWithAStandInTakesNoCommitAndGivesNoTicket(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewClosedSwarm(t)
		f, offer := s.Offer(rig.Random(1000))
		s.Upload(f, offer.Ticket, offer.Hosts, 0, 1, 2, 3)
		s.RevokeInvitation(2, rig.FirstInvitation)
		s.AwaitWarning("0 invited hosts")
		if reply, err := api.Commit.Do(t.Context(), rpctest.Client(t, s.Operator), s.Keeper.Peer(), offer.ID); reply.Stored || !strings.Contains(fmt.Sprint(err), "its hosts changed") {
			t.Errorf("the commit gave %+v, %v", reply, err)
		}
		if reply := offerAgain(s, f); reply.Hosts != nil {
			t.Error("it gave another ticket")
		}
	})
}
