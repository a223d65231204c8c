package keeper_test

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// hideFromKeepers leaves a host answering other hosts' echoes, and no keeper's call.
func (s *swarm) hideFromKeepers(h *node) {
	h.stop()
	front := rpctest.StartOn(s.T, h.self, s.listen(h), rpc.ServerOptions{})
	api.Echo.Handle(front.Server, func(context.Context, rpc.Caller, rpc.None) (rpc.None, error) { return rpc.None{}, nil })
}

func TestKeepersThatAloneMissMostHostsDeclareNoneGone(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		survivor := s.awaitWhole(s.put(3 << 20))[0]
		for range 5 {
			s.put(3 << 20)
		}
		s.addKeeper()
		for _, h := range s.hosts {
			if h != survivor {
				s.hideFromKeepers(h)
			}
		}
		warned, end := false, time.Now().Add(3*quorumtest.Deadline.Grace())
		s.awaitStatus("three graces and a warning", func(r api.SwarmReport) bool {
			if slices.ContainsFunc(r.Hosts, func(h api.HostReport) bool { return h.Standing == api.Gone && h.Shelves > 0 }) {
				t.Fatalf("hosts that another host reaches are gone: %v", r.Hosts)
			}
			warned = warned || warns(r, "cannot reach many of its hosts") && warns(r, "not been declared gone")
			return warned && time.Now().After(end)
		})
	})
}

// They look like hosts that their keeper alone cannot reach.
func TestKeysThatIgnoreTheirKeeperHoldUpNoRepair(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(3 << 20)
		for i := range 20 {
			self, ip := s.network.Anyone(), netip.AddrFrom4([4]byte{127, 255, 0, byte(1 + i)})
			stranger, c := rpctest.Start(t, self), rpc.NewClient(self, rpc.ClientOptions{Dial: s.dialFrom(ip)})
			defer c.Close()
			var joined atomic.Bool
			api.Ping.Handle(stranger.Server, func(context.Context, rpc.Caller, api.PingRequest) (api.PingReply, error) {
				if joined.Load() {
					return api.PingReply{}, rpc.Errorf(rpc.Unavailable, "no")
				}
				return api.PingReply{Boot: 1}, nil
			})
			api.Echo.Handle(stranger.Server, func(context.Context, rpc.Caller, rpc.None) (rpc.None, error) { return rpc.None{}, nil })
			s.join(c, api.JoinRequest{Addr: stranger.Peer.Addr})
			joined.Store(true)
		}
		dead := s.awaitWhole(f)[0]
		dead.stop()
		s.awaitWhole(f, dead)
	})
}

func TestHostsWithOverAThirdOfTheSeatsThatAnswerOnlyProbersAreReplaced(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		hidden := s.holders[:s.code.N-s.code.K]
		for _, h := range hidden {
			s.hideFromKeepers(h)
		}
		time.Sleep(2 * time.Duration(s.deadline))
		var late error
		if slices.Contains(s.swarm.holders(s.f), nil) {
			late = errors.New("k slots are sound and hosts are free, but the others are not rebuilt in two deadlines")
		}
		knownbug.Shows(t, "B730", late)

		s.awaitWarning("not been declared gone")
		s.revoke(hidden[0].self.ID(), hidden[1].self.ID())
		s.awaitWhole(s.f, hidden...)
	})
}

func TestDeadHostsAreReplacedThoughProbersSayThatTheyReachThem(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		liar := s.holders[s.code.N-1]
		api.PingProbe.Handle(s.putFrontOn(liar).Server, func(_ context.Context, _ rpc.Caller, req api.PingProbeRequest) ([]bool, error) {
			return slices.Repeat([]bool{true}, len(req.Hosts)), nil
		})
		s.awaitGoodHosts()
		stop(s.most...)
		time.Sleep(2 * time.Duration(s.deadline))
		var late error
		if slices.Contains(s.swarm.holders(s.f), nil) {
			late = errors.New("k slots are sound and hosts are free, but the others are not rebuilt in two deadlines")
		}
		knownbug.Shows(t, "B752", late)

		s.awaitWarning("not been declared gone")
		s.revoke(liar.self.ID())
		s.awaitWhole(s.f, s.most[0], s.most[1], liar)
	})
}
