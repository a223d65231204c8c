// Package fitness has a keeper that cannot do its work give it to the others, and say
// why. It also follows the keepers that should have a session and have none.
package fitness

import (
	"sync"

	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum"
	"github.com/ferrowood/holdfast/internal/keeper/load"
	"github.com/ferrowood/holdfast/internal/keeper/members"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Service judges this keeper's own fitness. It is safe for concurrent use.
type Service struct {
	*node.Node
	load    *load.Service
	members *members.Service
	member  *quorum.Node // this keeper's part of etcd, if it has one

	absences    absences
	lag         lagHistory
	recalled    sync.Once
	warnOfFiles sync.Once
}

// New returns the service. It starts nothing.
func New(n *node.Node, load *load.Service, members *members.Service, member *quorum.Node) *Service {
	return &Service{Node: n, load: load, members: members, member: member}
}

// Register has a server answer this service's calls.
func (s *Service) Register(server *rpc.Server) {
	problemCall.Handle(server, s.tellProblem)
}

// Tick gives up or takes back this keeper's share of the work, and asks absent keepers why they
// have no session.
func (s *Service) Tick(v *view.View) {
	s.Health.NoteVote(!s.LacksVote())
	if s.member != nil {
		s.Health.NoteRaftUnheard(s.member.Unheard())
	}
	s.review(v)
	s.help(v)
	s.followAbsences(v)
}
