package repair

import (
	"context"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/keeper/audit"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/handover"
	"github.com/ferrowood/holdfast/internal/keeper/load"
	"github.com/ferrowood/holdfast/internal/keeper/members"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/system/recent"
)

// Service repairs the groups that belong to one keeper. It is safe for concurrent use.
type Service struct {
	*node.Node
	load     *load.Service
	groups   *groups.Service
	members  *members.Service
	fitness  Fitness
	audit    *audit.Service
	intake   Intake
	handover *handover.Service

	scheduler   scheduler
	polls       longPolls
	orders      newOrders
	checked     checkedFiles
	spreader    spreader
	unmet       unmetNeeds
	movedProofs recent.Times[node.HostInGroup] // when each lately moved shelf was proved
	askedDamage recent.Times[node.HostInGroup] // when each shelf with known damage was last asked about it
	ringChecks  recent.Times[group.ShelfID]    // when a ring was last looked for behind each seat

	failedTakers   recent.Times[group.HostNum]    // when each host last failed a levelling move
	failedStandbys recent.Times[node.HostInGroup] // and when each shelf did
}

// Deps are the services that repair calls.
type Deps struct {
	Load     *load.Service
	Groups   *groups.Service
	Members  *members.Service
	Fitness  Fitness
	Audit    *audit.Service
	Intake   Intake
	Handover *handover.Service
}

// Fitness tests this keeper's own links.
type Fitness interface{ CheckLinks(context.Context) error }

// Intake knows a file's other copies.
type Intake interface {
	HasWholeCopy(slot.Entry) (_ bool, rows int)
}

// New returns the service. It starts nothing.
func New(n *node.Node, deps Deps) *Service {
	s := &Service{
		Node: n,
		load: deps.Load, groups: deps.Groups, members: deps.Members, fitness: deps.Fitness, audit: deps.Audit, intake: deps.Intake, handover: deps.Handover,
	}
	s.scheduler.init(n.Deadline)
	s.polls.limit = int64(n.MaxLongPolls())
	s.orders.limit = int64(n.MaxNewOrders())
	s.checked.gatherer = gather.New(n.Client, gather.Options{})
	return s
}

// Tick wakes [Service.Run], and now and then starts a search for misplaced shelves and uneven seats.
func (s *Service) Tick(v *view.View) {
	if v.Session != 0 {
		s.findMisplaced(v)
	}
	s.RepairDue.Raise()
}

// OnHeartbeat acts on the rebuilds and the damaged shelves that a host reports.
func (s *Service) OnHeartbeat(beat members.Heartbeat) {
	s.followOrders(beat.Host)
	s.noteDamage(beat)
}

// UnderWay returns how many moves this keeper is following.
func (s *Service) UnderWay() int64 { return s.scheduler.underWay.Load() }

// AwaitingHandover returns how many of this keeper's repairs wait for a handover.
func (s *Service) AwaitingHandover() int64 { return s.scheduler.awaitingHandover.Load() }

// MoveProof returns when a shelf that this keeper lately moved was proved, or the zero time.
func (s *Service) MoveProof(id group.ID, host group.HostNum) time.Time {
	return s.movedProofs.Get(node.HostInGroup{Group: id, Host: host})
}
