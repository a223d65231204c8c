package names

import (
	"context"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// stateOf returns a name's head or its loss, and what that was judged from. The caller has caught up with the catalog.
func (s *Service) stateOf(ctx context.Context, name slot.Name) (api.NameState, catalog.HeadSwap, error) {
	head := s.Catalog.NameHead(name)
	g := s.Catalog.Generation() // after the head, so that it has come at least as far
	state, seen := api.NameState{Label: name.Label}, catalog.HeadSwap{Name: name, Old: head, Generation: g.Number}
	vouched := g.VouchesFor(head)
	if (vouched || !g.History.Lost()) && !s.isSure(g) {
		return state, seen, api.ErrNamesUnsure
	}
	if vouched && s.isOvertakenOnShelves(ctx, name, head, g) {
		if !s.CatchUp(ctx) { // The later version may have been committed just now.
			return state, seen, s.Unavailable()
		}
		vouched = s.Catalog.NameHead(name) != head
	}
	if vouched {
		state.Head, state.NeverLost = head.Version, !g.History.Lost()
		return state, seen, ctx.Err()
	}
	loss, err := s.lossOf(ctx, name, head)
	state.Loss = &loss
	return state, seen, err
}

// isSure reports whether the catalog, in a generation, would by now have learned of a loss from the hosts.
// It does not need them to go on answering, since a name must stay readable with as few hosts as its files need.
func (s *Service) isSure(g catalog.Generation) bool {
	v, founded := s.View(), g.History == catalog.NeverLost || g.History.Lost()
	return founded && v.Phase == view.Complete && v.Generation.Number == g.Number && s.CheckSet() == nil && !s.Catalog.Damaged()
}

// isOvertakenOnShelves reports whether hosts can prove that a version after a head was committed: by its commit note, or by the
// version after that. This finds a disk that went back by less time than hosts take to hear of the catalog's progress.
func (s *Service) isOvertakenOnShelves(ctx context.Context, name slot.Name, head catalog.NameHead, g catalog.Generation) bool {
	if g.UnbrokenSince(head.Written) {
		return false
	}
	_, signed := s.statementOf(ctx, name.Version(head.Version.Number+2).ID())
	return signed || s.hasNotedChild(ctx, name, head.Version)
}

func (s *Service) lossOf(ctx context.Context, name slot.Name, head catalog.NameHead) (api.NameLoss, error) {
	sure := s.KnowsAll(ctx) && !s.Catalog.Damaged()
	s.survey.refresh(s.Catalog)
	loss := api.NameLoss{Found: s.highestVersions(ctx, name)}
	if ctx.Err() != nil || !sure {
		return loss, ctx.Err()
	}
	var ok bool
	if loss.ResumeAt, ok = slot.ResumeNumber(max(loss.Highest(), head.Version.Number)); !ok {
		return loss, rpc.Errorf(rpc.Failed, "%v has used up its version numbers; copy %v@%d to another name", name, name, loss.Highest())
	}
	return loss, nil
}
