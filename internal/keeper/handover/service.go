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
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/system/recent"
)

// Service is safe for concurrent use.
type Service struct {
	*node.Node
	groups *groups.Service
	audit  *audit.Service
	intake Intake
	above  Above

	strays   strayTable
	headless recent.Times[group.HostNum] // when each host last had a shelf without a label looked into
}

// Intake says how large a shelf may grow.
type Intake interface{ ShelfSize(*view.View) int64 }

// Above is what this service needs of those that are built on it.
type Above interface {
	// RecordShelves tells the catalog what a host holds.
	RecordShelves(context.Context, catalog.Host) error
	// OnFailedSuccessor is told of a seat whose holder a stray's host could not use as its successor. It must not block.
	OnFailedSuccessor(group.ShelfID)
}

// New returns the service. It starts nothing.
func New(n *node.Node, groups *groups.Service, audit *audit.Service, intake Intake, above Above) *Service {
	return &Service{Node: n, groups: groups, audit: audit, intake: intake, above: above}
}
