// Package recovery makes the catalog agree with the shelves, which are the archive.
//
// The catalog can be lost, or restored from an old disk. There is no recovery mode for that:
// the inventory that each host gives once a period puts it right, in these steps.
//
//  1. Hosts keep the last mark that a keeper signed. A mark that the catalog does not know
//     shows that it has gone back in time, and begins a new generation (package generation).
//  2. The recovery scan begins: every host in reach is asked for its inventory at once
//     (inventory.go). Repairs wait for their answers for a grace, and longer only while
//     seats are coming back fast. Nothing is dropped meanwhile.
//  3. A shelf's signed label names its group, so a group that the catalog lacks gets a
//     record with vacant seats (shelves.go).
//  4. [Reconcile] decides who has each seat (reconcile.go). A keeper signs an assignment for
//     each shelf that it seats, and during the scan the highest by a current keeper has the seat.
//     Afterwards only a seat that is vacant or lost changes hands. Every other shelf is a stray:
//     a source for its seat while that needs one, and then handed over. A shelf takes a seat
//     from another only after a proof (actions.go), and a vacant one after a sample. A host
//     with many shelves gets most vacant seats on their labels, which count for nothing until they have been
//     proved, and a group's seats and spares are written together (claims.go).
//  5. What a shelf keeps beyond its group's packing list is recorded, so that no keeper denies
//     those files (unlisted.go). A file that k shelves prove joins the list (extend.go, grow.go),
//     or gets a group of its own if that one cannot repair it in full (rescue.go).
//  6. The keepers wait until hosts with nine tenths of the seats in the last signed tally have been
//     heard. [view.Phase] says how far this has come. Hosts out of reach may hold anything, so a catalog
//     that was lost never says not_found, and nothing is purged until the admin ends the wait (endwait.go).
//
// Nothing here frees a slot. A host does that itself, once it has challenged the seat's holder.
package recovery

import (
	"context"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/keeper/audit"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/handover"
	"github.com/ferrowood/holdfast/internal/keeper/load"
	"github.com/ferrowood/holdfast/internal/keeper/members"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/recent"
)

// Service is safe for concurrent use.
type Service struct {
	*node.Node
	load     *load.Service
	groups   *groups.Service
	members  *members.Service
	audit    *audit.Service
	handover Handover
	gatherer *gather.Gatherer

	inventories   members.PerHost[inventorySchedule]
	askedForHoles members.PerHost[bool]
	claims        claimQueue
	unproven      unprovenHosts
	cleared       recent.Times[group.HostNum] // when each banned or dismissed host was last cleared out
	revoked       recent.Times[group.HostNum] // when each revoked host was last asked for its shelves
}

// Deps are the services that this one calls.
type Deps struct {
	Load     *load.Service
	Groups   *groups.Service
	Members  *members.Service
	Audit    *audit.Service
	Handover Handover
}

// Handover gets rid of the strays that inventories find, and counts those that stay.
type Handover interface {
	DropStray(context.Context, handover.Stray, *group.Record) error
	DropUnlabelled(context.Context, group.HostNum, *group.Record, group.ShelfID) error
	NoteStrays(handover.StrayNotes, catalog.Host, []api.Holding)
	SetStrays(catalog.Host, handover.StrayNotes)
}

// New returns the service. It starts nothing.
func New(n *node.Node, deps Deps) *Service {
	return &Service{
		Node: n,
		load: deps.Load, groups: deps.Groups, members: deps.Members, audit: deps.Audit, handover: deps.Handover,
		gatherer: gather.New(n.Client, gather.Options{}),
	}
}

// Register has a server answer this service's calls.
func (s *Service) Register(server *rpc.Server) {
	api.EndWait.Handle(server, s.endWait)
	claimCall.Handle(server, s.acceptClaims)
}

// Tick starts the inventories that are due.
func (s *Service) Tick(v *view.View) {
	if v.Session != 0 {
		s.startInventories(v)
		s.resumeUnheard()
		s.startWritingClaims()
		s.startRevoked(v)
		s.keepExpiring()
	}
}

// RecordShelves takes a host's inventory now. It assigns no shelf, and has none handed over.
func (s *Service) RecordShelves(ctx context.Context, h catalog.Host) error {
	_, _, err := s.takeInventory(ctx, h)
	return err
}
