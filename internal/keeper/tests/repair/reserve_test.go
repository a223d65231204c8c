package repair_test

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B5100: the reserve was zero while only n hosts were heard and in good standing.
func TestStoresLeaveTheReserveWhileOnlyNHostsAreThere(t *testing.T) {
	t.Parallel()
	restart := func(s *rig.Swarm) {
		s.Keeper.Stop()
		s.Start(s.Keeper)
	}
	away := func(s *rig.Swarm) { time.Sleep(3 * s.Deadline.Grace()) }
	for name, fault := range map[string]func(*rig.Swarm){
		"a host is late after a restart":     restart,
		"it is gone":                         away,
		"it is gone and the keeper restarts": func(s *rig.Swarm) { away(s); restart(s) },
		"it is back with no seat":            func(s *rig.Swarm) { away(s); s.Start(s.Hosts[0]); away(s) },
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.StartClosedSwarmOf(t, 4, 5)
			s.LimitSpace(24<<20, s.Hosts...)
			s.Fill()
			full := s.AnyStatus().Files
			s.Hosts[0].Stop()
			fault(s)
			s.Fill()
			if files := s.AnyStatus().Files; files > full+1 { // Another draw may fit one more.
				t.Errorf("the swarm was full with %d files, and now has %d", full, files)
			}
		})
	}
}

// B5101: the whole reserve was due as soon as there were over n hosts.
func TestAHostThatJoinsNHalfFullOnesStopsNoStore(t *testing.T) {
	t.Parallel()
	const space = 40 << 20
	join := func(s *rig.Swarm, space int64) {
		s.AddHost()
		s.LimitSpace(space, s.Hosts[s.Code.N])
	}
	for name, change := range map[string]func(*rig.Swarm){
		"a large one": func(s *rig.Swarm) { join(s, space) },
		"a small one": func(s *rig.Swarm) { join(s, 1<<20) },
		"in place of one that has died": func(s *rig.Swarm) {
			s.Hosts[0].Stop()
			time.Sleep(3 * s.Deadline.Grace())
			join(s, space)
		},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.StartClosedSwarmOf(t, 4, 4)
			s.LimitSpace(space, s.Hosts...)
			for range 15 { // over half of each host's space
				s.Put(rig.OwnGroup)
			}
			time.Sleep(s.Deadline.Grace())
			before := s.AnyStatus().Files
			change(s)
			time.Sleep(time.Duration(s.Deadline))
			s.Fill()
			if taken := s.AnyStatus().Files - before; taken < 2 {
				t.Errorf("%d more files were taken", taken)
			}
		})
	}
}
