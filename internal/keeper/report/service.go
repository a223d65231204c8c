// Package report tells people how the swarm is: for `status`, the dashboard, monitoring,
// and each volunteer. It changes nothing. If a slot is not being protected, for whatever
// reason, there must be a warning.
package report

import (
	"context"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/audit"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/fitness"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/intake"
	"github.com/ferrowood/holdfast/internal/keeper/load"
	"github.com/ferrowood/holdfast/internal/keeper/members"
	"github.com/ferrowood/holdfast/internal/keeper/names"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/repair"
	"github.com/ferrowood/holdfast/internal/keeper/tagging"
	"github.com/ferrowood/holdfast/internal/keeper/witness"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Service makes the reports. It is safe for concurrent use.
type Service struct {
	*node.Node
	load     *load.Service
	groups   *groups.Service
	members  *members.Service
	fitness  *fitness.Service
	audit    *audit.Service
	intake   *intake.Service
	repair   *repair.Service
	recovery Recovery
	names    *names.Service
	witness  *witness.Service
	tagging  *tagging.Service

	overviews overviewCache
	report    reportCache
	growth    growth
	misplaced misplacedGroups
}

// Recovery is what this service needs of the one that compares shelves with lists.
type Recovery interface {
	MayHaveLastSlots(context.Context, catalog.Host, []group.ShelfID) []bool
}

// Deps are the services that this one calls.
type Deps struct {
	Load     *load.Service
	Groups   *groups.Service
	Members  *members.Service
	Fitness  *fitness.Service
	Audit    *audit.Service
	Intake   *intake.Service
	Repair   *repair.Service
	Recovery Recovery
	Names    *names.Service
	Witness  *witness.Service
	Tagging  *tagging.Service
}

// New returns the service. It starts nothing.
func New(n *node.Node, deps Deps) *Service {
	return &Service{
		Node: n,
		load: deps.Load, groups: deps.Groups, members: deps.Members, fitness: deps.Fitness, audit: deps.Audit, intake: deps.Intake, repair: deps.Repair, recovery: deps.Recovery,
		names: deps.Names, witness: deps.Witness, tagging: deps.Tagging,
	}
}

// Register has a server answer this service's calls.
func (s *Service) Register(server *rpc.Server) {
	api.Status.Handle(server, s.status)
	api.LastStatus.Handle(server, s.lastStatus)
	api.Overview.Handle(server, s.overview)
	api.LastOverview.Handle(server, s.lastOverview)
	api.ListHosts.Handle(server, s.listHosts)
	api.StatHost.Handle(server, s.statHost)
	api.AccountOf.Handle(server, s.account)
	api.PreviewSet.Handle(server, s.previewSet)
	api.CheckRevocable.Handle(server, s.checkRevocable)
}
