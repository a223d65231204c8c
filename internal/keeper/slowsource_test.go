package keeper_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// limitLink restarts a host with a limit of so many bytes a second each way.
func (s *swarm) limitLink(h *node, rate int64) {
	h.stop()
	h.link = rate
	s.start(h)
}

// B1421: the slow link can send its slot in a fifth of the deadline, but rebuilds shared it until each was given up.
func TestAFileAtKSlotsIsRebuiltInTimeThoughOneSourceIsSlow(t *testing.T) { loseAllButASlowSource(t, 0) }

// B2131: rebuilds began while the last hosts to go still seemed to be sources.
func TestRebuildsThatAreLeftWithASlowSourceTakeTurns(t *testing.T) {
	loseAllButASlowSource(t, 1500*time.Millisecond)
}

// The slow source is the only host that states its link, so it passes for a typical one.
func TestRebuildsTakeTurnsAtASlowSourceThoughNoOtherHostStatesItsLink(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const slot, deadline = 3 << 19, 90 * time.Second
		s := startSwarmOf(t, 6, 12, settings.Deadline(deadline), false)
		f := s.put(2 * slot)
		holders := s.awaitWhole(f)
		s.limitLink(holders[0], 3*slot/int64(deadline.Seconds()))
		time.Sleep(2 * s.deadline.Grace())
		stop(holders[2:]...)
		time.Sleep(deadline)
		var late error
		if slices.ContainsFunc(s.holders(f), func(h *node) bool { return h == nil || slices.Contains(holders[2:], h) }) {
			late = errors.New("the file is not whole after a deadline")
		}
		knownbug.Shows(t, "B2131", late)
	})
}

// An attempt at B2131 timed these rebuilds by the free hosts' links, and they were given up again and again.
func TestAFileIsRebuiltInTimeThoughAllOfItsSourcesAreSlow(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const slot, deadline = 3 << 19, 90 * time.Second
		s := startSwarmOf(t, 6, 12, settings.Deadline(deadline), false)
		f := s.put(2 * slot)
		holders := s.awaitWhole(f)
		for _, h := range holders[:2] {
			s.limitLink(h, 10*slot/int64(deadline.Seconds()))
		}
		time.Sleep(2 * s.deadline.Grace())
		stop(holders[2:]...)
		time.Sleep(deadline)
		if slices.ContainsFunc(s.holders(f), func(h *node) bool { return h == nil || slices.Contains(holders[2:], h) }) {
			t.Error("the file is not whole after a deadline")
		}
	})
}

// loseAllButASlowSource stops n−k holders, half of them a little later than the others.
func loseAllButASlowSource(t *testing.T, later time.Duration) {
	simtest.Run(t, func(t *testing.T) {
		const slot, deadline = 3 << 20, 2 * time.Minute
		s := startSwarmOf(t, 12, 26, settings.Deadline(deadline), false)
		f := s.put(2 * slot)
		holders := s.awaitWhole(f)
		for _, h := range s.hostsBut(holders[0]) {
			s.limitLink(h, 125e6)
		}
		s.limitLink(holders[0], 5*slot/int64(deadline.Seconds()))
		time.Sleep(2 * s.deadline.Grace())
		stop(holders[2:7]...)
		time.Sleep(later)
		stop(holders[7:]...)
		time.Sleep(deadline - later)
		if slices.ContainsFunc(s.holders(f), func(h *node) bool { return h == nil || slices.Contains(holders[2:], h) }) {
			t.Error("the file is not whole after a deadline")
		}
	})
}

// B1421: each try was given up after ten turns, and its host erased the unfinished slot.
func TestARebuildThatAdvancesIsNotGivenUp(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const slot, deadline = 6 << 20, 2 * time.Minute
		s := startSwarmOf(t, 4, 5, settings.Deadline(deadline), false)
		f := s.put(2 * slot)
		holders := s.awaitWhole(f)
		for _, h := range holders {
			s.limitLink(h, 125e6)
		}
		slow := s.spareHosts(holders)[0]
		s.limitLink(slow, 3*slot/int64(deadline.Seconds()))
		time.Sleep(2 * s.deadline.Grace())
		holders[0].stop()
		if time.Sleep(deadline); s.holders(f)[0] != slow {
			t.Error("the seat has not moved after a deadline")
		}
	})
}

// B1424: the successor's proof of the whole shelf had one move, and each try began from nothing.
func TestAShelfIsHandedOverToASuccessorThatProvesSlowly(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSwarmOf(t, 4, 4, settings.DefaultDeadline, false)
		var f file
		for range 5 * api.MaxChallenge {
			f = s.put(100)
		}
		leaver := s.awaitWhole(f)[0]
		s.addHost()
		successor := s.putFrontOn(s.hosts[4])
		api.ProveSuccessor.Handle(successor.Server, func(ctx context.Context, _ rpc.Caller, req api.SuccessorRequest) (api.Answer, error) {
			pause.For(ctx, s.deadline.Move()*9/10*time.Duration(len(req.Places))/api.MaxChallenge)
			return api.ProveSuccessor.Do(ctx, successor.client, successor.real, req)
		})
		leaver.stop()
		leaver.leaving = true
		s.start(leaver)
		time.Sleep(trueDeadline)
		held, err := api.Inventory.Do(t.Context(), successor.client, leaver.peer(), api.InventoryRequest{})
		if s.must(err); len(held) > 0 {
			t.Errorf("after a deadline the leaving host has %d shelves", len(held))
		}
	})
}

// The shelf's proofs have about 90 kB. The slower link carries them in half a period, but that is nearly two graces.
func TestAHostWhoseLinkNeedsOverAGraceForAShelfsProofsKeepsItsSeat(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const deadline = time.Minute
		s := startSwarmOf(t, 4, 5, settings.Deadline(deadline), false)
		var f file
		for range 30 {
			f = s.put(70_000)
		}
		holder := s.awaitWhole(f)[0]
		s.limitLink(holder, 64_000)
		s.must(s.keepsSeat(f, holder, deadline))
		s.limitLink(holder, 5_000)
		knownbug.Shows(t, "B2591", s.keepsSeat(f, holder, 5*deadline))
	})
}
