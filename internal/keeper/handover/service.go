// Package handover gets rid of strays, which are shelves that have no seat.
//
// A keeper only decides when to ask. The shelf's host challenges the seat's holder for
// every slot, and only then moves its own shelf to the trash.
package handover

import (
	"context"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/audit"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/intake"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/recent"
)

// Service is safe for concurrent use.
type Service struct {
	*node.Node
	groups *groups.Service
	audit  *audit.Service
	intake *intake.Service

	// RecordShelves tells the catalog what a host holds. It must be set before the first handover.
	RecordShelves func(context.Context, catalog.Host) error
	// SuccessorFailed is told of a seat whose holder a stray's host could not use as its successor. It must not block.
	SuccessorFailed func(group.ShelfID)

	strays   strayTable
	headless recent.Times[group.HostNum] // when each host last had a shelf without a label looked into
}

// New returns the service. It starts nothing.
func New(n *node.Node, groups *groups.Service, audit *audit.Service, intake *intake.Service) *Service {
	return &Service{Node: n, groups: groups, audit: audit, intake: intake, SuccessorFailed: func(group.ShelfID) {}}
}
