package members_test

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
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestKeepersThatAloneMissMostHostsDeclareNoneGone(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		survivor := s.AwaitWhole(s.Put(3 << 20))[0]
		for range 5 {
			s.Put(3 << 20)
		}
		s.AddKeeper()
		for _, h := range s.Hosts {
			if h != survivor {
				s.HideFromKeepers(h)
			}
		}
		warned, end := false, time.Now().Add(3*quorumtest.Deadline.Grace())
		s.AwaitStatus("three graces and a warning", func(r api.SwarmReport) bool {
			if slices.ContainsFunc(r.Hosts, func(h api.HostReport) bool { return h.Standing == api.Gone && h.Shelves > 0 }) {
				t.Fatalf("hosts that another host reaches are gone: %v", r.Hosts)
			}
			warned = warned || rig.Warns(r, "cannot reach many of its hosts") && rig.Warns(r, "not been declared gone")
			return warned && time.Now().After(end)
		})
	})
}

// They look like hosts that their keeper alone cannot reach.
func TestKeysThatIgnoreTheirKeeperHoldUpNoRepair(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(3 << 20)
		for i := range 20 {
			self, ip := s.Network.Anyone(), netip.AddrFrom4([4]byte{127, 255, 0, byte(1 + i)})
			stranger, c := rpctest.Start(t, self), rpc.NewClient(self, rpc.ClientOptions{Dial: s.DialFrom(ip)})
			defer c.Close()
			var joined atomic.Bool
			api.Ping.Handle(stranger.Server, func(context.Context, rpc.Caller, api.PingRequest) (api.PingReply, error) {
				if joined.Load() {
					return api.PingReply{}, rpc.Errorf(rpc.Unavailable, "no")
				}
				return api.PingReply{Boot: 1}, nil
			})
			api.Echo.Handle(stranger.Server, func(context.Context, rpc.Caller, rpc.None) (rpc.None, error) { return rpc.None{}, nil })
			s.Join(c, api.JoinRequest{Addr: stranger.Peer.Addr})
			joined.Store(true)
		}
		dead := s.AwaitWhole(f)[0]
		dead.Stop()
		s.AwaitWhole(f, dead)
	})
}

func TestHostsWithOverAThirdOfTheSeatsThatAnswerOnlyProbersAreReplaced(t *testing.T) {
	t.Parallel()
	start := func(t *testing.T) rig.Stored {
		s := rig.StoreIn(rig.NewSwarmWith(t, settings.DefaultDeadline))
		for _, h := range s.Most {
			s.HideFromKeepers(h)
		}
		return s
	}
	simtest.RunNamed(t, "under one keeper", func(t *testing.T) {
		s := start(t)
		s.Must(s.RefilledInTime(s.F, time.Now(), s.Most...))
	})
	simtest.RunNamed(t, "while the keeper keeps restarting", func(t *testing.T) {
		s := start(t)
		if !s.RestartKeeperUntil(rig.TrueDeadline, func() bool { return s.IsWholeWithout(s.F, s.Most...) }) {
			t.Error("the slots are not rebuilt in a deadline")
		}
	})
}

func TestDeadHostsAreReplacedThoughProbersSayThatTheyReachThem(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StoreIn(rig.NewSwarmWith(t, settings.DefaultDeadline))
		liar := s.Holders[s.Code.N-1]
		api.PingProbe.Handle(s.PutFrontOn(liar).Server, func(_ context.Context, _ rpc.Caller, req api.PingProbeRequest) ([]bool, error) {
			return slices.Repeat([]bool{true}, len(req.Hosts)), nil
		})
		s.AwaitGoodHosts()
		rig.Stop(s.Most...)
		s.Must(s.RefilledInTime(s.F, time.Now(), s.Most...))
	})
}

func TestKeepersThatAreCutOffFromMostHostsForHoursBanNobodyAndLoseNothing(t *testing.T) {
	t.Parallel()
	for name, inReach := range map[string]int{"most": 3, "all": 0} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewSwarmWith(t, settings.DefaultDeadline)
			s.AddKeeperAt(rig.KeeperIP)
			var hidden []netip.Addr
			for i, h := range s.Hosts {
				ip := netip.AddrFrom4([4]byte{127, 0, byte(1 + i), 1})
				if s.MoveTo(h, ip); i >= inReach {
					hidden = append(hidden, ip)
				}
			}
			s.AwaitGoodHosts()
			files := []rig.File{s.Put(1000), s.Put(rig.OwnGroup), s.Put(rig.OwnGroup)}
			before := s.AwaitWhole(files[0])

			heal := simtest.Network(t).Cut([]netip.Addr{netip.MustParseAddrPort(s.Keeper.Addr).Addr(), rig.KeeperIP}, hidden)
			time.Sleep(3 * time.Hour)
			heal()
			time.Sleep(rig.TrueDeadline)
			for i, h := range s.Hosts {
				if got := s.Standing(h); got != api.Good {
					t.Errorf("host %d is %v, a deadline after the cut", i, got)
				}
			}
			for i, f := range files {
				if !s.IsWholeWithout(f) {
					t.Errorf("file %d is not whole, a deadline after the cut", i)
				}
				s.Must(s.Client.Get(t.Context(), f.Cid, io.Discard))
			}
			after := s.AwaitWhole(files[0])
			if inReach == 0 && !slices.Equal(before, after) {
				t.Error("seats have moved, though no keeper reached any host")
			}
			after[0].Stop()
			s.Must(s.RefilledInTime(files[0], time.Now(), after[0]))
		})
	}
}

func TestAShelfIsRebuiltFromHoldersThatOnlyOtherHostsReach(t *testing.T) {
	t.Parallel()
	start := func(t *testing.T, hosts int) (s *rig.Swarm, f rig.File, holders []*rig.Node, hidden []rig.Front) {
		s = rig.StartSwarmOf(t, 4, hosts, settings.DefaultDeadline, false)
		f = s.Put(1000)
		holders = s.AwaitWhole(f)
		time.Sleep(2 * s.Deadline.Grace()) // for the group to be sealed
		for _, h := range holders[1:] {
			hidden = append(hidden, s.PutFrontOn(h))
			hidden[len(hidden)-1].RefusePingsOf(func(id identity.ID) bool { return id == s.Keeper.Self.ID() })
		}
		return s, f, holders, hidden
	}
	simtest.RunNamed(t, "onto free hosts", func(t *testing.T) {
		s, f, holders, _ := start(t, 8)
		holders[0].Stop()
		s.Must(s.RefilledInTime(f, time.Now(), holders[0]))
	})
	simtest.RunNamed(t, "and with none the file is not called lost", func(t *testing.T) {
		s, f, _, hidden := start(t, 4)
		calledLostWithin := func(limit time.Duration) bool {
			for began := time.Now(); time.Since(began) < limit; time.Sleep(s.Deadline.Beat()) {
				if report, err := s.Client.Stat(t.Context(), f.Cid); err == nil && report.State == api.FileLost {
					return true
				}
			}
			return false
		}
		if calledLostWithin(rig.TrueDeadline) {
			t.Error("a file that can be read is called lost")
		}
		s.Keeper.Stop()
		if s.Start(s.Keeper); calledLostWithin(rig.TrueDeadline) {
			t.Error("after a restart, a file that can be read is called lost")
		}
		s.Must(s.Client.Get(t.Context(), f.Cid, io.Discard))
		for _, h := range hidden {
			api.Echo.Handle(h.Server, func(context.Context, rpc.Caller, rpc.None) (rpc.None, error) { return rpc.None{}, io.EOF })
		}
		if !calledLostWithin(s.Deadline.Move()) {
			report, err := s.Client.Stat(t.Context(), f.Cid)
			t.Errorf("nobody reaches the hosts, and stat says %+v (%v)", report, err)
		}
	})
	simtest.RunNamed(t, "by a keeper that has restarted since they were given up", func(t *testing.T) {
		s, f, holders, _ := start(t, 8)
		free := s.HostsBut(holders...)
		rig.Stop(free...)
		time.Sleep(rig.TrueDeadline)
		s.Keeper.Stop()
		s.Start(s.Keeper)
		for _, h := range free {
			s.Start(h)
		}
		s.Must(s.RefilledInTime(f, time.Now(), holders[1:]...))
	})
}
