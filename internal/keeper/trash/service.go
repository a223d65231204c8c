// Package trash takes the admin's orders about dropped shelves to the hosts: untrash,
// which brings them back, and purge, which frees what no handover can, or strikes out files that no host has.
// It also looks for drops that a stolen key has ordered.
package trash

import (
	"context"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/handover"
	"github.com/ferrowood/holdfast/internal/keeper/members"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/recovery"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/recent"
)

// Service is safe for concurrent use.
type Service struct {
	*node.Node
	groups   *groups.Service
	members  *members.Service
	handover *handover.Service
	recovery Recovery

	awaited  recent.Times[awaitedInventory] // since when
	examined members.PerHost[int]           // how many shelves each host had trashed when its drops were last examined
}

// Deps are the services that this one calls.
type Deps struct {
	Groups   *groups.Service
	Members  *members.Service
	Handover *handover.Service
	Recovery Recovery
}

// Recovery reads what shelves hold beyond the catalog's lists.
type Recovery interface {
	BringInventoryForward(*members.Monitor)
	IsBeyondAnyShelf(group.Place) bool
	MayHaveLastSlots(context.Context, catalog.Host, []group.ShelfID) []bool
	ReadSpare(context.Context, group.ID, api.Source, group.List) recovery.SpareRead
}

// New returns the service. It starts nothing.
func New(n *node.Node, deps Deps) *Service {
	return &Service{
		Node:   n,
		groups: deps.Groups, members: deps.Members, handover: deps.Handover, recovery: deps.Recovery,
	}
}

// Register has a server answer this service's calls.
func (s *Service) Register(server *rpc.Server) {
	api.AskNeeded.Handle(server, s.needed)
	api.AskHoles.Handle(server, s.holes)
	api.Untrash.Handle(server, s.untrash)
	api.LastUntrash.Handle(server, s.lastUntrash)
	api.ListPurgeable.Handle(server, s.listPurgeable)
	api.OrderPurge.Handle(server, s.purge)
	api.ListAbsent.Handle(server, s.listAbsent)
	api.OrderStrike.Handle(server, s.strike)
}
