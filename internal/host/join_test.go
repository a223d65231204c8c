package host

import (
	"context"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/reach"
	"github.com/ferrowood/holdfast/internal/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/wire"
)

func TestAHostFollowsItsAddressAndSaysWhenItIsCutOff(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const deadline = 6 * time.Second
		r := newRig(t, deadline)
		var seen, joined atomic.Value
		seen.Store("203.0.113.1")
		wire.Hello.Handle(r.keeperNode.Server, func(context.Context, wire.Caller, wire.None) (wire.Welcome, error) {
			return wire.Welcome{Seen: seen.Load().(string)}, nil
		})
		wire.Join.Handle(r.keeperNode.Server, func(_ context.Context, _ wire.Caller, req wire.JoinRequest) (wire.Welcome, error) {
			joined.Store(req.Addr)
			return wire.Welcome{}, nil
		})
		r.cfg.Locate = func(_ context.Context, seen netip.Addr) (reach.Address, error) {
			return reach.Address{Addr: seen.String() + ":7500", Advice: "forward the port"}, nil
		}
		r.restart()
		r.await("a join", func() bool { return joined.Load() == "203.0.113.1:7500" })
		seen.Store("203.0.113.2")
		r.await("a join from the new address", func() bool { return joined.Load() == "203.0.113.2:7500" })

		// The keeper takes its joins, and yet no ping comes.
		r.await("advice", func() bool {
			s := r.host.Status()
			return strings.Contains(s.Trouble, "203.0.113.2:7500") && s.Advice == "forward the port"
		})
		r.await("a ping to end the trouble", func() bool { r.vitals(); return r.host.Status().Trouble == "" })
	})
}

func TestALeavingHostSaysSoAndTakesNoNewShelf(t *testing.T) {
	r := newRig(t, time.Hour)
	var leaving atomic.Bool
	r.cfg.Leaving = leaving.Load
	r.restart()
	old, fresh := r.stock(5000), shelftest.New(r.keeper, r.peer.ID, 5000)
	for _, wish := range []bool{true, false} {
		leaving.Store(wish)
		if r.vitals().Leaving != wish {
			t.Errorf("it does not say that leaving is %v", wish)
		}
		r.wantProofs(old, "++")
		r.want(map[bool]wire.Code{true: wire.Busy}[wish], errOf(order(r, wire.OpenShelf, fresh.SignedLabel(1))))
	}
}

func TestOperatorsCannotCrowdOutAKeepersChallenge(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.stock(5000)
	verify := func() error {
		return errOf(wire.Verify.Do(t.Context(), r.asOperator, r.peer, wire.Challenge{Shelf: s.ID, Offsets: []int64{s.Slots[0].Offset}}))
	}
	r.host.verifiers.turn <- struct{}{} // as if the disk were stuck on one of them
	answers := make(chan error)
	for range maxVerifiers {
		go func() { answers <- verify() }()
	}
	r.await("a full queue", func() bool { return len(r.host.verifiers.queue) == maxVerifiers })
	r.want(wire.Busy, verify())
	r.wantProofs(s, "++")
	<-r.host.verifiers.turn
	for range maxVerifiers {
		r.want("", <-answers)
	}
}
