package keeper_test

import (
	"context"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// B171: the host fell ever further behind on its proofs, and kept all its shelves.
func TestShelvesMoveWithoutBlameFromAHostThatCannotProveThemInAPeriod(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		late := s.hosts[0]
		seats := func() int {
			for _, h := range s.anyStatus().Hosts {
				if h.ID == late.self.ID() {
					return h.Shelves
				}
			}
			return 0
		}
		for seats() < 32 {
			s.put(ownGroup)
			time.Sleep(s.deadline.Beat())
		}
		front := s.putFrontOn(late)
		api.Prove.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
			pause.For(ctx, s.deadline.Grace()*2/5)
			return api.Prove.Do(ctx, front.client, front.real, c)
		})
		time.Sleep(4 * time.Duration(s.deadline))
		if n := seats(); n < 10 || n > 20 { // Two answers at a time make twenty in a period.
			t.Errorf("it has %d seats", n)
		}
		if standing := s.standing(late); standing != api.Good && standing != api.Slow {
			t.Errorf("it is %s", standing)
		}
	})
}
