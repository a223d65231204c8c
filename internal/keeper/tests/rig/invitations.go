package rig

import (
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// FirstInvitation is the one that [swarm.AddHost] uses in a closed network.
const FirstInvitation = "first"

// NewClosedSwarm is [NewSwarm] with seats 0 to 2 for invited hosts. Its seven hosts are invited.
func NewClosedSwarm(t *testing.T) *Swarm { return StartClosedSwarmOf(t, 4, 7) }

// StartClosedSwarmOf starts a closed network that stores 2 of n. Its hosts are invited.
// As after an upgrade, its set is silent on sides.
func StartClosedSwarmOf(t *testing.T, n, hosts int) *Swarm { return startClosed(t, n, hosts, false) }

// StartSwarmWithoutSides is [StartClosedSwarmOf] with a set that says that there are no sides, as a new network's does.
func StartSwarmWithoutSides(t *testing.T, n, hosts int) *Swarm { return startClosed(t, n, hosts, true) }

func startClosed(t *testing.T, n, hosts int, noSides bool) *Swarm {
	network := rpctest.NewNetwork()
	network.Closed, network.NoSides = true, noSides
	return StartSwarmIn(t, network, n, hosts, quorumtest.Deadline, simtest.Network(t) == nil)
}

// AddInvited starts a host that has joined with the invitation of some name.
func (s *Swarm) AddInvited(invitation string) *Node {
	self := s.Network.Anyone()
	s.Hosts = append(s.Hosts, s.StartHost(self, s.Network.Voucher(invitation, self.ID())))
	return s.Hosts[len(s.Hosts)-1]
}

// AddGuest starts a host that has no voucher.
func (s *Swarm) AddGuest() *Node {
	s.Hosts = append(s.Hosts, s.StartHost(s.Network.Anyone()))
	return s.Hosts[len(s.Hosts)-1]
}

// RevokeInvitation announces a set, with some number, that revokes an invitation.
func (s *Swarm) RevokeInvitation(number uint64, invitation string) {
	s.Network.RevokedInvitations = append(s.Network.RevokedInvitations, s.Network.InvitationID(invitation))
	s.Announce(s.Network.Set(number, s.Code, s.Deadline))
}

// AwaitInvitation waits until the keeper has a host as invited by an invitation, or as a guest if the name is empty.
func (s *Swarm) AwaitInvitation(h *Node, invitation string) {
	s.Helper()
	s.Await("the keeper to know a host's invitation", func() bool {
		return slices.ContainsFunc(s.AnyStatus().Hosts, func(r api.HostReport) bool {
			return r.ID == h.Self.ID() && r.Invitation == invitation
		})
	})
}

// SignSides announces a set, with some number, in which the first invitation is a side, and so is each of some others.
// With no others it says that there are no sides.
func (s *Swarm) SignSides(number uint64, others ...string) {
	s.Network.Sides, s.Network.NoSides = s.Network.SidesOf(others...), len(others) == 0
	s.Announce(s.Network.Set(number, s.Code, s.Deadline))
}

func (s *Swarm) AddSomeInvited(invitation string, count int) (hosts []*Node) {
	for range count {
		hosts = append(hosts, s.AddInvited(invitation))
	}
	s.AwaitGoodHosts()
	return hosts
}
