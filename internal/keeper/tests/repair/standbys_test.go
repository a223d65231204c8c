package repair_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/shelves"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"go.etcd.io/etcd/client/v3"
)

func TestTwoHostsThatAreAwayInTurnShareOneSeatWithNoRebuild(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		standby, holder := s.CoverFor()
		others := s.CountOrders(s.HostsBut(standby, holder))
		for round := range 4 {
			if n := s.StandbysOf(standby); n != 1 || s.StandbysOf(holder) != 0 {
				t.Fatalf("in round %d the host that was away has %d standbys", round, n)
			} else if n := s.AnyStatus().Standbys; n != 1 {
				t.Fatalf("in round %d status counts %d standbys", round, n)
			}
			if round == 2 {
				s.RestartAndSettle()
			}
			if s.Replace(holder) != standby || others.Load() > 0 {
				t.Fatalf("in round %d other hosts got %d orders", round, others.Load())
			}
			s.Start(holder)
			s.AwaitTrash(1, holder)
			standby, holder = holder, standby
		}
		rig.Stop(s.Holders[2:]...)
		s.AwaitFile(s.F)
	})
}

func TestAStandbyIsSeatedThoughNoOtherShelfCanBeRead(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		standby, cover := s.CoverFor()
		for _, h := range s.Holders[1:] {
			s.PutFrontOn(h).OnRead(func(_ context.Context, caller rpc.Caller) error {
				if caller.ID == standby.Self.ID() {
					return rpc.Errorf(rpc.Unavailable, "not for this host")
				}
				return nil
			})
		}
		if s.Replace(cover) != standby {
			t.Error("another host has the seat")
		}
	})
}

func TestAStandbyThatHasRottedIsMendedBeforeItIsSeated(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		standby, cover := s.CoverFor()
		s.Overwrite(standby, s.FilesOn(standby, ".trash")[0], shelf.SlotsAt+rig.OwnGroup/4, rig.Random(64))
		if s.Replace(cover) != standby {
			t.Fatal("another host has the seat")
		}
		rig.Stop(s.Holders[2:]...)
		rig.Stop(s.Spare...)
		s.WantReadNow(s.F)
	})
}

func TestAStandbyThatFailsLeavesTheSeatToARebuildWithinTheDeadline(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(rig.Front){
		"it forges its proof": func(f rig.Front) { f.Proxy.Behave(liar.Conduct{Vice: liar.Forge}) },
		"it never proves":     func(f rig.Front) { f.Proxy.Behave(liar.Conduct{Vice: liar.Stall}) },
		"it is always busy":   func(f rig.Front) { f.RefuseRebuilds(rpc.Errorf(rpc.Busy, "not now")) },
		"it never finishes": func(f rig.Front) {
			api.AwaitRebuild.Handle(f.Server, func(context.Context, rpc.Caller, api.RebuildWait) (api.Progress, error) {
				return api.Progress{Bytes: 1}, nil
			})
		},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewStored(t)
			standby, cover := s.CoverFor()
			spoil(s.PutFrontOn(standby))
			if s.StandbysOf(standby) != 1 || s.Replace(cover) == standby {
				t.Error("it was no standby, or has the seat")
			}
		})
	}
}

func TestOnlyAbsenceOrSlownessMakesAStandby(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		lose     func(rig.Stored, *rig.Node) (mend func())
		standbys int
	}{
		"an unanswered challenge": {behaving(liar.Stall), 1},
		"a forged proof":          {behaving(liar.Forge), 0},
		"reads that never end":    {behaving(liar.Trickle), 0},
		"wrong bytes to readers":  {behaving(liar.Garble), 0},
		"a leave that is called off": {func(s rig.Stored, h *rig.Node) func() {
			restart := func(leaving bool) { h.Stop(); h.Leaving = leaving; s.Start(h) }
			restart(true)
			return func() { restart(false) }
		}, 0},
		"damage": {func(s rig.Stored, h *rig.Node) func() {
			s.Overwrite(h, s.ShelvesOn(h)[0], shelf.SlotsAt+4096, rig.Random(rig.OwnGroup/4))
			return func() {}
		}, 0},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewStored(t)
			old := s.Holders[0]
			mend := c.lose(s, old)
			s.AwaitWhole(s.F, old)
			mend()
			time.Sleep(2 * time.Duration(s.Deadline))
			if len(s.FilesOn(old, ".trash"))+len(s.ShelvesOn(old)) != 1 || s.StandbysOf(old) != c.standbys {
				t.Errorf("it has %d standbys, and the trash %v", s.StandbysOf(old), s.FilesOn(old, ".trash"))
			}
		})
	}
}

func behaving(vice liar.Vice) func(rig.Stored, *rig.Node) func() {
	return func(s rig.Stored, h *rig.Node) func() {
		f := s.PutFrontOn(h)
		f.Proxy.Behave(liar.Conduct{Vice: vice})
		return func() { f.Proxy.Behave(liar.Conduct{}) }
	}
}

func TestAStandbyThatHasLeftTheTrashIsForgotten(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		standby, _ := s.CoverFor()
		s.AgeTrash(standby)
		s.Start(standby)
		s.AwaitTrash(0, standby)
		s.Await("its row to go", func() bool { return s.StandbysOf(standby) == 0 })
	})
}

func TestAStolenKeysLabelMakesNoStandby(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		own, _ := s.CopyAsThief(s.Network.Keeper())
		time.Sleep(time.Duration(s.Deadline))
		if s.StandbysOf(own) != 0 {
			t.Error("the thief's host stands by")
		}
	})
}

// A thief that can write to etcd could as well write the seat. The admin undoes both with the same order.
func TestStandbysThatAThiefHasWrittenEndWithTheOrderToUntrash(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		thief := s.Network.Keeper()
		own, id := s.CopyAsThief(thief)
		etcd, key := s.StandIn.Client(simtest.Sockets(t, simtest.Loopback)), "y"+string(id.Group[:])
		var rows shelves.Table
		for num := range len(s.Hosts) {
			rows = rows.With(0, group.HostNum(num+1), shelves.Standby)
		}
		_, err := etcd.Txn(t.Context()).Then(clientv3.OpPut(key, catalog.WithChecksum(key, codec.MustMarshal(map[int]any{1: rows})))).Commit()
		s.Must(err)
		time.Sleep(time.Duration(s.Deadline))
		if s.StandbysOf(own) != 1 || !slices.Equal(s.AwaitWhole(s.F), s.Holders) {
			t.Fatal("the thief's row was not taken, or has moved a sound seat")
		}
		s.Remove(thief)
		s.Untrash()
		for range 4 {
			if time.Sleep(s.Deadline.Grace()); slices.ContainsFunc(s.Hosts, func(h *rig.Node) bool { return s.StandbysOf(h) > 0 }) {
				t.Fatal("a host still stands by")
			}
		}
	})
}
