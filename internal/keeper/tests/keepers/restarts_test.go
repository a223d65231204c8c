package keepers_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestALateChallengeOutlivesItsKeeper(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(100_000)
		staller := s.AwaitWhole(f)[0]
		staller.Stop()

		var mu sync.Mutex
		var seeds []slot.Seed
		asked := func() []slot.Seed {
			mu.Lock()
			defer mu.Unlock()
			return slices.Clone(seeds)
		}
		fake := rpctest.StartOn(t, staller.Self, s.Listen(staller), rpc.ServerOptions{})
		api.Prove.Handle(fake.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
			mu.Lock()
			seeds = append(seeds, c.Seed)
			mu.Unlock()
			<-ctx.Done()
			return api.Answer{}, ctx.Err()
		})
		api.Ping.Handle(fake.Server, func(context.Context, rpc.Caller, api.PingRequest) (api.PingReply, error) {
			return api.PingReply{Boot: 1}, nil
		})

		// A slot on a host that answers pings is suspect once its challenge is written down.
		s.Await("the challenge to be late", func() bool {
			return len(asked()) >= 2 && s.Standing(staller) != api.Silent && s.Holders(f)[0] != staller
		})
		s.Keeper.Stop()
		s.Start(s.Keeper)
		s.AwaitWhole(f, staller)
		if distinct := slices.Compact(asked()); len(distinct) != 1 {
			t.Fatalf("the host was given a choice of %d challenges", len(distinct))
		}
		if s.Standing(staller) == api.Banned {
			t.Fatal("stalling is no evidence, but the host is banned")
		}

		s.Keeper.Stop()
		s.Start(s.Keeper)
		s.Await("the staller to be pinged", func() bool { return s.Standing(staller) != api.Silent })
		if s.Standing(staller) == api.Good {
			t.Fatal("the staller is first choice for new shelves again")
		}
	})
}

func TestAKeeperThatKeepsRestartingHoldsUpNoRepair(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		second := s.AddKeeper()
		keepers := []identity.ID{s.Keeper.Self.ID(), second.Self.ID()}
		var f rig.File
		var dead *rig.Node
		for tries := 0; dead == nil; tries++ {
			if tries > 0 { // None of the file's hosts was the second keeper's.
				second.Stop()
				second = s.AddKeeper()
				keepers[1] = second.Self.ID()
			}
			f = s.Put(1000)
			for _, h := range s.AwaitWhole(f) {
				if id := h.Self.ID(); identity.First(id[:], keepers) == keepers[1] {
					dead = h
				}
			}
		}
		dead.Stop()
		s.Await("the dead host's slot to move", func() bool {
			second.Stop()
			s.Start(second)
			time.Sleep(quorumtest.Deadline.Grace() / 3)
			return !slices.ContainsFunc(s.Holders(f), func(h *rig.Node) bool { return h == nil || h == dead })
		})
		s.AwaitWarning("keeps restarting")
	})
}

// No cause is named here: the keeper is sound, and cannot know why nobody answers.
func TestStatusWarnsOfOldProofsAndOldLossesThoughItsOnlyKeeperKeepsRestarting(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		for _, h := range s.AwaitWhole(s.Put(1000)) {
			h.Stop()
		}
		s.Await("a warning of overdue proofs", func() bool {
			s.Keeper.Stop()
			s.Start(s.Keeper)
			var status client.SwarmReport
			s.Await("a session", func() bool { status, _ = s.Client.Status(t.Context()); return status.Keepers == 1 })
			time.Sleep(quorumtest.Deadline.Grace() / 2)
			status, _ = s.Client.Status(t.Context())
			return rig.Warns(status, "overdue")
		})
	})
}

func TestAnOrdinaryRestartRaisesNoWarning(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(1000)
		// Longer than the limit on a proof, so that a date that stood still would show.
		for end := time.Now().Add(2 * quorumtest.Deadline.ProofLimit()); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			wantCalm(s)
		}
		s.Keeper.Stop()
		s.Start(s.Keeper)
		s.Await("a session", func() bool { status, _ := s.Client.Status(t.Context()); return status.Storing })
		wantCalm(s)
		s.AwaitWhole(f)
		wantCalm(s)
	})
}

func wantCalm(s *rig.Swarm) {
	s.Helper()
	if status, _ := s.Client.Status(s.Context()); rig.Warns(status, "overdue") || rig.Warns(status, "oldest loss") {
		s.Fatalf("status warns: %q", status.Warnings)
	}
}
