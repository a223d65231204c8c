package names

import (
	"context"
	"errors"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// stateOf returns a name's head or its loss, and what that was judged from. The caller has caught up with the catalog.
func (s *Service) stateOf(ctx context.Context, name slot.Name) (api.NameState, catalog.HeadSwap, error) {
	s.witness.Confirm(ctx)
	head := s.Catalog.NameHead(name)
	g := s.Catalog.Generation() // after the head, so that it has come at least as far
	state, seen := api.NameState{Label: name.Label}, catalog.HeadSwap{Name: name, Old: head, Generation: g.Number, Loss: g.LastLoss()}
	vouched := head.IsLatestIn(g)
	if (vouched || !g.WasLost()) && !s.IsBelieved(g) {
		return state, seen, api.ErrNamesUnsure
	} else if err := s.CheckCallersMarks(ctx); err != nil {
		return state, seen, err
	}
	if vouched && s.isOvertakenOnShelves(ctx, name, head, g) {
		if !s.CatchUp(ctx) { // The later version may have been committed just now.
			return state, seen, s.Unavailable()
		}
		vouched = s.Catalog.NameHead(name).Version != head.Version
	}
	if vouched {
		state.Head, state.Fences, state.NeverLost = head.Version, head.Fences, !g.WasLost()
		s.GiveMark(ctx, group.Mark{Generation: head.Written.Generation, Revision: head.Written.Revision + 1}) // Written is from just before the commit.
		return state, seen, ctx.Err()
	}
	loss, err := s.lossOf(ctx, seen)
	if state.Loss = &loss; err == nil {
		err = s.noteFound(ctx, seen, loss.Highest())
	}
	return state, seen, err
}

// isOvertakenOnShelves reports whether hosts can prove that a version after a head was committed: by its commit note, or by the
// version after that. This finds a disk that went back by less time than hosts take to hear of the catalog's progress.
func (s *Service) isOvertakenOnShelves(ctx context.Context, name slot.Name, head catalog.NameHead, g belief.Generation) bool {
	if g.UnbrokenSince(head.Written) {
		return false
	}
	_, signed := s.statementOf(ctx, claimTo(name, head.Version.Number+2))
	return signed || s.hasNotedChild(ctx, name, head.Version)
}

// noteFound writes down that hosts have shown a later version than a name's head. That is no loss of the whole
// catalog, or any operator could bring one about, by signing the commit note of a version that was never committed.
func (s *Service) noteFound(ctx context.Context, seen catalog.HeadSwap, number uint64) error {
	if number <= max(seen.Old.Version.Number, seen.Old.Shown) || s.isOneNameTooMany(seen) || !s.CanWrite(s.View()) {
		return nil
	} else if err := s.Catalog.NoteLaterVersion(ctx, seen.Name, seen.Old, number); err != nil && !errors.Is(err, catalog.ErrConflict) {
		return s.Unavailable()
	}
	return nil
}

func (s *Service) isOneNameTooMany(seen catalog.HeadSwap) bool {
	return seen.Old == catalog.NameHead{} && len(s.Catalog.Labels(seen.Name.Owner)) >= api.MaxNames
}

// lossOf returns the versions from which a name could be resumed, and the number at which.
func (s *Service) lossOf(ctx context.Context, seen catalog.HeadSwap) (api.NameLoss, error) {
	name, head := seen.Name, seen.Old
	sure := s.KnowsAll(ctx) && s.IsBelieved(s.Catalog.Generation())
	s.survey.refresh(s.Catalog)
	loss := api.NameLoss{Found: s.highestVersions(ctx, name, head.Version.Number, head.Shown)}
	if ctx.Err() != nil || !sure {
		return loss, ctx.Err()
	}
	var ok bool
	if loss.ResumeAt, ok = slot.ResumeNumber(loss.Highest(), seen.Loss.Draw); !ok {
		return loss, rpc.Errorf(rpc.Failed, "%v has used up its version numbers; copy %v@%d to another name", name, name, loss.Highest())
	}
	return loss, nil
}
