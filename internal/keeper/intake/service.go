// Package intake is the keeper's side of a store.
//
// An operator offers a file. If the swarm has it already, intake says where. Otherwise,
// if the swarm could still heal in time with it, intake gives a ticket for a place in
// an open group. The operator sends the slots straight to that group's hosts and asks
// to commit. Intake then has all n slots proved, and enters the file in the catalog.
// The client challenges the same hosts meanwhile, and the two together acknowledge the store.
//
// Read offer.go, then open.go, draw.go and prompt.go for where a file goes, and then commit.go.
// A group that is full, idle or old is sealed, and package groups puts its list on its shelves.
package intake

import (
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/keeper/audit"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/fitness"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/load"
	"github.com/ferrowood/holdfast/internal/keeper/names"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/trust"
	"github.com/ferrowood/holdfast/internal/keeper/witness"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/cpu"
	"github.com/ferrowood/holdfast/internal/system/recent"
)

// Service is safe for concurrent use.
type Service struct {
	*node.Node
	load    *load.Service
	trust   *trust.Service
	groups  *groups.Service
	audit   *audit.Service
	fitness *fitness.Service
	names   *names.Service

	witnesses *witness.Service

	table       ticketTable
	hostChecks  hostChecks
	pings       pings
	catchUps    catchUps
	processor   cpu.Meter
	contests    contests
	headroom    headroom
	firstProofs recent.Times[api.TicketID]     // when each lately stored file was proved
	provers     recent.Times[node.HostInGroup] // and by whom
	unanswered  recent.Times[identity.ID]      // when each keeper last left a reservation so
	blamed      recent.Times[blame]

	checkedRoots recent.Times[slot.Hash] // whose fingerprints have lately agreed
}

// Deps are the services that this one calls.
type Deps struct {
	Load    *load.Service
	Trust   *trust.Service
	Groups  *groups.Service
	Audit   *audit.Service
	Fitness *fitness.Service
	Names   *names.Service
	Witness *witness.Service
}

// New returns the service. It starts nothing.
func New(n *node.Node, deps Deps) *Service {
	s := &Service{
		Node: n, witnesses: deps.Witness,
		load: deps.Load, trust: deps.Trust, groups: deps.Groups, audit: deps.Audit, fitness: deps.Fitness, names: deps.Names,
	}
	s.table.init(n.Deadline)
	s.pings.Pinger = api.NewPinger(n.Client, n.Tasks.Go)
	s.pings.MostWait, s.pings.redraws = mostPingWait, recent.NewLimiter[struct{}](mostRedraws, n.Deadline.Grace())
	s.contests.gatherer, s.contests.queues = gather.New(n.Client, gather.Options{}), map[identity.ID][]catalog.Found{}
	return s
}

// Register has a server answer this service's calls.
func (s *Service) Register(server *rpc.Server) {
	api.Offer.Handle(server, s.offer)
	api.Reserve.Handle(server, s.reserve)
	api.Unreserve.Handle(server, s.unreserve)
	committingCall.Handle(server, s.tellCommitting)
	api.Renew.Handle(server, s.renew)
	api.BeginCommit.Handle(server, s.beginCommit)
	api.Replace.Handle(server, s.replace)
	api.Commit.Handle(server, s.commit)
	api.ConfirmCopy.Handle(server, s.confirmCopy)
	api.Abandon.Handle(server, s.abandon)
}

// IsOpen reports whether a group is one that this keeper is putting files in.
func (s *Service) IsOpen(id group.ID) bool { return s.table.has(id) }

// FirstProof returns when a host proved a file that was lately stored here, or the zero time.
func (s *Service) FirstProof(file api.TicketID, host group.HostNum) time.Time {
	if s.provers.Get(node.HostInGroup{Group: file.Group, Host: host}).IsZero() {
		return time.Time{}
	}
	return s.firstProofs.Get(file)
}
