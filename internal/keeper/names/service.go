// Package names is the keeper's side of names. It says which version of a name is the latest, and which may follow it.
//
// A name's head is one key in etcd, which is swapped in the transaction that commits a version. The head is
// the answer for as long as the catalog has lost nothing since it was written. After a loss a later version may lie
// on hosts that are away, so the name has no head until its operator signs a version that resumes it.
// Nothing that a host shows ever advances a head.
//
// Read state.go first. survey.go finds the versions that a lost catalog has learned of from the shelves.
package names

import (
	"context"
	"errors"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/witness"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Service is safe for concurrent use.
type Service struct {
	*node.Node
	groups   *groups.Service
	witness  *witness.Service
	gatherer *gather.Gatherer

	survey     survey
	statements statements
	skipped    skippedNames
	overtaken  overtakenWriters
	queues     queues
}

// New returns the service. It starts nothing.
func New(n *node.Node, groups *groups.Service, witness *witness.Service) *Service {
	return &Service{Node: n, groups: groups, witness: witness, gatherer: gather.New(n.Client, gather.Options{})}
}

// Register has a server answer this service's calls.
func (s *Service) Register(server *rpc.Server) {
	api.ReadName.Handle(server, s.readName)
	api.ListNames.Handle(server, s.listNames)
	api.ListHeads.Handle(server, s.listHeads)
	api.QueueForName.Handle(server, s.queueForName)
}

func (s *Service) readName(ctx context.Context, from rpc.Caller, req api.NameRequest) (api.NameState, error) {
	if err := slot.CheckLabel(req.Name.Label); err != nil {
		return api.NameState{}, rpc.Errorf(rpc.Usage, "%v", err)
	} else if !s.CatchUp(ctx) {
		return api.NameState{}, s.Unavailable()
	}
	state, seen, err := s.stateOf(ctx, req.Name)
	switch {
	case errors.Is(err, api.ErrNamesUnsure) && req.EvenIfUnsure:
		state.Head, err = seen.Old.Version, nil
	case err != nil || state.Loss != nil || req.ToWrite:
	case state.Head.Number == 0 && s.JudgeMiss(ctx).Never:
		err = rpc.Errorf(rpc.NotFound, "the swarm has never acknowledged a version of %v", req.Name)
	case state.Head.Number == 0:
		err = api.ErrNamesUnsure
	case req.Fence != nil:
		state.Fences, err = state.Fences+1, s.fence(ctx, from, seen, *req.Fence)
	case req.ToResume:
		var loss api.NameLoss
		loss, err = s.lossOf(ctx, seen)
		state.Loss = &loss
	case req.Skipped:
		state.Skipped = s.skippedVersions(ctx, req.Name, state.Head.Number)
	}
	return state, err
}
