package keepers_test

import (
	"net"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B5042. No keeper calls a host that is gone and has no seat, so it must find them.
func TestAHostFindsKeepersThatHaveMovedWhileItWasOff(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		time.Sleep(s.Deadline.Grace()) // Hosts are given the roster.
		away := s.Hosts[0]
		away.Stop()
		time.Sleep(time.Duration(s.Deadline))

		s.Keeper.Stop()
		ip, _, _ := net.SplitHostPort(s.Keeper.Addr)
		s.Keeper.Addr = net.JoinHostPort(ip, "7")
		s.Start(s.Keeper)
		s.Client = s.ClientOf(s.Operator)
		time.Sleep(time.Duration(s.Deadline))
		s.Start(away)
		s.AwaitStatus("the host to be good", func(r api.SwarmReport) bool {
			return slices.ContainsFunc(r.Hosts, func(h api.HostReport) bool { return h.ID == away.Self.ID() && h.Standing == api.Good })
		})
	})
}
