package members_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// A slowReturn is a gone host that has just been started again. It takes over half a grace to
// prove its shelves, and no other host can take them.
type slowReturn struct {
	*rig.Swarm
	host   *rig.Node
	front  rig.Front
	proofs atomic.Int32 // that it has given
}

const slowReturnShelves = 8

func startSlowReturn(t *testing.T) *slowReturn {
	s := &slowReturn{Swarm: rig.StartSwarmOf(t, 4, 4, quorumtest.Deadline, false)}
	for s.host = s.Hosts[0]; len(s.ShelvesOn(s.host)) < slowReturnShelves; {
		s.AwaitWhole(s.Put(rig.OwnGroup))
	}
	rig.Stop(s.host)
	s.Await("the host to be gone", func() bool { return s.Standing(s.host) == api.Gone })
	s.front = s.PutFrontOn(s.Start(s.host))
	api.Prove.Handle(s.front.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
		pause.For(ctx, s.Deadline.Grace()/3)
		defer s.proofs.Add(1)
		return api.Prove.Do(ctx, s.front.Client, s.front.Real, c)
	})
	return s
}

// B670: each silence made it owe all its proofs again.
func TestAHostThatWasGoneIsGoodAgainThoughItHasShortSilences(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSlowReturn(t)
		downFor := outages(s.Deadline.Grace()/5, s.Deadline.Grace()*2/5)
		s.front.OnPing(func(ctx context.Context, _ rpc.Caller, _ *api.PingReply) error {
			pause.For(ctx, downFor())
			return ctx.Err()
		})
		time.Sleep(time.Duration(s.Deadline))
		if standing, lost := s.Standing(s.host), s.AnyStatus().SlotsLost; standing == api.Gone || lost != 0 {
			t.Errorf("it is %v, and %d slots are lost", standing, lost)
		}
	})
}

func TestAHostThatIsSilentForAGraceAsItReturnsOwesAllItsProofsAgain(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSlowReturn(t)
		s.Await("its first proofs", func() bool { return s.proofs.Load() > 0 })
		away := s.Deadline.Grace() + 2*s.Deadline.Prompt()
		s.front.BreakLink(outages(away, time.Hour))
		time.Sleep(away)
		s.proofs.Store(0)
		s.Await("the host to be back", func() bool { return s.Standing(s.host) != api.Gone })
		if n := s.proofs.Load(); n < slowReturnShelves {
			t.Errorf("it is back after %d proofs", n)
		}
	})
}

// Every one of its shelves is given up for lost, so it is asked for no proof that could end its run of stalls.
func TestAHostThatStalledOnEveryShelfIsGoodAgainThoughItsSeatsCannotMove(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		rig.Stop(s.Spare...)
		for _, h := range s.Spare {
			s.Await("a spare host to be gone", func() bool { return s.Standing(h) == api.Gone })
		}
		const shelves = 40
		for range shelves - 1 {
			s.Put(rig.OwnGroup)
		}
		front := s.PutFrontOn(s.Holders[0])
		front.Proxy.Behave(liar.Conduct{Vice: liar.Stall})
		s.Await("the host to be gone", func() bool { return s.Standing(s.Holders[0]) == api.Gone })
		time.Sleep(time.Duration(s.Deadline))
		s.AwaitStatus("the losses", func(r api.SwarmReport) bool { return r.SlotsLost == shelves })
		front.Proxy.Behave(liar.Conduct{})
		s.AwaitStatus("the repairs", func(r api.SwarmReport) bool { return r.SlotsLost == 0 })
		s.Put(rig.OwnGroup)
	})
}
