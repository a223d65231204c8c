package host

import (
	"context"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/host/nat"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAHostFollowsItsAddressAndSaysWhenItIsCutOff(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const deadline = 6 * time.Second
		r := newRig(t, deadline)
		var seen, joined atomic.Value
		seen.Store("203.0.113.1")
		api.Hello.Handle(r.keeperNode.Server, func(context.Context, rpc.Caller, rpc.None) (api.Welcome, error) {
			return api.Welcome{Seen: seen.Load().(string)}, nil
		})
		api.Join.Handle(r.keeperNode.Server, func(_ context.Context, _ rpc.Caller, req api.JoinRequest) (api.Welcome, error) {
			joined.Store(req.Addr)
			return api.Welcome{}, nil
		})
		r.cfg.Locate = func(_ context.Context, seen netip.Addr, _ []rpc.Peer) (nat.Address, error) {
			return nat.Address{Addr: seen.String() + ":7500", Advice: "forward the port"}, nil
		}
		r.restart()
		r.await("a join", func() bool { return joined.Load() == "203.0.113.1:7500" })
		seen.Store("203.0.113.2")
		r.await("a join from the new address", func() bool { return joined.Load() == "203.0.113.2:7500" })

		// The keeper takes its joins, and yet no ping comes.
		r.await("advice", func() bool {
			s := r.host.Status()
			return strings.Contains(s.Problem, "203.0.113.2:7500") && s.Advice == "forward the port"
		})
		r.await("a ping to end the problem", func() bool { r.reply(); return r.host.Status().Problem == "" })
	})
}

// The keeper calls back before it refuses.
func TestAHostThatIsRefusedSaysSoUntilItHasJoined(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, 6*time.Second)
		var welcome atomic.Bool
		api.Join.Handle(r.keeperNode.Server, func(context.Context, rpc.Caller, api.JoinRequest) (api.Welcome, error) {
			if !welcome.Load() {
				return api.Welcome{}, rpc.Errorf(rpc.Denied, "a copy")
			}
			return api.Welcome{}, nil
		})
		r.await("a refusal", func() bool { return strings.Contains(r.host.Status().Problem, "a copy") })
		if r.reply(); r.host.Status().Problem == "" {
			t.Error("a ping ended the problem, so the next refusal is logged as news")
		}
		welcome.Store(true)
		r.await("a join to end the problem", func() bool { return r.host.Status().Problem == "" })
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
		if r.reply().Leaving != wish {
			t.Errorf("it does not say that leaving is %v", wish)
		}
		r.wantProofs(old, "++")
		r.want(map[bool]rpc.Code{true: rpc.Busy}[wish], errOf(order(r, api.OpenShelf, fresh.SignedLabel(1))))
	}
}

func TestOperatorsCannotCrowdOutAKeepersChallenge(t *testing.T) {
	r := newRig(t, time.Hour)
	s := r.stock(5000)
	verify := func() error {
		return errOf(api.Verify.Do(t.Context(), r.asOperator, r.peer, api.Challenge{Shelf: s.ID, Offsets: []int64{s.Slots[0].Offset}}))
	}
	r.host.verifies.turn <- struct{}{} // as if the disk were stuck on one of them
	answers := make(chan error)
	for range maxVerifyWaiters {
		go func() { answers <- verify() }()
	}
	r.await("a full queue", func() bool { return len(r.host.verifies.queue) == maxVerifyWaiters })
	r.want(rpc.Busy, verify())
	r.wantProofs(s, "++")
	<-r.host.verifies.turn
	for range maxVerifyWaiters {
		r.want("", <-answers)
	}
}

// The invitation's keepers may all have been replaced, and their names dropped from the DNS.
func TestAHostFindsItsAddressByEveryKeeperThatItHasHeardOf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, 6*time.Second)
		later := []rpc.Peer{{ID: r.network.Keeper().ID(), Addr: "k4.test:7400"}, {ID: r.network.Keeper().ID(), Addr: "k5.test:7400"}}
		var joins atomic.Int32
		api.Join.Handle(r.keeperNode.Server, func(context.Context, rpc.Caller, api.JoinRequest) (api.Welcome, error) {
			return api.Welcome{Keepers: []rpc.Peer{later[joins.Add(1)%2]}}, nil // They never work at the same time.
		})
		api.Hello.Handle(r.keeperNode.Server, func(context.Context, rpc.Caller, rpc.None) (api.Welcome, error) { return api.Welcome{}, nil })
		r.await("two joins", func() bool { return joins.Load() > 2 })

		var first sync.Once
		known := make(chan []rpc.Peer, 1)
		r.cfg.Locate = func(_ context.Context, _ netip.Addr, keepers []rpc.Peer) (nat.Address, error) {
			first.Do(func() { known <- keepers })
			return nat.Address{Addr: "203.0.113.1:7500"}, nil
		}
		r.restart()
		if keepers := <-known; !slices.Contains(keepers, later[0]) || !slices.Contains(keepers, later[1]) {
			t.Errorf("after a restart it looks for a route to %v", keepers)
		}
	})
}
