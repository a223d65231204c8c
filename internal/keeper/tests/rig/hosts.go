package rig

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

func (s *Swarm) Join(c *rpc.Client, req api.JoinRequest) {
	s.Helper()
	s.Await("a stranger to join", func() bool {
		_, err := api.Join.Do(s.Context(), c, s.Keeper.Peer(), req)
		return err == nil
	})
}

// ComplainOf returns what sends one anonymous complaint of a file's slot.
func (s *Swarm) ComplainOf(f File, index int, holder *Node) func(stripe int64) {
	c, id := rpctest.Client(s.T, s.Network.Anyone()), s.ShelfOf(f, index).Group
	return func(stripe int64) {
		complaint := api.Complaint{Host: holder.Self.ID(), Group: id, Stripe: stripe, Finding: api.Wrong}
		if _, err := api.Complain.Do(s.Context(), c, s.Keeper.Peer(), complaint); rpc.CodeOf(err) != rpc.Unavailable {
			s.Must(err)
		}
	}
}

// MoveTo starts a host again at another address, from which it also calls.
func (s *Swarm) MoveTo(h *Node, ip netip.Addr) {
	h.Stop()
	h.Source, h.Addr = ip, netip.AddrPortFrom(ip, 0).String()
	s.Start(h)
}

// WantSeatsKept fails if a file's holders change in the next five deadlines.
func (s *Swarm) WantSeatsKept(f File, holders []*Node) {
	s.Helper()
	for end := time.Now().Add(5 * time.Duration(s.Deadline)); time.Now().Before(end); time.Sleep(s.Deadline.Grace()) {
		if !slices.Equal(s.AwaitWhole(f), holders) {
			s.Fatal("an honest host has lost its seat")
		}
	}
}

// ReturnUnseenFor has a holder go twice, for under a grace. Between those it runs, and the keeper does not.
// It returns an error if the host loses its seat.
func (s Stored) ReturnUnseenFor(span time.Duration) error {
	host := s.Holders[0]
	host.Stop()
	time.Sleep(s.Deadline.Grace() * 4 / 5)
	s.Keeper.Stop()
	s.Start(host)
	time.Sleep(span)
	host.Stop()
	s.Start(s.Keeper)
	time.Sleep(s.Deadline.Grace() * 4 / 5)
	s.Start(host)
	return s.KeepsSeat(s.F, host, s.Deadline.Grace())
}

// GoAndCome has a host be down for most of a grace, and then up for a moment.
func (s *Swarm) GoAndCome(h *Node) {
	h.Stop()
	time.Sleep(s.Deadline.Grace() * 9 / 10)
	s.Start(h)
	time.Sleep(s.Deadline.Grace() / 12)
}

func (s *Swarm) StartEach(nodes []*Node) {
	for _, n := range nodes {
		s.Start(n)
	}
}

// KeepsSeat fails if a host is gone or has lost its seat at any time in a span.
func (s *Swarm) KeepsSeat(f File, h *Node, span time.Duration) error {
	for began := time.Now(); time.Since(began) < span; {
		if time.Sleep(time.Minute); s.IsWholeWithout(f, h) || s.Standing(h) == api.Gone {
			return errors.New("the host has lost its seat")
		}
	}
	return nil
}

func (s *Swarm) HostAt(peer rpc.Peer) *Node {
	return s.Hosts[slices.IndexFunc(s.Hosts, func(h *Node) bool { return h.Self.ID() == peer.ID })]
}

func Stop(nodes ...*Node) {
	for _, n := range nodes {
		n.Stop()
	}
}

// JoinAndShowNothing adds a stranger that answers pings, and nothing else. It returns the stranger's client.
func (s *Swarm) JoinAndShowNothing() *rpc.Client {
	self := s.Network.Anyone()
	c, stranger := rpctest.Client(s.T, self), rpctest.Start(s.T, self)
	api.Ping.Handle(stranger.Server, func(context.Context, rpc.Caller, api.PingRequest) (api.PingReply, error) {
		return api.PingReply{Boot: 1}, nil
	})
	s.Await("a stranger to join", func() bool {
		_, err := api.Join.Do(s.Context(), c, s.Keeper.Peer(), api.JoinRequest{Addr: stranger.Peer.Addr})
		return err == nil
	})
	return c
}

func (s *Swarm) HostsBut(some ...*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(s.Hosts), func(h *Node) bool { return slices.Contains(some, h) })
}

func (s *Swarm) HostOf(peer rpc.Peer) *Node {
	return s.Hosts[slices.IndexFunc(s.Hosts, func(h *Node) bool { return h.Self.ID() == peer.ID })]
}

// TrueDeadline is for tests whose figures are those of the README.
const TrueDeadline = time.Duration(settings.DefaultDeadline)

func (s *Swarm) AddHosts(n int) {
	for range n {
		s.AddHost()
	}
}

// SpareHosts returns the hosts that are not among some holders.
func (s *Swarm) SpareHosts(holders []*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(s.Hosts), func(h *Node) bool { return slices.Contains(holders, h) })
}

// Enrol has a new key join, which answers pings as ping says.
func (s *Swarm) Enrol(ping func(context.Context, rpc.Caller, api.PingRequest) (api.PingReply, error)) (*rpctest.Node, *rpc.Client) {
	self := s.Network.Anyone()
	stranger, c := rpctest.Start(s.T, self), rpctest.Client(s.T, self)
	api.Ping.Handle(stranger.Server, ping)
	s.Join(c, api.JoinRequest{Addr: stranger.Peer.Addr})
	return stranger, c
}

func AnswerPing(context.Context, rpc.Caller, api.PingRequest) (api.PingReply, error) {
	return api.PingReply{Boot: 1}, nil
}

// ReportReads has a host say the same of every read that it is sent to make.
func (f Front) ReportReads(finding api.Finding) {
	api.ReadProbe.Handle(f.Server, func(context.Context, rpc.Caller, api.ReadProbeRequest) (api.Finding, error) { return finding, nil })
}

// Kill stops a node, and undoes whatever it wrote while it stopped.
func (s *Swarm) Kill(n *Node) {
	restore := s.Backup(n)
	n.Stop()
	restore()
}
