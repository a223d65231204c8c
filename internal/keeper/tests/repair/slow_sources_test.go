package repair_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// limitLink restarts a host with a limit of so many bytes a second each way.
func limitLink(s *rig.Swarm, h *rig.Node, rate int64) {
	h.Stop()
	h.Link = rate
	s.Start(h)
}

// isRebuilt reports whether a file that lost all but the first two of its holders has every slot again.
// A slow link needs over a grace for a test read, whether it serves it (B5653) or makes it (B5721). So either survivor's slot may be suspect though it has been proved.
func isRebuilt(s *rig.Swarm, f rig.File, holders []*rig.Node) bool {
	report, err := s.Client.Stat(s.Context(), f.Cid)
	s.Must(err)
	for i, slot := range report.Slots {
		lost := slices.ContainsFunc(holders[2:], func(h *rig.Node) bool { return h.Self.ID() == slot.Host })
		disputed := i < 2 && slot.Host == holders[i].Self.ID() && slot.State == "suspect" && s.AnyStatus().HostsDisputed > 0
		if lost || slot.State != "held" && !(disputed && time.Since(slot.LastProof) < time.Duration(s.Deadline)) {
			s.Logf("slot %d is %s on %.8s, and was proved at %v", i, slot.State, slot.Host, slot.LastProof)
			return false
		}
	}
	return len(report.Slots) == len(holders)
}

// B1421: the slow link can send its slot in a fifth of the deadline, but rebuilds shared it until each was given up.
func TestAFileAtKSlotsIsRebuiltInTimeThoughOneSourceIsSlow(t *testing.T) { loseAllButASlowSource(t, 0) }

// B2131: rebuilds began while the last hosts to go still seemed to be sources.
func TestRebuildsThatAreLeftWithASlowSourceTakeTurns(t *testing.T) {
	loseAllButASlowSource(t, 1500*time.Millisecond)
}

// loseAllButTwo leaves a file with two holders, whose links carry so many slots in a deadline, if that is given. It fails if the repair is late.
func loseAllButTwo(t *testing.T, slots ...int64) error {
	const slot, deadline = 3 << 19, 90 * time.Second
	s := rig.StartSwarmOf(t, 6, 12, settings.Deadline(deadline), false)
	f := s.Put(2 * slot)
	holders := s.AwaitWhole(f)
	for i, count := range slots {
		limitLink(s, holders[i], count*slot/int64(deadline.Seconds()))
	}
	time.Sleep(2 * s.Deadline.Grace())
	rig.Stop(holders[2:]...)
	time.Sleep(deadline)
	if !isRebuilt(s, f, holders) {
		return errors.New("the file is not whole after a deadline")
	}
	return nil
}

// The slow source is the only host that states its link, so it passes for a typical one.
func TestRebuildsTakeTurnsAtASlowSourceThoughNoOtherHostStatesItsLink(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		if err := loseAllButTwo(t, 3); err != nil {
			t.Error(err)
		}
	})
}

// The quicker survivor sets the typical link, so a turn at the slower one is timed for that, and rebuilds share it.
func TestRebuildsTakeTurnsAtTheSlowerOfTwoSlowSources(t *testing.T) {
	simtest.Run(t, func(t *testing.T) { knownbug.Shows(t, "B2131", loseAllButTwo(t, 3, 13)) })
}

// An attempt at B2131 timed these rebuilds by the free hosts' links, and they were given up again and again.
func TestAFileIsRebuiltInTimeThoughAllOfItsSourcesAreSlow(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		if err := loseAllButTwo(t, 10, 10); err != nil {
			t.Error(err)
		}
	})
}

// loseAllButASlowSource stops n−k holders, half of them a little later than the others.
func loseAllButASlowSource(t *testing.T, later time.Duration) {
	simtest.Run(t, func(t *testing.T) {
		const slot, deadline = 3 << 20, 2 * time.Minute
		s := rig.StartSwarmOf(t, 12, 26, settings.Deadline(deadline), false)
		f := s.Put(2 * slot)
		holders := s.AwaitWhole(f)
		for _, h := range s.HostsBut(holders[0]) {
			limitLink(s, h, 125e6)
		}
		limitLink(s, holders[0], 5*slot/int64(deadline.Seconds()))
		time.Sleep(2 * s.Deadline.Grace())
		rig.Stop(holders[2:7]...)
		time.Sleep(later)
		rig.Stop(holders[7:]...)
		time.Sleep(deadline - later)
		if !isRebuilt(s, f, holders) {
			t.Error("the file is not whole after a deadline")
		}
	})
}

// B1421: each try was given up after ten turns, and its host erased the unfinished slot.
func TestARebuildThatAdvancesIsNotGivenUp(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const slot, deadline = 6 << 20, 2 * time.Minute
		s := rig.StartSwarmOf(t, 4, 5, settings.Deadline(deadline), false)
		f := s.Put(2 * slot)
		holders := s.AwaitWhole(f)
		for _, h := range holders {
			limitLink(s, h, 125e6)
		}
		slow := s.SpareHosts(holders)[0]
		limitLink(s, slow, 3*slot/int64(deadline.Seconds()))
		time.Sleep(2 * s.Deadline.Grace())
		holders[0].Stop()
		if time.Sleep(deadline); s.Holders(f)[0] != slow {
			t.Error("the seat has not moved after a deadline")
		}
	})
}

// B1424: the successor's proof of the whole shelf had one move, and each try began from nothing.
func TestAShelfIsHandedOverToASuccessorThatProvesSlowly(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartSwarmOf(t, 4, 4, settings.DefaultDeadline, false)
		var f rig.File
		for range 5 * api.MaxChallenge {
			f = s.Put(100)
		}
		leaver := s.AwaitWhole(f)[0]
		s.AddHost()
		successor := s.PutFrontOn(s.Hosts[4])
		api.ProveSuccessor.Handle(successor.Server, func(ctx context.Context, _ rpc.Caller, req api.SuccessorRequest) (api.Answer, error) {
			pause.For(ctx, s.Deadline.Move()*9/10*time.Duration(len(req.Places))/api.MaxChallenge)
			return api.ProveSuccessor.Do(ctx, successor.Client, successor.Real, req)
		})
		leaver.Stop()
		leaver.Leaving = true
		s.Start(leaver)
		time.Sleep(rig.TrueDeadline)
		held, err := api.Inventory.Do(t.Context(), successor.Client, leaver.Peer(), api.InventoryRequest{})
		if s.Must(err); len(held) > 0 {
			t.Errorf("after a deadline the leaving host has %d shelves", len(held))
		}
	})
}

// The shelf's proofs have about 90 kB. The slower link carries them in half a period, but that is nearly two graces.
func TestAHostWhoseLinkNeedsOverAGraceForAShelfsProofsKeepsItsSeat(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const deadline = time.Minute
		s := rig.StartSwarmOf(t, 4, 5, settings.Deadline(deadline), false)
		var f rig.File
		for range 30 {
			f = s.Put(70_000)
		}
		holder := s.AwaitWhole(f)[0]
		limitLink(s, holder, 64_000)
		s.Must(s.KeepsSeat(f, holder, deadline))
		limitLink(s, holder, 5_000)
		knownbug.Shows(t, "B2591", s.KeepsSeat(f, holder, 5*deadline))
	})
}

// A test read's time limit takes no account of the link of the host that makes it.
func TestAQuickHostIsNotSuspectForTheSlownessOfThoseThatTestIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const slot, deadline = 3 << 19, 90 * time.Second
		s := rig.StartSwarmOf(t, 6, 6, settings.Deadline(deadline), false)
		f := s.Put(2 * slot)
		holders := s.AwaitWhole(f)
		for _, h := range holders[1:] {
			limitLink(s, h, 3*slot/int64(deadline.Seconds()))
		}
		var wronged error
		for began := time.Now(); wronged == nil && time.Since(began) < 40*deadline; time.Sleep(time.Second) {
			report, err := s.Client.Stat(s.Context(), f.Cid)
			if s.Must(err); report.Slots[0].State == "suspect" {
				wronged = errors.New("the quick host's slot is suspect after " + time.Since(began).String())
			}
		}
		knownbug.Shows(t, "B5721", wronged)
	})
}
