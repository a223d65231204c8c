package repair_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"go.etcd.io/etcd/client/v3"
)

// redateGoneHosts dates their loss as a keeper would whose clock is ahead.
func redateGoneHosts(s *rig.Swarm, ahead time.Duration) {
	etcd := s.StandIn.Client(simtest.Sockets(s.T, simtest.Loopback))
	stream, err := etcd.GetStream(s.Context(), "h", clientv3.WithPrefix())
	s.Must(err)
	for part := range stream {
		for _, kv := range part.Kvs {
			var h catalog.Host
			if kv.Key[0] == 'h' && rig.DecodeRecord(kv.Value, &h) == nil && h.Standing == api.Gone {
				h.SinceMS = time.Now().Add(ahead).UnixMilli()
				key := string(kv.Key)
				_, err := etcd.Txn(s.Context()).Then(clientv3.OpPut(key, catalog.WithChecksum(key, codec.MustMarshal(h)))).Commit()
				s.Must(err)
			}
		}
	}
}

func TestALossThatAWrongClockDatedKeepsItsAgeAtAKeeperThatStartsLater(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]func(*rig.Swarm) *rig.Node{
		"the same": func(s *rig.Swarm) *rig.Node { rig.Stop(s.Keeper); return s.Start(s.Keeper) },
		"another":  (*rig.Swarm).AddKeeper,
		"another, which cannot call the first": func(s *rig.Swarm) *rig.Node {
			k := s.NewNode(s.Network.Keeper(), netip.AddrPortFrom(rig.KeeperIP, 0).String())
			k.Dial = s.DialAllBut(rig.KeeperIP, []string{s.Keeper.Addr})
			k.Run = s.RunKeeper(k, s.Cluster)
			return s.Start(k)
		},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.StartSwarmOf(t, 4, 4, quorumtest.Deadline, false)
			deadline := time.Duration(s.Deadline)
			rig.Stop(s.AwaitWhole(s.Put(3 << 20))[0])
			time.Sleep(deadline) // until its downtime is no longer written
			redateGoneHosts(s, 2*deadline)
			time.Sleep(2 * deadline)

			k, operator := start(s), rpctest.Client(t, s.Operator)
			time.Sleep(s.Deadline.Grace())
			status, err := api.Status.Do(t.Context(), operator, k.Peer(), rpc.None{})
			if s.Must(err); !rig.Warns(status, "oldest loss") {
				t.Errorf("the oldest loss is %v s old, and the warnings are %q", status.OldestLoss, status.Warnings)
			}
		})
	}
}

// B1312: the host may have erased its slot just after its last proof.
func TestStatusWarnsThatAGoneHostsSlotsMayHaveBeenLostForADeadline(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartSwarmOf(t, 4, 4, settings.DefaultDeadline, false)
		s.AwaitWhole(s.Put(1000))[0].Stop()
		time.Sleep(s.Deadline.Grace() + s.Deadline.Move())
		if r := s.AnyStatus(); r.SlotsLost == 0 || rig.Warns(r, "last proof") {
			t.Errorf("when most repairs have just ended, %d slots are lost, and status warns of %q", r.SlotsLost, r.Warnings)
		}
		time.Sleep(s.Deadline.Move())
		if r := s.AnyStatus(); !rig.Warns(r, "last proof") {
			t.Errorf("status warns of %q", r.Warnings)
		}
	})
}

func TestALossAgesWhileNoHostAnswersAndTheKeeperKeepsRestarting(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		s.AwaitWhole(s.Put(1000))
		rig.Stop(s.Hosts...)
		due := time.Now().Add(rig.TrueDeadline)
		s.RestartKeeperUntil(rig.TrueDeadline, func() bool { return false })
		time.Sleep(time.Until(due))
		if r := s.AnyStatus(); !rig.Warns(r, "oldest loss") {
			t.Errorf("after a deadline the oldest loss is %.0f s old", r.OldestLoss)
		}

		for _, h := range s.Hosts {
			s.Start(h)
		}
		time.Sleep(s.Deadline.Grace())
		rig.Stop(s.Hosts...)
		s.RestartKeeperUntil(s.Deadline.Grace(), func() bool { return false })
		if r := s.AnyStatus(); r.OldestLoss > s.Deadline.Grace().Seconds() {
			t.Errorf("a new outage is %.0f s old", r.OldestLoss)
		}
	})
}

// B1561: no prober confirms its silences, so it has no downtime to date them by.
func TestALossAgesWhileTheOnlyHostIsMostlyDownAndTheKeeperKeepsRestarting(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		host := s.AwaitWhole(s.Put(1000))[0]
		others := s.HostsBut(host)
		rig.Stop(others...)
		for began := time.Now(); time.Since(began) < rig.TrueDeadline; s.GoAndCome(host) {
			rig.Stop(s.Keeper, host)
			s.Start(s.Keeper)
		}
		rig.Stop(s.Keeper, host)
		for _, n := range append(others, s.Keeper) {
			s.Start(n)
		}
		s.GoAndCome(host)
		if r := s.AnyStatus(); !rig.Warns(r, "oldest loss") {
			t.Errorf("the oldest loss is %.0f s old", r.OldestLoss)
		}
	})
}

// B1311: each run of the keeper began the grace again.
func TestRestartsOfTheKeeperDoNotPutOffTheVerdictOnADeadHost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.DefaultDeadline)
		f := s.Put(1000)
		dead := s.AwaitWhole(f)[0]
		dead.Stop()
		if !s.RestartKeeperUntil(2*s.Deadline.Grace(), func() bool { return s.IsWholeWithout(f, dead) }) {
			t.Error("the host has its seat after two graces")
		}
	})
}

func TestTwoSilencesWithAnUnseenReturnBetweenThemAreNotTakenForOne(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StoreIn(rig.NewSwarmWith(t, settings.DefaultDeadline))
		s.Must(s.ReturnUnseenFor(s.Deadline.Unobserved()))
	})
}

// B1567: the new holder had never been down, so the loss was dated from its silence.
func TestALossKeepsItsDateIfItsNewHolderVanishesAtOnce(t *testing.T) {
	t.Parallel()
	for name, stays := range map[string]time.Duration{"at once": 0, "but not after a grace": settings.DefaultDeadline.Grace()} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.StartSwarmOf(t, 4, 5, settings.DefaultDeadline, false)
			f := s.Put(1000)
			holders := s.AwaitWhole(f)
			spare, lost := s.HostsBut(holders...)[0], time.Now()
			holders[0].Stop()
			s.Must(s.RefilledInTime(f, lost, holders[0]))
			time.Sleep(stays)
			spare.Stop()
			time.Sleep(time.Until(lost.Add(s.Deadline.LossLimit() + s.Deadline.Move())))
			if r := s.AnyStatus(); rig.Warns(r, "oldest loss") != (stays == 0) {
				t.Errorf("%v after the first loss, the oldest is %.0f s old", time.Since(lost), r.OldestLoss)
			}
		})
	}
}

func TestTwoSilencesAreNotJoinedAcrossAShortBreakOfTheKeeper(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StoreIn(rig.NewSwarmWith(t, settings.DefaultDeadline))
		s.Must(s.ReturnUnseenFor(s.Deadline.Unobserved() / 2))
	})
}

func TestTwoSilencesAreNotJoinedAcrossTheKeepersSecondBreak(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StoreIn(rig.NewSwarmWith(t, settings.DefaultDeadline))
		rig.Stop(s.Holders[0], s.Keeper)
		s.Start(s.Keeper)
		knownbug.Shows(t, "B2051", s.ReturnUnseenFor(s.Deadline.Unobserved()/2))
	})
}

// B175: the loss is young by its date, but a clock that was ahead would have given the same one.
func TestStatusWarnsOfALossFromBeforeATimeWithNoKeeper(t *testing.T) {
	const inherited = "when the keepers started"
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartSwarmOf(t, 4, 4, settings.DefaultDeadline, false)
		f := s.Put(1000)
		host := s.AwaitWhole(f)[0]
		lose := func() {
			time.Sleep(s.Deadline.Grace())
			host.Stop()
			time.Sleep(s.Deadline.Grace() + s.Deadline.Move())
			if r := s.AnyStatus(); r.SlotsLost == 0 || rig.Warns(r, inherited) {
				t.Errorf("the keeper has run throughout, %d slots are lost, and status warns of %q", r.SlotsLost, r.Warnings)
			}
		}
		lose()
		second := s.AddKeeper()
		time.Sleep(s.Deadline.Move())
		r, err := api.Status.Do(t.Context(), rpctest.Client(t, s.Operator), second.Peer(), rpc.None{})
		if s.Must(err); r.SlotsLost == 0 || rig.Warns(r, inherited) {
			t.Errorf("a keeper that has joined a running one counts %d slots, and warns of %q", r.SlotsLost, r.Warnings)
		}
		rig.Stop(s.Keeper, second)
		s.Start(s.Keeper)
		time.Sleep(s.Deadline.Grace() + s.Deadline.Move())
		if r := s.AnyStatus(); !rig.Warns(r, inherited) || rig.Warns(r, "oldest loss") {
			t.Errorf("after a restart status warns of %q", r.Warnings)
		}
		s.Start(host)
		s.AwaitAllWell(f)
		host = s.HostsBut(host)[0]
		lose()
	})
}

// A restart is the runbook's cure for a full catalog.
func TestALossThatAFullCatalogRefusedOutlivesItsOnlyKeeper(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(1 << 20)
		cheat := s.AwaitWhole(f)[0]
		complain := s.ComplainOf(f, 0, cheat)
		s.StandIn.SetFull(true)
		s.AwaitWarning("quota")
		s.Corrupt(cheat, liar.Conduct{Vice: liar.Trickle})
		s.AwaitStatus("an old loss", func(r api.SwarmReport) bool { complain(0); return r.SlotsLost > 0 && rig.Warns(r, "oldest loss") })

		s.Keeper.Stop()
		s.StandIn.SetFull(false)
		s.Start(s.Keeper)
		s.AwaitComplete()
		for end := time.Now().Add(s.Deadline.Grace()); time.Now().Before(end); time.Sleep(s.Deadline.Beat()) {
			if r := s.AwaitStatus("a status", rig.AnyReport); r.SlotsLost+int64(r.ComplaintsOverdue) == 0 && s.Holders(f)[0] == cheat {
				t.Fatalf("the host still has its seat, and status counts no loss and warns of %q", r.Warnings)
			}
		}
		s.AwaitWhole(f, cheat)
	})
}
