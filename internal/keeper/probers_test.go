package keeper_test

import (
	"context"
	"io"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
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
	t.Parallel()
	start := func(t *testing.T) stored {
		s := storeIn(newSwarmWith(t, settings.DefaultDeadline))
		for _, h := range s.most {
			s.hideFromKeepers(h)
		}
		return s
	}
	simtest.RunNamed(t, "under one keeper", func(t *testing.T) {
		s := start(t)
		s.must(s.refilledInTime(s.f, time.Now(), s.most...))
	})
	simtest.RunNamed(t, "while the keeper keeps restarting", func(t *testing.T) {
		s := start(t)
		if !s.restartKeeperUntil(trueDeadline, func() bool { return s.isWholeWithout(s.f, s.most...) }) {
			t.Error("the slots are not rebuilt in a deadline")
		}
	})
}

func TestDeadHostsAreReplacedThoughProbersSayThatTheyReachThem(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := storeIn(newSwarmWith(t, settings.DefaultDeadline))
		liar := s.holders[s.code.N-1]
		api.PingProbe.Handle(s.putFrontOn(liar).Server, func(_ context.Context, _ rpc.Caller, req api.PingProbeRequest) ([]bool, error) {
			return slices.Repeat([]bool{true}, len(req.Hosts)), nil
		})
		s.awaitGoodHosts()
		stop(s.most...)
		s.must(s.refilledInTime(s.f, time.Now(), s.most...))
	})
}

func TestKeepersThatAreCutOffFromMostHostsForHoursBanNobodyAndLoseNothing(t *testing.T) {
	t.Parallel()
	for name, inReach := range map[string]int{"most": 3, "all": 0} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newSwarmWith(t, settings.DefaultDeadline)
			s.addKeeperAt(keeperIP)
			var hidden []netip.Addr
			for i, h := range s.hosts {
				ip := netip.AddrFrom4([4]byte{127, 0, byte(1 + i), 1})
				if s.moveTo(h, ip); i >= inReach {
					hidden = append(hidden, ip)
				}
			}
			s.awaitGoodHosts()
			files := []file{s.put(1000), s.put(ownGroup), s.put(ownGroup)}
			before := s.awaitWhole(files[0])

			heal := simtest.Network(t).Cut([]netip.Addr{netip.MustParseAddrPort(s.keeper.addr).Addr(), keeperIP}, hidden)
			time.Sleep(3 * time.Hour)
			heal()
			time.Sleep(trueDeadline)
			for i, h := range s.hosts {
				if got := s.standing(h); got != api.Good {
					t.Errorf("host %d is %v, a deadline after the cut", i, got)
				}
			}
			for i, f := range files {
				if !s.isWholeWithout(f) {
					t.Errorf("file %d is not whole, a deadline after the cut", i)
				}
				s.must(s.client.Get(t.Context(), f.cid, io.Discard))
			}
			after := s.awaitWhole(files[0])
			if inReach == 0 && !slices.Equal(before, after) {
				t.Error("seats have moved, though no keeper reached any host")
			}
			after[0].stop()
			s.must(s.refilledInTime(files[0], time.Now(), after[0]))
		})
	}
}

func TestAShelfIsRebuiltFromHoldersThatOnlyOtherHostsReach(t *testing.T) {
	t.Parallel()
	start := func(t *testing.T, hosts int) (s *swarm, f file, holders []*node, hidden []front) {
		s = startSwarmOf(t, 4, hosts, settings.DefaultDeadline, false)
		f = s.put(1000)
		holders = s.awaitWhole(f)
		time.Sleep(2 * s.deadline.Grace()) // for the group to be sealed
		for _, h := range holders[1:] {
			hidden = append(hidden, s.putFrontOn(h))
			hidden[len(hidden)-1].refusePingsOf(func(id identity.ID) bool { return id == s.keeper.self.ID() })
		}
		return s, f, holders, hidden
	}
	simtest.RunNamed(t, "onto free hosts", func(t *testing.T) {
		s, f, holders, _ := start(t, 8)
		holders[0].stop()
		s.must(s.refilledInTime(f, time.Now(), holders[0]))
	})
	simtest.RunNamed(t, "and with none the file is not called lost", func(t *testing.T) {
		s, f, _, hidden := start(t, 4)
		calledLostWithin := func(limit time.Duration) bool {
			for began := time.Now(); time.Since(began) < limit; time.Sleep(s.deadline.Beat()) {
				if report, err := s.client.Stat(t.Context(), f.cid); err == nil && report.State == api.FileLost {
					return true
				}
			}
			return false
		}
		if calledLostWithin(trueDeadline) {
			t.Error("a file that can be read is called lost")
		}
		s.keeper.stop()
		if s.start(s.keeper); calledLostWithin(trueDeadline) {
			t.Error("after a restart, a file that can be read is called lost")
		}
		s.must(s.client.Get(t.Context(), f.cid, io.Discard))
		for _, h := range hidden {
			api.Echo.Handle(h.Server, func(context.Context, rpc.Caller, rpc.None) (rpc.None, error) { return rpc.None{}, io.EOF })
		}
		if !calledLostWithin(s.deadline.Move()) {
			report, err := s.client.Stat(t.Context(), f.cid)
			t.Errorf("nobody reaches the hosts, and stat says %+v (%v)", report, err)
		}
	})
	simtest.RunNamed(t, "by a keeper that has restarted since they were given up", func(t *testing.T) {
		s, f, holders, _ := start(t, 8)
		free := s.hostsBut(holders...)
		stop(free...)
		time.Sleep(trueDeadline)
		s.keeper.stop()
		s.start(s.keeper)
		for _, h := range free {
			s.start(h)
		}
		s.must(s.refilledInTime(f, time.Now(), holders[1:]...))
	})
}
