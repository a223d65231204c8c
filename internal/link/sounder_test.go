package link

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/wire"
	"github.com/ferrowood/holdfast/internal/wire/wiretest"
)

// Otherwise a simulated host would dial its keeper's address on the real network.
func TestASounderUsesTheDialThatItIsGiven(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		keys := wiretest.NewNetwork()
		far := wiretest.Start(t, keys.Keeper())
		wire.Clock.Handle(far.Server, func(context.Context, wire.Caller, wire.None) (int64, error) { return time.Now().UnixNano(), nil })
		sounder := NewSounder(wiretest.Client(t, keys.Anyone()), netip.Addr{}, wiretest.Dial(t), only(far.Peer))
		if up, down, err := sounder.Queues(t.Context()); err != nil || up+down != 0 {
			t.Errorf("an idle link has queues of %v and %v: %v", up, down, err)
		}
	})
}
