// Package groups is what the other services share about groups and their shelves. It
// knows which groups are unfinished or faulty, puts packing lists on shelves and
// fetches them back, signs and reads shelves' labels, and names a group's sources.
package groups

import (
	"context"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/shelves"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Service is safe for concurrent use.
type Service struct {
	*node.Node
	rivals Rivals
	copies Copies

	index        index
	unknownCodes unknownCodes
	firstProofs  firstProofs
}

// Rivals finds out whether a host has heard from another catalog, and if so begins a generation above that one's.
type Rivals interface {
	Overtaken(context.Context, rpc.Peer) bool
}

// Copies names the spares that this keeper had made while it could not record them.
type Copies interface {
	SparesIn(*group.Record) shelves.Table
}

// New returns the service. It starts nothing.
func New(n *node.Node, rivals Rivals, copies Copies) *Service {
	s := &Service{Node: n, rivals: rivals, copies: copies}
	s.index.init()
	s.unknownCodes.shelves = map[group.ShelfID]unknownCode{}
	return s
}

// Register has a server answer this service's calls.
func (s *Service) Register(server *rpc.Server) {
	listsCall.Handle(server, s.serveLists)
	firstProofsCall.Handle(server, s.acceptFirstProofs)
}

// Note takes in a group's record whenever the catalog loads or changes it.
func (s *Service) Note(rec *group.Record) { s.index.note(rec) }

// Faulty returns the groups that have a damaged shelf or a vacant seat, or false if there are over most.
func (s *Service) Faulty(most int) (map[group.ID]bool, bool) { return s.index.faultyGroups(most) }

// Unindexed returns the groups whose packing lists are not yet on all their shelves.
func (s *Service) Unindexed() []group.ID { return s.index.unindexedGroups() }
