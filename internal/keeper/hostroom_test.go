package keeper_test

import (
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B1815. The admin's commands go by this before they make guests of hosts.
func TestStatusSaysWhichHostsHaveRoom(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		full := s.holders[0]
		full.memory.files.SetCapacity(1)
		s.awaitStatus("only the full host to have no room", func(r api.SwarmReport) bool {
			return len(r.Hosts) == len(s.hosts) && !slices.ContainsFunc(r.Hosts, func(h api.HostReport) bool {
				return h.Room == nil || (*h.Room == 0) != (h.ID == full.self.ID())
			})
		})
	})
}
