package keeper_test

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
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// These tests are of how keepers give out the seats of a closed network. At 2 of 4, the last seat is the guests'.

const guestsStandIn = "guests stand in for invited hosts"

// wantRefusal fails unless a store is refused as busy, and both the refusal and status say why.
func (s *swarm) wantRefusal(why string) {
	s.Helper()
	s.awaitWarning(why)
	ctx, cancel := context.WithTimeout(s.Context(), s.deadline.Grace())
	defer cancel()
	if _, err := s.client.Put(ctx, bytes.NewReader(random(1000)), 1000); client.CodeOf(err) != client.Busy || !strings.Contains(err.Error(), why) {
		s.Fatalf("the store gave %v, and not %q", err, why)
	}
}

// offerAgain returns the keeper's own answer to an offer of a stored file, which no client has checked.
func (s *swarm) offerAgain(f file) api.OfferReply {
	entry, _ := s.encode(f.data)
	reply, _ := api.Offer.Do(s.Context(), rpctest.Client(s.T, s.operator), s.keeper.peer(), api.OfferRequest{Files: []slot.Entry{entry}})
	return reply
}

// inTime fails if some steps take over a deadline.
func (s *swarm) inTime(what string, steps func()) {
	s.Helper()
	began := time.Now()
	if steps(); time.Since(began) > time.Duration(s.deadline) {
		s.Errorf("%s took %v", what, time.Since(began))
	}
}

func TestAGuestStandsInOnlyUntilAnInvitedHostCanTakeTheSeat(t *testing.T) {
	t.Parallel()
	for name, returns := range map[string]bool{"a new host": false, "the old holder": true} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := startClosedSwarmOf(t, 4, 3)
			guests := []*node{s.addGuest(), s.addGuest()}
			s.awaitGoodHosts()
			f := s.put(1000)
			invited := s.awaitWhole(f)[0]
			invited.stop()
			s.inTime("the repair", func() { s.awaitWhole(f, invited) })
			s.awaitWarning(guestsStandIn)
			s.wantRefusal("3 must be invited, and the swarm has 2 invited hosts and 2 guests")
			if reply := s.offerAgain(f); len(reply.Copies) > 0 {
				t.Error("a copy with a stand-in answered an offer")
			}

			if returns {
				s.start(invited)
			} else {
				invited = s.addInvited(firstInvitation)
			}
			s.inTime("the replacement", func() { s.await("the guest to give way", func() bool { return s.holders(f)[0] == invited }) })
			s.awaitStatus("the warning to end", func(r api.SwarmReport) bool { return !warns(r, guestsStandIn) })
			s.awaitTrash(1, slices.DeleteFunc(guests, func(h *node) bool { return h == s.holders(f)[3] })...)
			if reply := s.offerAgain(f); len(reply.Copies) != 1 {
				t.Error("the copy does not count again")
			}
		})
	}
}

func TestRevokingAnInvitationMovesItsSeatsAndLosesNothing(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newClosedSwarm(t)
		files := []file{s.put(1000), s.put(ownGroup)}
		s.revokeInvitation(2, firstInvitation)
		s.awaitWarning("would be lost if the guests left")
		s.wantRefusal("0 invited hosts and 7 guests")
		lost := s.awaitWhole(files[1])[0]
		lost.stop()
		s.inTime("the repair", func() { s.awaitWhole(files[1], lost) })

		revoked := slices.Clone(s.hosts)
		for range 3 {
			s.addInvited("second")
		}
		s.inTime("the replacement", func() {
			s.awaitStatus("the warning to end", func(r api.SwarmReport) bool { return !warns(r, guestsStandIn) })
		})
		files = append(files, s.put(1000))
		stop(revoked...)
		for _, f := range files {
			s.wantReadNow(f)
		}
	})
}

// Whoever has a leaked invitation can bring guests too. Here the guest has a seat because no other host could take it.
func TestGuestsGiveWayWhereTheyCouldTakeAFileWithOneInvitation(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startClosedSwarmOf(t, 4, 2)
		s.addGuest()
		oneOwner := slices.Clone(s.hosts)
		s.addInvited("second")
		s.awaitGoodHosts()
		files := []file{s.put(1000), s.put(ownGroup)}
		s.addInvited("third")
		time.Sleep(time.Duration(s.deadline))
		stop(oneOwner...)
		for _, f := range files {
			s.wantReadNow(f)
		}
	})
}

// The third invitation's only host is full, so at first nobody can replace the guest.
func TestStatusWarnsWhileOneInvitationAndTheGuestsCouldTakeAFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const warning = "in 1 groups " + exposedToFirst
		s := startClosedSwarmOf(t, 4, 2)
		s.addGuest()
		s.addInvited("second")
		s.awaitGoodHosts()
		s.put(ownGroup)
		full := s.addInvited("third")
		full.stop()
		full.memory.files.SetCapacity(1 << 20)
		s.start(full)
		s.awaitWarning(warning)
		s.addInvited("third")
		s.awaitStatus("the warning to end", func(r api.SwarmReport) bool { return !warns(r, warning) })
	})
}

// The admin has yet to sign sides, and the only hosts outside the first invitation have seats already.
func TestTwoTinyInvitationsStopNoRepair(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newClosedSwarm(t)
		f := s.put(ownGroup)
		dying, other := s.addInvited("second"), s.addInvited("third")
		s.await("both to have seats", func() bool { return s.seatsOn(f, []*node{dying, other}) == 2 })
		dying.stop()
		s.inTime("the repair", func() { s.awaitWhole(f, dying) })
		s.awaitWarning(exposedToFirst)
	})
}

func TestGuestsTakeNoFileHoweverManyAndOld(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newClosedSwarm(t)
		guests := s.addBoasters()
		s.must(s.fileTaken(20, guests))
		time.Sleep(s.deadline.Day())
		s.must(s.fileTaken(20, guests))
	})
}

// The key is never removed, and the admin does nothing.
func TestInvitedSeatsThatAKeyGivesToItsOwnHostsComeBackByThemselves(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := storeIn(newClosedSwarm(t))
		own := s.writeOwnSeats(s.network.Keeper())
		time.Sleep(time.Duration(s.deadline))
		for i, h := range s.awaitWhole(s.f)[:3] {
			if slices.Contains(own, h) {
				t.Errorf("the thief still has seat %d", i)
			}
		}
		stop(own...)
		s.wantReadNow(s.f)
	})
}

func TestAnInvitedHostInAGuestsSeatTakesOverFromAStandIn(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := storeIn(startClosedSwarmOf(t, 4, 4))
		s.addGuest()
		s.addGuest()
		s.holders[0].stop()
		s.awaitWhole(s.f, s.holders[0])
		time.Sleep(2 * time.Duration(s.deadline))
		var stays error
		if s.awaitWhole(s.f)[0] != s.holders[3] {
			stays = errors.New("three invited hosts have seats, and a guest still has the first")
		}
		knownbug.Shows(t, "B825", stays)
	})
}

func TestAGroupWithAStandInTakesNoCommitAndGivesNoTicket(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newClosedSwarm(t)
		f, offer := s.offer(random(1000))
		s.upload(f, offer.Ticket, offer.Hosts, 0, 1, 2, 3)
		s.revokeInvitation(2, firstInvitation)
		s.awaitWarning("0 invited hosts")
		if reply, err := api.Commit.Do(t.Context(), rpctest.Client(t, s.operator), s.keeper.peer(), offer.ID); reply.Stored || !strings.Contains(fmt.Sprint(err), "its hosts changed") {
			t.Errorf("the commit gave %+v, %v", reply, err)
		}
		if reply := s.offerAgain(f); reply.Hosts != nil {
			t.Error("it gave another ticket")
		}
	})
}
