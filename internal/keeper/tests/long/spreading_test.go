package long_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAGroupIsSpreadOutOnceTheSwarmHasMoreMachines(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.Deadline(3*time.Second)) // a quarter of its day is 36 s
		f := s.Put(3 << 20)
		first := s.AwaitWhole(f)
		for i, h := range s.Hosts {
			if !slices.Contains(first, h) {
				h.Stop()
				h.Source = netip.AddrFrom4([4]byte{127, 0, 1, byte(1 + i)})
				h.Addr = netip.AddrPortFrom(h.Source, 0).String()
				s.Start(h)
			}
		}
		time.Sleep(s.Deadline.Day()) // No good shelf moves to a newcomer.
		s.Await("a machine for each slot", func() bool {
			machines := map[netip.Addr]bool{}
			for _, h := range s.AwaitWhole(f) {
				machines[h.Source] = true
			}
			return len(machines) == s.Code.N
		})
		s.AwaitStatus("no warning of it", func(r api.SwarmReport) bool { return !rig.Warns(r, "not spread out") })
		s.AwaitFile(f)
	})
}

// Two hosts of sixteen would be given only one seat of four. But whoever adds hosts can make a region small.
func TestALabelTakesNoGoodShelfAway(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.Deadline(3*time.Second))
		time.Sleep(s.Deadline.Day()) // No good shelf would move to a newcomer anyway.
		f := s.Put(3 << 20)
		for _, h := range s.AwaitWhole(f)[:2] {
			h.Stop()
			h.Region = "small"
			s.Start(h)
		}
		for len(s.Hosts) < 16 {
			s.AddHost()
		}
		inRegion := func() int {
			return len(slices.DeleteFunc(s.AwaitWhole(f), func(h *rig.Node) bool { return h.Region == "" }))
		}
		if seats := inRegion(); seats != 2 {
			t.Fatalf("the region has %d seats to begin with", seats)
		}
		time.Sleep(2 * s.Deadline.SpreadAfter())
		if seats := inRegion(); seats != 2 {
			t.Errorf("the region is left with %d seats", seats)
		}
		s.AwaitFile(f)
	})
}

func TestStatusSaysThatOneMachineHasEverySlot(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.Await("a warning", func() bool {
			status, _ := s.Client.Status(t.Context())
			return slices.ContainsFunc(status.Warnings, func(w string) bool { return strings.Contains(w, "4 slots on one machine") })
		})
	})
}

func TestStatusWarnsOfAMachineThatCouldTakeAFileWithIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.Deadline(3*time.Second))
		f := s.Put(rig.OwnGroup)
		first := s.AwaitWhole(f)
		for i, h := range s.Hosts {
			if !slices.Contains(first, h) {
				s.MoveTo(h, netip.AddrFrom4([4]byte{127, 0, 1, byte(1 + i)}))
			}
		}
		time.Sleep(time.Duration(s.Deadline))
		if status := s.AnyStatus(); !rig.Warns(status, "4 slots on one machine, and would be lost with it") {
			t.Errorf("with every slot on one machine of four, status warns %q", status.Warnings)
		}
	})
}

func TestStatusWarnsOfARegionThatCouldTakeAFileWithIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		for _, h := range s.AwaitWhole(s.Put(rig.OwnGroup))[:3] {
			h.Stop()
			h.Region = "small"
			s.Start(h)
		}
		s.AddHosts(9) // Three hosts of sixteen would now be given two seats.
		s.AwaitWarning("3 slots in one region, and would be lost with it")
	})
}

// B1673: two slots of four cannot take the file with them.
func TestStatusWarnsOfARegionThatARepairPutOverItsShare(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartSwarmOf(t, 4, 20, settings.DefaultDeadline, false)
		f := s.Put(rig.OwnGroup)
		holders := s.AwaitWhole(f)
		free := s.HostsBut(holders...)
		for i, h := range s.Hosts {
			h.Stop()
			h.Region = fmt.Sprint("region-", i)
		}
		free[0].Region = holders[1].Region
		for _, h := range append(holders[1:], free[0]) {
			s.Start(h)
		}
		s.Must(s.RefilledInTime(f, time.Now(), holders[0]))
		for _, h := range free[1:] {
			s.Start(h)
		}
		time.Sleep(2 * s.Deadline.Grace())
		if r := s.AnyStatus(); !rig.Warns(r, "some files have 2 slots in one region") {
			t.Errorf("status warns: %q", r.Warnings)
		}
		free[0].Stop()
		s.Must(s.RefilledInTime(f, time.Now(), free[0]))
		if r := s.AnyStatus(); rig.Warns(r, "slots in one region") {
			t.Errorf("the host has left, and status warns: %q", r.Warnings)
		}
	})
}

// B721.
func TestStatusDoesNotSayThatHostsWithNoLabelWouldBeLostTogether(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		unlabelled := s.AwaitWhole(s.Put(rig.OwnGroup))[:3]
		s.AddHosts(9)
		for i, h := range s.HostsBut(unlabelled...) {
			h.Stop()
			h.Region = fmt.Sprint("region-", i)
			s.Start(h)
		}
		time.Sleep(s.Deadline.Grace())
		if r := s.AwaitSure(); rig.Warns(r, "slots in one region") {
			t.Errorf("status warns: %q", r.Warnings)
		}
	})
}

// The boasters come on the network's first day, when the limit on newcomers is no help.
func TestSpreadingMovesNoGoodShelfToANewcomer(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmWith(t, settings.Deadline(3*time.Second))
		f := s.Put(rig.OwnGroup)
		first := s.AwaitWhole(f)
		addBoasters(s)
		time.Sleep(s.Deadline.SpreadAfter() * 3 / 2)
		if !slices.Equal(s.AwaitWhole(f), first) {
			t.Error("a shelf has moved")
		}
	})
}
