package trash_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// These tests are of B5011: the room for repairs was old trash, which gives way only on the keepers' word.

// ageTrash restarts some hosts, with their trash past its day and short of its week.
func ageTrash(s *rig.Swarm, hosts ...*rig.Node) {
	for _, h := range hosts {
		h.Stop()
		for _, name := range s.FilesOn(h, ".trash") {
			stem, _, _ := strings.Cut(name, ".")
			s.Must(h.Files().Rename(name, fmt.Sprintf("%s.old.%d.trash", stem, 2*s.Deadline.Day()/time.Second)))
		}
		s.Start(h)
	}
}

// outages has each of some hosts away in turn, until its seats have moved.
func outages(s *rig.Swarm, hosts ...*rig.Node) {
	for _, h := range hosts {
		h.Stop()
		time.Sleep(2 * s.Deadline.Grace())
		s.Start(h)
		time.Sleep(s.Deadline.Grace())
	}
}

// newOldAndFull returns a swarm of two keepers whose hosts had an outage each two days ago, and that has since been filled.
func newOldAndFull(t *testing.T) (s *rig.Swarm, plain *rig.Node) {
	s = rig.NewSwarm(t)
	s.AddHosts(5)
	plain = s.AddKeeper()
	s.LimitSpace(12<<20, s.Hosts...)
	for range 7 {
		s.Put(rig.OwnGroup)
	}
	outages(s, s.Hosts...)
	ageTrash(s, s.Hosts...)
	time.Sleep(2 * s.Deadline.Grace())
	s.Fill()
	time.Sleep(2 * s.Deadline.Grace())
	return s, plain
}

func TestAnOldAndFullSwarmHealsThoughNoTrashCanGo(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(s *rig.Swarm, plain *rig.Node){
		"the second keeper is down": func(s *rig.Swarm, plain *rig.Node) {
			plain.Stop()
			time.Sleep(time.Duration(s.Deadline))
			slices.MaxFunc(s.Hosts, func(a, b *rig.Node) int { return len(s.ShelvesOn(a)) - len(s.ShelvesOn(b)) }).Stop()
		},
		"the keepers restart and wait for hosts": func(s *rig.Swarm, plain *rig.Node) {
			slices.SortFunc(s.Hosts, func(a, b *rig.Node) int { return len(s.ShelvesOn(b)) - len(s.ShelvesOn(a)) })
			rig.Stop(s.Keeper, plain, s.Hosts[0], s.Hosts[1])
			s.StartEach([]*rig.Node{s.Keeper, plain})
		},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s, plain := newOldAndFull(t)
			fault(s, plain)
			time.Sleep(2 * time.Duration(s.Deadline))
			if r := s.AnyStatus(); r.SlotsLost > 0 {
				t.Errorf("%d slots are still lost, with %d bytes free: %q", r.SlotsLost, r.BytesFree, r.Warnings)
			}
		})
	}
}

// Their space is lowered to what they take, so no store has been refused, and no rebuild has asked for room.
func TestAHostThatIsFullOfOldTrashEmptiesItsReserve(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		old := s.Holders[0]
		s.HandOver(old)
		ageTrash(s.Swarm, old)
		time.Sleep(time.Duration(s.Deadline))
		if len(s.FilesOn(old, ".trash")) == 0 {
			t.Fatal("the trash has gone from a host with ample room")
		}
		s.LimitSpace(old.Memory.Files.Used()*3/2, old)
		s.AwaitTrash(0, old)
	})
}

func TestStatusSaysWhyOldTrashKeepsItsRoom(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		plain := s.AddKeeper()
		s.LimitSpace(14<<20, s.Hosts...)
		s.Fill()
		outages(s, s.Hosts[:4]...)
		plain.Stop()
		ageTrash(s, s.Hosts...)
		time.Sleep(time.Duration(s.Deadline))
		held := s.AnyStatus()
		if !rig.Warns(held, "too few keepers answer") || rig.Warns(held, "keep restarts short") {
			t.Errorf("the warnings are %q", held.Warnings)
		}
		s.Start(plain)
		time.Sleep(time.Duration(s.Deadline))
		if r := s.AnyStatus(); r.BytesFree <= held.BytesFree || rig.Warns(r, "trash") {
			t.Errorf("%d bytes were free, and %d with both keepers; the warnings are %q", held.BytesFree, r.BytesFree, r.Warnings)
		}
	})
}

func TestKeepersThatWaitForHostsReleaseOnlyTheTrashOfGroupsThatAreWhole(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.AwaitIndexed(s.F)
		old, shelf := s.Holders[0], s.ShelfOf(s.F, 0)
		holders := s.HandOver(old)
		spare := s.HostsBut(append(holders, old)...)
		rig.Stop(append(spare, s.Keeper, holders[1], holders[2])...)
		s.Start(s.Keeper)
		time.Sleep(2 * time.Duration(s.Deadline))
		want := func(need api.Need, shelf group.ShelfID) {
			t.Helper()
			if r, got := s.AnyStatus(), s.NeedOfTrash(old, shelf); r.Complete || got != need {
				t.Errorf("the need is %d, and not %d; the wait is over: %v; %d slots are lost", got, need, r.Complete, r.SlotsLost)
			}
		}
		want(api.Needed, shelf)
		s.StartEach(spare)
		time.Sleep(2 * time.Duration(s.Deadline))
		want(api.Unneeded, shelf)
		want(api.Needed, group.ShelfID{Group: group.ID{1}})
	})
}
