package members

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// A guest that was away for long is forgotten, and an old shelf's label would give it its age back.
// Only a catalog that is being rebuilt goes by that.
func TestAnUnknownHostIsNewlyInvitedUnlessTheCatalogWasLost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, network := newService(t)
		network.Closed = true
		_, err := s.Self.Trust().Adopt(network.Set(2, s.Self.Trust().Set().Code, s.Deadline))
		check(t, err)
		for _, lost := range []bool{false, true} {
			check(t, s.Catalog.NewGeneration(t.Context(), lost))
			id := network.Anyone().ID()
			applicant := catalog.Host{Peer: rpc.Peer{ID: id}, Standing: api.Good, Joined: 1, Voucher: network.Voucher("leaked", id)}
			check(t, s.enrol(t.Context(), applicant, true))
			if h, _ := s.Catalog.HostByID(id); (h.Invited == 0) != lost {
				t.Errorf("lost: %v, and the host was invited at %d", lost, h.Invited)
			}
		}
	})
}
