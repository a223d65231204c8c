package rig

import (
	"net/netip"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// TellHosts gives every host a set behind the keeper's back, as the keepers of another catalog would.
func (s *Swarm) TellHosts(set identity.SignedSet) {
	for _, h := range s.Hosts {
		_, err := AskAsKeeper(s, api.AdoptSet, h, set)
		s.Must(err)
	}
}

// SetWithOtherMembers returns a second set, whose members are not those in the keepers' settings.
func (s *Swarm) SetWithOtherMembers() identity.SignedSet {
	changed := s.Network
	changed.Members = 3
	return changed.Set(2, s.Code, s.Deadline)
}

// MoveApart gives the keeper and some hosts one machine, and the other hosts another. It returns what cuts the
// link between the two. Clients and new keepers are on a third machine, and reach both.
func (s *Swarm) MoveApart(near ...*Node) (cut func() (heal func())) {
	nearIP, farIP := netip.MustParseAddr("127.0.1.1"), netip.MustParseAddr("127.0.2.1")
	for _, h := range s.Hosts {
		if slices.Contains(near, h) {
			s.MoveTo(h, nearIP)
		} else {
			s.MoveTo(h, farIP)
		}
	}
	time.Sleep(s.Deadline.Grace())
	s.Keeper.Dial = s.DialFrom(nearIP)
	s.MoveTo(s.Keeper, nearIP)
	s.Client = s.ClientOf(s.Operator)
	s.EndWait()
	s.AwaitGoodHosts()
	s.AwaitNotFound()
	return func() func() { return simtest.Network(s.T).Cut([]netip.Addr{nearIP}, []netip.Addr{farIP}) }
}

// StartBackup starts a copy of the keeper on a machine. It returns the swarm as the first keeper's clients see it.
func (s *Swarm) StartBackup(ip string) *Swarm {
	first, at := *s, netip.MustParseAddr(ip)
	s.Keeper, _ = s.NewKeeper(first.Keeper.Self)
	s.Snapshot(first.Keeper)(s.Keeper)
	s.Keeper.Restored, s.Keeper.Addr, s.Keeper.Dial = true, netip.AddrPortFrom(at, 0).String(), s.DialFrom(at)
	s.Start(s.Keeper)
	s.Client = s.ClientOf(s.Operator)
	return &first
}

// ReplaceKeeper is an admin on the far side of a partition, which has left some hosts with the keeper.
// It returns the swarm as the first keeper's clients see it.
func (s *Swarm) ReplaceKeeper(near ...*Node) *Swarm {
	s.Network.Former = []identity.FormerMembers{{Until: 2, Count: 1}}
	return s.ReplaceKeeperAsRelease010(near...)
}

// ReplaceKeeperAsRelease010 adds no former members to the set.
func (s *Swarm) ReplaceKeeperAsRelease010(near ...*Node) *Swarm {
	s.MoveApart(near...)()
	first := *s
	s.Set = s.Network.Set(2, s.Code, s.Deadline, first.Keeper.Self.ID())
	s.Keeper, _ = s.NewKeeper(s.Network.Keeper())
	s.Start(s.Keeper)
	s.Hosts, s.Client = s.HostsBut(near...), s.ClientOf(s.Operator)
	for _, h := range s.Hosts {
		s.Tell(h, api.News{Set: s.Set, Keepers: []rpc.Peer{s.Keeper.Peer()}})
	}
	return &first
}

// These tests are of the hosts that witness the catalog. A new swarm's seven hosts all do: a write needs four, and belief five.

// StopInTurn gives the keepers time to replace each host, as a witness too.
func (s *Swarm) StopInTurn(hosts ...*Node) {
	for _, h := range hosts {
		h.Stop()
		time.Sleep(2 * s.Deadline.Grace())
	}
}

// AddWitnesses starts hosts that only witness the catalog, so that a test can stop any others at once and still store (B1582).
// They are chosen because the others now share a region. Those get a machine each, as no store could else be placed.
func (s *Swarm) AddWitnesses() []*Node {
	s.SpreadOverOneRegion()
	return s.StartFullHosts(s.Network.Anyone)
}

// SpreadOverOneRegion does so with the hosts that are added later too.
func (s *Swarm) SpreadOverOneRegion() {
	machine := netip.MustParseAddr("127.7.0.0")
	s.PlaceHost = func(h *Node) {
		machine = machine.Next()
		h.Region, h.Source, h.Addr = "here", machine, netip.AddrPortFrom(machine, 0).String()
	}
	for _, h := range s.Hosts {
		h.Stop()
		s.PlaceHost(h)
		s.Start(h)
	}
}

// StartFullHosts starts enough for a list of witnesses, on a machine each. They are not among s.hosts.
func (s *Swarm) StartFullHosts(newKey func() *identity.Self) (witnesses []*Node) {
	for i := range byte(2*s.Code.N - 1) {
		h := s.newHost(newKey())
		h.Space, h.Region, h.Source = 1, "", netip.AddrFrom4([4]byte{127, 9, i, 1})
		h.Addr = netip.AddrPortFrom(h.Source, 0).String()
		witnesses = append(witnesses, s.Start(h))
	}
	time.Sleep(2 * s.Deadline.Grace()) // to be chosen, and for every host to hear of it
	return witnesses
}

// AddForgetfulWitnesses returns a function that takes them back to this moment, so that they tell of no later write.
func (s *Swarm) AddForgetfulWitnesses() (forget func()) {
	var restores []func()
	witnesses := s.AddWitnesses()
	for _, h := range witnesses {
		restores = append(restores, s.Backup(h))
	}
	return func() {
		Stop(witnesses...)
		for _, restore := range restores {
			restore()
		}
		s.StartEach(witnesses)
	}
}

// AwaitEndOfWait is AwaitSure for a keeper that has too few witnesses to be sure.
func (s *Swarm) AwaitEndOfWait() api.SwarmReport {
	s.Helper()
	op, req := rpctest.Client(s.T, s.Operator), api.LookupRequest{CIDs: []client.ContentID{{1}}}
	s.Await("the wait for hosts to end", func() bool {
		found, err := api.Lookup.Do(s.Context(), op, s.Keeper.Peer(), req)
		return err == nil && !found[0].Incomplete
	})
	return s.AwaitStatus("status to say so", func(r api.SwarmReport) bool { return !r.AwaitsHosts })
}
