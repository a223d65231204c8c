package keeper_test

import (
	"bytes"
	"context"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// addKeeper starts a keeper that is no member of etcd, and waits until it works.
func (s *swarm) addKeeper() *node {
	ip, _, _ := net.SplitHostPort(s.keeper.addr)
	k := s.newNode(s.network.Keeper(), net.JoinHostPort(ip, "0"))
	k.run = s.runKeeper(k, s.cluster)
	s.start(k)
	s.await("the second keeper to work", func() bool { return s.isWorking(k) })
	return k
}

// isWorking reports whether the first keeper sends clients to k.
func (s *swarm) isWorking(k *node) bool {
	welcome, err := api.Hello.Do(s.Context(), rpctest.Client(s.T, s.operator), s.keeper.peer(), rpc.None{})
	s.must(err)
	return slices.Contains(welcome.Keepers, k.peer())
}

func warns(status client.SwarmReport, words string) bool {
	return slices.ContainsFunc(status.Warnings, func(w string) bool { return strings.Contains(w, words) })
}

func (s *swarm) awaitWarning(words string) (status client.SwarmReport) {
	s.Helper()
	s.await("a warning with "+words, func() bool {
		status, _ = s.client.Status(s.Context())
		return warns(status, words)
	})
	return status
}

// fillEtcd raises the alarm that etcd raises at its quota. It does so in no member's name, since
// the database has room, and a member would lift its own alarm within two beats.
func (s *swarm) fillEtcd() {
	etcd, err := quorum.Dial(quorum.Config{
		Self: s.keeper.self, Client: rpctest.Client(s.T, s.keeper.self), Members: s.members, Deadline: quorumtest.Deadline,
	}, nil)
	s.must(err)
	defer etcd.Close()
	const noMember = 1
	s.await("the alarm to be raised", func() bool { // This client hangs up on a member that is slow.
		_, err = etcdserverpb.NewMaintenanceClient(etcd.ActiveConnection()).Alarm(s.Context(), &etcdserverpb.AlarmRequest{
			Action: etcdserverpb.AlarmRequest_ACTIVATE, Alarm: etcdserverpb.AlarmType_NOSPACE, MemberID: noMember,
		})
		return err == nil
	})
}

func TestAtTheQuotaOfEtcdLossesAreCountedAndTheQuotaIsBlamed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(1000)
		holders := s.awaitWhole(f)
		s.standIn.SetFull(true)
		holders[0].stop()
		s.deleteShelves(holders[1])

		if status := s.awaitWarning("quota"); status.Storing {
			t.Error("status says that stores are taken")
		}
		s.await("both losses to be counted", func() bool {
			status, _ := s.client.Status(t.Context())
			return status.SlotsLost == 2
		})
		if status := s.awaitWarning("overdue"); !strings.Contains(status.Warnings[0], "quota") || warns(status, "network") {
			t.Errorf("status blames something else: %q", status.Warnings)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if _, err := s.client.Put(ctx, bytes.NewReader(random(10)), 10); err == nil || !strings.Contains(err.Error(), "quota") {
			t.Errorf("put: %v", err)
		}

		// The runbook's cure.
		s.keeper.stop()
		s.standIn.SetFull(false)
		s.start(s.keeper)
		s.awaitWhole(f, holders[0])
	})
}

// A session begins with a write, so a keeper that is held up at the quota gets only a read-only one.
func TestAtTheQuotaOfEtcdAKeeperThatLostItsSessionCountsLosses(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(1000)
		holders := s.awaitWhole(f)
		s.standIn.SetFull(true)
		s.awaitWarning("quota")
		s.keeper.etcd.SetRunning(false)
		s.awaitWarning("has no session")
		s.keeper.etcd.SetRunning(true)
		holders[0].stop()
		time.Sleep(time.Duration(s.deadline))

		if status := s.awaitWarning("quota"); status.SlotsLost == 0 || status.Storing {
			t.Errorf("a deadline after a host went, status is %+v", status)
		}
		s.standIn.SetFull(false)
		s.awaitWhole(f, holders[0])
	})
}

// Each then looks after all hosts, and they must share the work again afterwards.
func TestAtTheQuotaOfEtcdEveryKeeperThatLostItsSessionCountsLosses(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		second := s.addKeeper()
		f := s.put(1000)
		holders := s.awaitWhole(f)
		s.standIn.SetFull(true)
		s.awaitWarning("quota")
		s.keeper.etcd.SetRunning(false)
		s.awaitWarning("has no session")
		s.keeper.etcd.SetRunning(true)
		holders[0].stop()
		s.deleteShelves(holders[1])
		for _, k := range []*node{s.keeper, second} {
			s.await("both losses to be counted", func() bool {
				status, _ := api.Status.Do(t.Context(), rpctest.Client(t, s.operator), k.peer(), rpc.None{})
				return status.SlotsLost == 2 && warns(status, "quota")
			})
		}
		s.standIn.SetFull(false)
		s.awaitWhole(f, holders[0])
		s.await("both to work", func() bool { return s.isWorking(second) })
	})
}

// This runs in real time, since the cure is what a real etcd does as it starts.
// A busy machine may cost the keeper its session, so nothing here depends on that.
func TestARestartLiftsTheAlarmThatEtcdRaisesAtItsQuota(t *testing.T) {
	s := newSwarm(t)
	f := s.put(1000)
	holders := s.awaitWhole(f)
	s.fillEtcd()
	holders[0].stop()
	s.deleteShelves(holders[1])
	if status := s.awaitWarning("quota"); status.Storing {
		t.Error("status says that stores are taken")
	}

	s.keeper.stop()
	s.start(s.keeper)
	s.awaitWhole(f, holders[0])
}

func TestAKeeperWhoseDiskFailsGivesUpItsWorkAndTakesItBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmInFolders(t)
		second := s.addKeeper()
		lists := filepath.Join(second.dir, "index")
		s.must(os.Rename(lists, lists+".away"))
		s.must(os.WriteFile(lists, nil, 0o600))
		if status := s.awaitWarning("disk"); !warns(status, second.addr) {
			t.Errorf("no warning names the keeper: %q", status.Warnings)
		}
		s.await("it to give up its work", func() bool { return !s.isWorking(second) })

		s.must(os.Remove(lists))
		s.must(os.Rename(lists+".away", lists))
		s.await("it to take its work back", func() bool { return s.isWorking(second) })
	})
}

func TestAKeeperThatKeepsRestartingHoldsUpNoRepair(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		second := s.addKeeper()
		keepers := []identity.ID{s.keeper.self.ID(), second.self.ID()}
		var f file
		var dead *node
		for tries := 0; dead == nil; tries++ {
			if tries > 0 { // None of the file's hosts was the second keeper's.
				second.stop()
				second = s.addKeeper()
				keepers[1] = second.self.ID()
			}
			f = s.put(1000)
			for _, h := range s.awaitWhole(f) {
				if id := h.self.ID(); identity.First(id[:], keepers) == keepers[1] {
					dead = h
				}
			}
		}
		dead.stop()
		s.await("the dead host's slot to move", func() bool {
			second.stop()
			s.start(second)
			time.Sleep(quorumtest.Deadline.Grace() / 3)
			return !slices.ContainsFunc(s.holders(f), func(h *node) bool { return h == nil || h == dead })
		})
		s.awaitWarning("keeps restarting")
	})
}

// No cause is named here: the keeper is sound, and cannot know why nobody answers.
func TestStatusWarnsOfOldProofsAndOldLossesThoughItsOnlyKeeperKeepsRestarting(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		for _, h := range s.awaitWhole(s.put(1000)) {
			h.stop()
		}
		s.await("a warning of overdue proofs", func() bool {
			s.keeper.stop()
			s.start(s.keeper)
			var status client.SwarmReport
			s.await("a session", func() bool { status, _ = s.client.Status(t.Context()); return status.Keepers == 1 })
			time.Sleep(quorumtest.Deadline.Grace() / 2)
			status, _ = s.client.Status(t.Context())
			return warns(status, "overdue")
		})
	})
}

func TestStatusWarnsOfALossThatIsNotRepaired(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		holders := s.awaitWhole(s.put(1000))
		for _, h := range s.hosts {
			if h == holders[0] || !slices.Contains(holders, h) {
				h.stop() // so that no host is free to take the slot
			}
		}
		if status := s.awaitWarning("oldest loss"); status.SlotsLost != 1 {
			t.Errorf("%d slots are lost", status.SlotsLost)
		}
	})
}

func TestAKeeperWithoutAQuorumSaysWhatItKnows(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.addKeeper()
		s.client = s.clientOf(s.operator) // which learns of both keepers
		s.put(1000)
		s.await("both keepers to know of the file", func() bool {
			status, _ := s.client.Status(t.Context())
			return status.Files == 1 && status.Complete
		})
		s.keeper.stop()
		if status := s.awaitWarning("no session"); status.Files != 1 || len(status.Hosts) != len(s.hosts) || status.Complete || status.Storing {
			t.Errorf("status is %+v", status)
		}
	})
}

func TestAnOrdinaryRestartRaisesNoWarning(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(1000)
		// Longer than the limit on a proof, so that a date that stood still would show.
		for end := time.Now().Add(2 * quorumtest.Deadline.ProofLimit()); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			s.wantCalm()
		}
		s.keeper.stop()
		s.start(s.keeper)
		s.await("a session", func() bool { status, _ := s.client.Status(t.Context()); return status.Storing })
		s.wantCalm()
		s.awaitWhole(f)
		s.wantCalm()
	})
}

func (s *swarm) wantCalm() {
	s.Helper()
	if status, _ := s.client.Status(s.Context()); warns(status, "overdue") || warns(status, "oldest loss") {
		s.Fatalf("status warns: %q", status.Warnings)
	}
}

// Every one of its shelves is given up for lost, so it is asked for no proof that could end its run of stalls.
func TestAHostThatStalledOnEveryShelfIsGoodAgainThoughItsSeatsCannotMove(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		stop(s.spare...)
		for _, h := range s.spare {
			s.await("a spare host to be gone", func() bool { return s.standing(h) == api.Gone })
		}
		const shelves = 40
		for range shelves - 1 {
			s.put(ownGroup)
		}
		front := s.putFrontOn(s.holders[0])
		front.proxy.Behave(liar.Conduct{Vice: liar.Stall})
		s.await("the host to be gone", func() bool { return s.standing(s.holders[0]) == api.Gone })
		time.Sleep(time.Duration(s.deadline))
		s.awaitStatus("the losses", func(r api.SwarmReport) bool { return r.SlotsLost == shelves })
		front.proxy.Behave(liar.Conduct{})
		s.awaitStatus("the repairs", func(r api.SwarmReport) bool { return r.SlotsLost == 0 })
		s.put(ownGroup)
	})
}
