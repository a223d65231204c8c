// Package trust keeps and spreads what the network's key has signed about who may be
// trusted: the numbered set of keepers, and the lists of revoked keys. Hosts keep copies
// of both, so they outlive every keeper's disk.
package trust

import (
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Service is safe for concurrent use.
type Service struct {
	*node.Node
	sets *Sets
}

// New returns the service. It starts nothing.
func New(n *node.Node, sets *Sets) *Service { return &Service{Node: n, sets: sets} }

// Register has a server answer this service's calls.
func (s *Service) Register(server *rpc.Server) {
	api.AnnounceSet.Handle(server, s.announceSet)
	api.Revoke.Handle(server, s.revoke)
	api.Revoked.Handle(server, s.revoked)
	api.ListOperators.Handle(server, s.listOperators)
	api.ShowUsage.Handle(server, s.showUsage)
}

// HearSet adopts a set that came with some other message, if it is true and newer.
func (s *Service) HearSet(signed identity.SignedSet, overruled ...identity.SignedSet) {
	s.sets.hear(append([]identity.SignedSet{signed}, overruled...)...)
}
