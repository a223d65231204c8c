// Package lookup answers questions about one file: where it can be fetched, and what
// state its slots are in. It answers without a quorum too, but says that a file was
// never stored only when the keeper is sure that it knows of every file.
package lookup

import (
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/members"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Service is safe for concurrent use.
type Service struct {
	*node.Node
	groups  *groups.Service
	members *members.Service
	intake  Intake
	repair  Repair

	asking chan struct{} // full while hosts are being asked
	// proving bounds the challenges that strangers can bring about with stat. It goes by the
	// host's number, so that a host that stalls holds up few others.
	proving [256]*semaphore.Weighted
}

// Deps are the services that this one calls.
type Deps struct {
	Groups  *groups.Service
	Members *members.Service
	Intake  Intake
	Repair  Repair
}

// Intake knows of the files that have lately been stored, and which copies are true.
type Intake interface {
	FirstProof(api.TicketID, group.HostNum) time.Time
	GenuineRoots([]catalog.Found) []slot.Hash
}

// Repair knows when the shelves that it lately moved were proved.
type Repair interface {
	MoveProof(group.ID, group.HostNum) time.Time
}

// New returns the service. It starts nothing.
func New(n *node.Node, deps Deps) *Service {
	s := &Service{
		Node:   n,
		groups: deps.Groups, members: deps.Members, intake: deps.Intake, repair: deps.Repair,
		asking: make(chan struct{}, 1),
	}
	for i := range s.proving {
		s.proving[i] = semaphore.NewWeighted(4)
	}
	return s
}

// Register has a server answer this service's calls.
func (s *Service) Register(server *rpc.Server) {
	api.Lookup.Handle(server, s.Lookup)
	api.Stat.Handle(server, s.Stat)
	api.StatRoot.Handle(server, s.statRoot)
	api.Terms.Handle(server, s.terms)
	lastProofsCall.Handle(server, s.lastProofs)
}
