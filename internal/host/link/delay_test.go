package link

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// Otherwise a simulated host would dial its keeper's address on the real network.
func TestADelayMeterUsesTheDialThatItIsGiven(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		keys := rpctest.NewNetwork()
		far := rpctest.Start(t, keys.Keeper())
		api.Clock.Handle(far.Server, func(context.Context, rpc.Caller, rpc.None) (int64, error) { return time.Now().UnixNano(), nil })
		meter := NewDelayMeter(rpctest.Client(t, keys.Anyone()), netip.Addr{}, rpctest.Dial(t), only(far.Peer))
		if up, down, err := meter.Queues(t.Context()); err != nil || up+down != 0 {
			t.Errorf("an idle link has queues of %v and %v: %v", up, down, err)
		}
	})
}
