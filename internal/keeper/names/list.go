package names

import (
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// listNames has every name for which [Service.readName] would give a version, so it asks the shelves whenever that would.
func (s *Service) listNames(ctx context.Context, _ rpc.Caller, owner identity.ID) ([]api.NameState, error) {
	s.witness.Confirm(ctx)
	caughtUp, knowsAll := s.CatchUpAndKnowsAll(ctx)
	if !caughtUp {
		return nil, s.Unavailable()
	}
	g, labels := s.Catalog.Generation(), s.Catalog.Labels(owner)
	if !s.IsBelieved(g) || !knowsAll && g.MayLackHeads() {
		return nil, api.ErrNamesUnsure
	} else if err := s.CheckCallersMarks(ctx); err != nil {
		return nil, err
	} else if g.MayLackHeads() {
		labels = append(labels, s.labelsOnShelves(ctx, owner)...)
	}
	slices.Sort(labels)
	var states []api.NameState
	partial := s.mayHideNames(g)
	for _, label := range slices.Compact(labels) {
		name := slot.Name{Owner: owner, Label: label}
		state, _, err := s.stateOf(ctx, name)
		if err != nil {
			return nil, err
		} else if state.Head.Number > 0 || state.Loss != nil { // Else its first version was never committed.
			state.Skipped, state.PartialList = s.skippedVersions(ctx, name, state.Head.Number), partial
			states = append(states, state)
		}
	}
	if partial && len(states) == 0 {
		return nil, api.ErrPartialList
	}
	return states, ctx.Err()
}

// listHeads gives no head that may not be the latest, or readers would refuse the true versions after it.
// It fails while waiting may settle that, and leaves out a name that needs a resume.
func (s *Service) listHeads(ctx context.Context, _ rpc.Caller, keys []identity.ID) (heads []identity.Checkpoint, _ error) {
	if !s.CatchUp(ctx) {
		return nil, s.Unavailable()
	}
	names := s.Catalog.NamesWith(func(h catalog.NameHead) bool {
		return h.Successor != identity.ID{} && slices.Contains(keys, h.Successor)
	})
	names = slices.DeleteFunc(names, func(name slot.Name) bool { return slices.Contains(keys, name.Owner) }) // Those follow.
	for _, owner := range keys {
		for _, label := range s.Catalog.Labels(owner) {
			names = append(names, slot.Name{Owner: owner, Label: label})
		}
	}
	for _, name := range names {
		state, _, err := s.stateOf(ctx, name)
		if rpc.CodeOf(err) == rpc.Unavailable {
			return nil, err
		} else if head := state.Head; err == nil && head.Number > 0 && len(heads) < identity.MaxCheckpoints {
			heads = append(heads, identity.Checkpoint{Name: name.ID(), Number: head.Number, Root: head.Root})
		}
	}
	return heads, nil
}

// mayHideNames reports whether a recovery is under way, with enough hosts unheard to have all that is left of a name.
func (s *Service) mayHideNames(g belief.Generation) bool {
	return g.WasLost() && g.WordWanted() && len(s.View().Unheard()) >= s.Self.Trust().Set().LeastK()
}

// labelsOnShelves returns the labels under which an operator has signed a version that the survey finds, and that the catalog lacks.
func (s *Service) labelsOnShelves(ctx context.Context, owner identity.ID) (labels []string) {
	s.survey.refresh(s.Catalog)
	known := map[slot.Hash]bool{}
	for _, name := range s.Catalog.NamesWith(func(catalog.NameHead) bool { return true }) {
		known[name.ID()] = true
	}
	for _, name := range slices.DeleteFunc(s.survey.names(), func(id slot.Hash) bool { return known[id] }) {
		for _, c := range s.survey.claimsOf(name) {
			v, signed := s.statementOf(ctx, c)
			if signed && v.Owner == owner {
				labels = append(labels, v.Label)
			}
			if signed {
				break
			}
		}
	}
	return labels
}
