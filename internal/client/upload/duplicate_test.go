package upload_test

import (
	"context"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// storeAgain stores a file twice. In the second store one host's first proof never comes, and the
// other hosts' take some time. It returns the copies that there are, and the seeds that the one host was given.
func storeAgain(t *testing.T, others time.Duration) (copies int, seeds []slot.Seed) {
	s := StartSwarm(t, 1, N+1)
	c := Connect(s.Network.Operator(), Peers(s.Keepers), client.WithDialer(rpctest.Dial(t)))
	defer c.Close()
	cid, asked := s.MustPut(c, RandomFile(Small)), make(chan slot.Seed, 100)
	for i, host := range s.Hosts {
		api.Confirm.Handle(host.Server, func(ctx context.Context, from rpc.Caller, q api.Confirmation) (api.Answer, error) {
			if i > 0 {
				_ = Sleep(ctx, others)
			} else if asked <- q.Seed; len(asked) == 1 {
				return Hang[api.Confirmation, api.Answer](ctx, from, q)
			}
			return s.Confirm(host)(ctx, from, q)
		})
	}
	_, err := Put(t.Context(), c, RandomFile(Small))
	WantCode(t, err, "")
	for len(asked) > 0 {
		seeds = append(seeds, <-asked)
	}
	defer s.Lock()()
	return len(s.Stored[cid]), seeds
}

func TestAProofThatASlowLinkHeldUpCostsNoSecondCopy(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		if copies, seeds := storeAgain(t, 10*time.Second); copies != 1 || len(seeds) != 2 {
			t.Errorf("there are %d copies, and the host was asked %d times", copies, len(seeds))
		} else if seeds[0] != seeds[1] {
			t.Error("it got a second draw")
		}
	})
}

func TestAHostThatIsSilentOnAFastLinkIsNotWaitedForTwice(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		if _, seeds := storeAgain(t, 0); len(seeds) != 1 {
			t.Errorf("it was asked %d times", len(seeds))
		}
	})
}
