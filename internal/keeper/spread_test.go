package keeper_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAGroupIsSpreadOutOnceTheSwarmHasMoreMachines(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.Deadline(3*time.Second)) // a quarter of its day is 36 s
		f := s.put(3 << 20)
		first := s.awaitWhole(f)
		for i, h := range s.hosts {
			if !slices.Contains(first, h) {
				h.stop()
				h.source = netip.AddrFrom4([4]byte{127, 0, 1, byte(1 + i)})
				h.addr = netip.AddrPortFrom(h.source, 0).String()
				s.start(h)
			}
		}
		time.Sleep(s.deadline.Day()) // No good shelf moves to a newcomer.
		s.await("a machine for each slot", func() bool {
			machines := map[netip.Addr]bool{}
			for _, h := range s.awaitWhole(f) {
				machines[h.source] = true
			}
			return len(machines) == s.code.N
		})
		s.awaitStatus("no warning of it", func(r api.SwarmReport) bool { return !warns(r, "not spread out") })
		s.awaitFile(f)
	})
}

// Two hosts of sixteen would be given only one seat of four. But whoever adds hosts can make a region small.
func TestALabelTakesNoGoodShelfAway(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.Deadline(3*time.Second))
		time.Sleep(s.deadline.Day()) // No good shelf would move to a newcomer anyway.
		f := s.put(3 << 20)
		for _, h := range s.awaitWhole(f)[:2] {
			h.stop()
			h.region = "small"
			s.start(h)
		}
		for len(s.hosts) < 16 {
			s.addHost()
		}
		inRegion := func() int {
			return len(slices.DeleteFunc(s.awaitWhole(f), func(h *node) bool { return h.region == "" }))
		}
		if seats := inRegion(); seats != 2 {
			t.Fatalf("the region has %d seats to begin with", seats)
		}
		time.Sleep(2 * s.deadline.SpreadAfter())
		if seats := inRegion(); seats != 2 {
			t.Errorf("the region is left with %d seats", seats)
		}
		s.awaitFile(f)
	})
}

func TestStatusSaysThatOneMachineHasEverySlot(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.await("a warning", func() bool {
			status, _ := s.client.Status(t.Context())
			return slices.ContainsFunc(status.Warnings, func(w string) bool { return strings.Contains(w, "4 slots on one machine") })
		})
	})
}

func TestStatusWarnsOfAMachineThatCouldTakeAFileWithIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmWith(t, settings.Deadline(3*time.Second))
		f := s.put(ownGroup)
		first := s.awaitWhole(f)
		for i, h := range s.hosts {
			if !slices.Contains(first, h) {
				s.moveTo(h, netip.AddrFrom4([4]byte{127, 0, 1, byte(1 + i)}))
			}
		}
		time.Sleep(time.Duration(s.deadline))
		if status := s.anyStatus(); !warns(status, "4 slots on one machine, and would be lost with it") {
			t.Errorf("with every slot on one machine of four, status warns %q", status.Warnings)
		}
	})
}

func TestStatusWarnsOfARegionThatCouldTakeAFileWithIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		for _, h := range s.awaitWhole(s.put(ownGroup))[:3] {
			h.stop()
			h.region = "small"
			s.start(h)
		}
		s.addHosts(9) // Three hosts of sixteen would now be given two seats.
		s.awaitWarning("3 slots in one region, and would be lost with it")
	})
}

// B1673: two slots of four cannot take the file with them.
func TestStatusWarnsOfARegionThatARepairPutOverItsShare(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSwarmOf(t, 4, 20, settings.DefaultDeadline, false)
		f := s.put(ownGroup)
		holders := s.awaitWhole(f)
		free := s.hostsBut(holders...)
		for i, h := range s.hosts {
			h.stop()
			h.region = fmt.Sprint("region-", i)
		}
		free[0].region = holders[1].region
		for _, h := range append(holders[1:], free[0]) {
			s.start(h)
		}
		s.must(s.refilledInTime(f, time.Now(), holders[0]))
		for _, h := range free[1:] {
			s.start(h)
		}
		time.Sleep(2 * s.deadline.Grace())
		if r := s.anyStatus(); !warns(r, "some files have 2 slots in one region") {
			t.Errorf("status warns: %q", r.Warnings)
		}
		free[0].stop()
		s.must(s.refilledInTime(f, time.Now(), free[0]))
		if r := s.anyStatus(); warns(r, "slots in one region") {
			t.Errorf("the host has left, and status warns: %q", r.Warnings)
		}
	})
}

// B721.
func TestStatusDoesNotSayThatHostsWithNoLabelWouldBeLostTogether(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		unlabelled := s.awaitWhole(s.put(ownGroup))[:3]
		s.addHosts(9)
		for i, h := range s.hostsBut(unlabelled...) {
			h.stop()
			h.region = fmt.Sprint("region-", i)
			s.start(h)
		}
		time.Sleep(s.deadline.Grace())
		if r := s.awaitSure(); warns(r, "slots in one region") {
			t.Errorf("status warns: %q", r.Warnings)
		}
	})
}
