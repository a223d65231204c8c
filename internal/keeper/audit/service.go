package audit

import (
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/load"
	"github.com/ferrowood/holdfast/internal/keeper/members"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/tagging"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/recent"
)

// Service audits this keeper's hosts. It is safe for concurrent use.
type Service struct {
	*node.Node
	load    *load.Service
	groups  *groups.Service
	members *members.Service
	tagging *tagging.Service

	hosts      members.PerHost[hostAudit]
	limit      complaintLimit
	linkTest   linkTest
	spotChecks spotChecks
	checked    recent.Times[hostComplaint] // when each last had a verdict
	checking   sync.Map                    // the shelves whose complaints are being checked now

	comparedThrough time.Time  // the groups whose turns came earlier have had them; only Tick uses it
	held            []group.ID // scratch space for [Service.Tick]
}

// New returns the service. It starts nothing.
func New(n *node.Node, load *load.Service, groups *groups.Service, members *members.Service, tagging *tagging.Service) *Service {
	return &Service{Node: n, load: load, groups: groups, members: members, tagging: tagging, limit: newComplaintLimit(n.Deadline)}
}

// Register has a server answer this service's calls.
func (s *Service) Register(server *rpc.Server) {
	api.Complain.Handle(server, s.complain)
	api.Unban.Handle(server, s.unban)
	api.ConfirmBans.Handle(server, s.confirmBans)
}
