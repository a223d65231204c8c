// Package members knows who is in the swarm, and who is answering.
//
// Hosts join here. Each is then pinged by one keeper, which tells the others what it finds by
// gossip. A host is gone once it has been silent for a whole grace, and ping probes from
// elsewhere confirm that. [Service.Look] sums all this up in the view by which every other
// service decides.
package members

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/load"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/recovery/generation"
	"github.com/ferrowood/holdfast/internal/keeper/trust"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Service follows the swarm's hosts. It is safe for concurrent use.
type Service struct {
	*node.Node
	load       *load.Service
	trust      *trust.Service
	generation *generation.Service
	groups     *groups.Service
	above      Above

	table    hostTable
	scan     view.Scan
	refill   view.Refill
	silences silences
	joins    *joinMeter
	gossiped sync.Map // by keeper; see [Service.LastGossip]
	posts    posts

	complaints  savedComplaints
	failedJoins failedJoins
	unrecorded  unrecorded

	countTook time.Duration // the last count of hosts; only the tick uses it

	keepersHaveIPv4 atomic.Pointer[bool]         // nil until that is known; see [Service.needsIPv4]
	keepersScope    atomic.Pointer[keepersScope] // likewise; see [Service.needsPublicAddr]
}

// Deps are the services that this one calls.
type Deps struct {
	Load       *load.Service
	Trust      *trust.Service
	Generation *generation.Service
	Groups     *groups.Service
	Above      Above
}

// Above is what this service needs of those that are built on it. No method may block.
type Above interface {
	OnHeartbeat(Heartbeat)
	OnRefused(catalog.Host) // a host that was sent away has asked to join
	Strays() StrayCounts    // this keeper's, for gossip
	Moves() int64           // likewise
}

// New returns the service. It starts nothing.
func New(n *node.Node, deps Deps) *Service {
	s := &Service{
		Node: n,
		load: deps.Load, trust: deps.Trust, generation: deps.Generation, groups: deps.Groups, above: deps.Above,
		joins: newJoinMeter(n.Deadline),
	}
	s.table.init(n.Deadline, n.SteadyTime())
	s.posts.init()
	s.loadComplaints()
	return s
}

// Register has a server answer this service's calls.
func (s *Service) Register(server *rpc.Server) {
	api.Hello.Handle(server, s.hello)
	api.Join.Handle(server, s.joinAndNote)
	api.ListFailedJoins.Handle(server, s.listFailedJoins)
	api.PingProbe.Handle(server, s.answerPingProbe)
	gossipCall.Handle(server, s.gossip)
}

// Note takes in a host's record whenever the catalog loads or changes it.
func (s *Service) Note(record catalog.Host) {
	var invitation identity.InvitationID
	if s.Self.Trust().Invited(record.Peer.ID, record.Voucher) {
		invitation = record.Voucher.Peek().ID()
	}
	s.table.note(record, invitation)
}

// Tick listens to the other keepers, pings this keeper's hosts, and judges silences.
func (s *Service) Tick(v *view.View) {
	s.checkKeepersForIPv4(v)
	s.checkKeepersScope(v)
	if s.complaints.taken {
		s.saveComplaints(v)
	}
	s.listenToKeepers(v)
	if s.exchangePosts(v); v.Session != 0 {
		s.pingHosts(v)
		s.timeSilences(v)
	}
}

// WantsTicks reports whether the keeper has so many hosts that it should tick often,
// or their pings would all fall due together.
func WantsTicks(v *view.View) bool { return len(v.Own) > maxFirstPings }

// Blind reports whether the keeper misses so many of its hosts, with no prober to confirm it,
// that it suspects its own network.
func (s *Service) Blind() bool {
	_, blind := s.table.now()
	return blind
}
