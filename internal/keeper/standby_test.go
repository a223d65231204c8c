package keeper_test

import (
	"context"
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/shelves"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// standbysOf returns how many standbys the keeper tells a host that it has.
func (s *swarm) standbysOf(h *node) int {
	account, err := api.AccountOf.Do(s.Context(), rpctest.Client(s.T, h.self), s.keeper.peer(), api.AccountRequest{})
	s.must(err)
	return account.Standbys
}

// coverFor has the first seat's holder be away until another has the seat, and waits until its shelf is in its trash.
func (s stored) coverFor() (standby, cover *node) {
	standby = s.holders[0]
	standby.stop()
	cover = s.awaitWhole(s.f, standby)[0]
	s.start(standby)
	s.awaitTrash(1, standby)
	return standby, cover
}

// replace stops the first seat's holder, and returns the next one, which must come within the deadline.
func (s stored) replace(holder *node) *node {
	s.Helper()
	holder.stop()
	began := time.Now()
	next := s.awaitWhole(s.f, holder)[0]
	if took := time.Since(began); took > time.Duration(s.deadline) {
		s.Errorf("the repair took %v", took)
	}
	return next
}

func TestTwoHostsThatAreAwayInTurnShareOneSeatWithNoRebuild(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		standby, holder := s.coverFor()
		others := s.countOrders(s.hostsBut(standby, holder))
		for round := range 4 {
			if n := s.standbysOf(standby); n != 1 || s.standbysOf(holder) != 0 {
				t.Fatalf("in round %d the host that was away has %d standbys", round, n)
			} else if n := s.anyStatus().Standbys; n != 1 {
				t.Fatalf("in round %d status counts %d standbys", round, n)
			}
			if round == 2 {
				s.restartAndSettle()
			}
			if s.replace(holder) != standby || others.Load() > 0 {
				t.Fatalf("in round %d other hosts got %d orders", round, others.Load())
			}
			s.start(holder)
			s.awaitTrash(1, holder)
			standby, holder = holder, standby
		}
		stop(s.holders[2:]...)
		s.awaitFile(s.f)
	})
}

func TestAStandbyIsSeatedThoughNoOtherShelfCanBeRead(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		standby, cover := s.coverFor()
		for _, h := range s.holders[1:] {
			s.putFrontOn(h).onRead(func(_ context.Context, caller rpc.Caller) error {
				if caller.ID == standby.self.ID() {
					return rpc.Errorf(rpc.Unavailable, "not for this host")
				}
				return nil
			})
		}
		if s.replace(cover) != standby {
			t.Error("another host has the seat")
		}
	})
}

func TestAStandbyThatHasRottedIsMendedBeforeItIsSeated(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		standby, cover := s.coverFor()
		s.overwrite(standby, s.filesOn(standby, ".trash")[0], shelf.SlotsAt+ownGroup/4, random(64))
		if s.replace(cover) != standby {
			t.Fatal("another host has the seat")
		}
		stop(s.holders[2:]...)
		stop(s.spare...)
		s.wantReadNow(s.f)
	})
}

func TestAStandbyThatFailsLeavesTheSeatToARebuildWithinTheDeadline(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(front){
		"it forges its proof": func(f front) { f.proxy.Behave(liar.Conduct{Vice: liar.Forge}) },
		"it never proves":     func(f front) { f.proxy.Behave(liar.Conduct{Vice: liar.Stall}) },
		"it is always busy":   func(f front) { f.refuseRebuilds(rpc.Errorf(rpc.Busy, "not now")) },
		"it never finishes": func(f front) {
			api.AwaitRebuild.Handle(f.Server, func(context.Context, rpc.Caller, api.RebuildWait) (api.Progress, error) {
				return api.Progress{Bytes: 1}, nil
			})
		},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newStored(t)
			standby, cover := s.coverFor()
			spoil(s.putFrontOn(standby))
			if s.standbysOf(standby) != 1 || s.replace(cover) == standby {
				t.Error("it was no standby, or has the seat")
			}
		})
	}
}

func TestOnlyAbsenceOrSlownessMakesAStandby(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		lose     func(stored, *node) (mend func())
		standbys int
	}{
		"an unanswered challenge": {behaving(liar.Stall), 1},
		"a forged proof":          {behaving(liar.Forge), 0},
		"reads that never end":    {behaving(liar.Trickle), 0},
		"wrong bytes to readers":  {behaving(liar.Garble), 0},
		"a leave that is called off": {func(s stored, h *node) func() {
			restart := func(leaving bool) { h.stop(); h.leaving = leaving; s.start(h) }
			restart(true)
			return func() { restart(false) }
		}, 0},
		"damage": {func(s stored, h *node) func() {
			s.overwrite(h, s.shelvesOn(h)[0], shelf.SlotsAt+4096, random(ownGroup/4))
			return func() {}
		}, 0},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newStored(t)
			old := s.holders[0]
			mend := c.lose(s, old)
			s.awaitWhole(s.f, old)
			mend()
			time.Sleep(2 * time.Duration(s.deadline))
			if len(s.filesOn(old, ".trash"))+len(s.shelvesOn(old)) != 1 || s.standbysOf(old) != c.standbys {
				t.Errorf("it has %d standbys, and the trash %v", s.standbysOf(old), s.filesOn(old, ".trash"))
			}
		})
	}
}

func behaving(vice liar.Vice) func(stored, *node) func() {
	return func(s stored, h *node) func() {
		f := s.putFrontOn(h)
		f.proxy.Behave(liar.Conduct{Vice: vice})
		return func() { f.proxy.Behave(liar.Conduct{}) }
	}
}

func TestAStandbyThatHasLeftTheTrashIsForgotten(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		standby, _ := s.coverFor()
		s.ageTrash(standby)
		s.start(standby)
		s.awaitTrash(0, standby)
		s.await("its row to go", func() bool { return s.standbysOf(standby) == 0 })
	})
}

// copyAsThief has a key order a copy of the first seat's shelf on a host that has none.
func (s stored) copyAsThief(thief *identity.Self) (own *node, id group.ShelfID) {
	own, id = s.spare[0], s.shelfOf(s.f, 0)
	s.awaitSealed(s.holders[0], id)
	_, err := askAsKeeper(s.swarm, api.OpenShelf, own, identity.Sign(thief, group.Label{Mark: s.markOf(own), Shelf: id, Code: s.code, Host: own.self.ID(), Assigned: true}))
	s.must(err)
	_, err = askAsKeeper(s.swarm, api.CopySlots, own, api.CopyOrder{Shelf: id, Places: s.describe(s.holders[0], id).Places, From: s.holders[0].peer()})
	s.must(err)
	s.awaitTrash(1, own)
	return own, id
}

func TestAStolenKeysLabelMakesNoStandby(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		own, _ := s.copyAsThief(s.network.Keeper())
		time.Sleep(time.Duration(s.deadline))
		if s.standbysOf(own) != 0 {
			t.Error("the thief's host stands by")
		}
	})
}

// A thief that can write to etcd could as well write the seat. The admin undoes both with the same order.
func TestStandbysThatAThiefHasWrittenEndWithTheOrderToUntrash(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		thief := s.network.Keeper()
		own, id := s.copyAsThief(thief)
		etcd, key := s.standIn.Client(simtest.Sockets(t, simtest.Loopback)), "y"+string(id.Group[:])
		var rows shelves.Table
		for num := range len(s.hosts) {
			rows = rows.With(0, group.HostNum(num+1), shelves.Standby)
		}
		_, err := etcd.Txn(t.Context()).Then(clientv3.OpPut(key, catalog.WithChecksum(key, codec.MustMarshal(map[int]any{1: rows})))).Commit()
		s.must(err)
		time.Sleep(time.Duration(s.deadline))
		if s.standbysOf(own) != 1 || !slices.Equal(s.awaitWhole(s.f), s.holders) {
			t.Fatal("the thief's row was not taken, or has moved a sound seat")
		}
		s.remove(thief)
		s.untrash()
		for range 4 {
			if time.Sleep(s.deadline.Grace()); slices.ContainsFunc(s.hosts, func(h *node) bool { return s.standbysOf(h) > 0 }) {
				t.Fatal("a host still stands by")
			}
		}
	})
}
