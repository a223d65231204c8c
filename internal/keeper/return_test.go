package keeper_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// A slowReturn is a gone host that has just been started again. It takes over half a grace to
// prove its shelves, and no other host can take them.
type slowReturn struct {
	*swarm
	host   *node
	front  front
	proofs atomic.Int32 // that it has given
}

const slowReturnShelves = 8

func startSlowReturn(t *testing.T) *slowReturn {
	s := &slowReturn{swarm: startSwarmOf(t, 4, 4, quorumtest.Deadline, false)}
	for s.host = s.hosts[0]; len(s.shelvesOn(s.host)) < slowReturnShelves; {
		s.awaitWhole(s.put(ownGroup))
	}
	stop(s.host)
	s.await("the host to be gone", func() bool { return s.standing(s.host) == api.Gone })
	s.front = s.putFrontOn(s.start(s.host))
	api.Prove.Handle(s.front.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
		pause.For(ctx, s.deadline.Grace()/3)
		defer s.proofs.Add(1)
		return api.Prove.Do(ctx, s.front.client, s.front.real, c)
	})
	return s
}

// B670: each silence made it owe all its proofs again.
func TestAHostThatWasGoneIsGoodAgainThoughItHasShortSilences(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSlowReturn(t)
		downFor := outages(s.deadline.Grace()/5, s.deadline.Grace()*2/5)
		s.front.onPing(func(ctx context.Context, _ rpc.Caller, _ *api.PingReply) error {
			pause.For(ctx, downFor())
			return ctx.Err()
		})
		time.Sleep(time.Duration(s.deadline))
		if standing, lost := s.standing(s.host), s.anyStatus().SlotsLost; standing == api.Gone || lost != 0 {
			t.Errorf("it is %v, and %d slots are lost", standing, lost)
		}
	})
}

func TestAHostThatIsSilentForAGraceAsItReturnsOwesAllItsProofsAgain(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSlowReturn(t)
		s.await("its first proofs", func() bool { return s.proofs.Load() > 0 })
		away := s.deadline.Grace() + 2*s.deadline.Prompt()
		s.front.breakLink(outages(away, time.Hour))
		time.Sleep(away)
		s.proofs.Store(0)
		s.await("the host to be back", func() bool { return s.standing(s.host) != api.Gone })
		if n := s.proofs.Load(); n < slowReturnShelves {
			t.Errorf("it is back after %d proofs", n)
		}
	})
}
