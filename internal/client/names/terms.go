package names

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/client/fetch"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// listsAtOnce is how many files in parts are asked about at once.
const listsAtOnce = 16

// Terms returns the keepers' word on the term of each of some contents, which is that of its piece or part that has come furthest.
// One that is kept for good is running, and costs no call.
func (ns *Names) Terms(ctx context.Context, contents []Pieces) ([]api.TermState, error) {
	var files []api.TemporaryFile
	var contentOf []int
	states := make([]api.TermState, len(contents))
	for i, pieces := range contents {
		states[i] = api.TermRunning
		for p := range pieces.All() {
			if p.Term.IsTemporary() {
				files, contentOf = append(files, pieces.temporaryFile(p)), append(contentOf, i)
			}
		}
	}
	if len(files) == 0 {
		return states, nil
	}
	reports, err := ns.finder.Terms(ctx, files)
	if err != nil {
		return nil, AsDependency(err)
	}
	var asking errgroup.Group
	asking.SetLimit(listsAtOnce)
	for i := range reports {
		if r := &reports[i]; r.InParts && r.State.IsRunning() {
			asking.Go(func() (err error) {
				r.State, err = ns.termOfParts(ctx, files[i], r.State)
				return err
			})
		}
	}
	if err := asking.Wait(); err != nil {
		return nil, AsDependency(err)
	}
	for i, r := range reports {
		states[contentOf[i]] = furthest(states[contentOf[i]], r.State)
	}
	return states, nil
}

// temporaryFile returns the question about one of the pieces. Its upload ended before its row was written, and within half of its term.
func (ps Pieces) temporaryFile(p Piece) api.TemporaryFile {
	f := api.TemporaryFile{CID: p.File, Root: p.Root, Term: p.Term, EndsS: p.EndsS}
	if time.Now().Unix() >= p.EndsS {
		halfS := p.EndsS - int64(p.Term.Duration()/2/time.Second)
		f.StoredByS = min(cmp.Or(ps.writtenS, halfS), halfS)
	}
	return f
}

// furthest returns the state of a whole with parts in two states.
func furthest(a, b api.TermState) api.TermState {
	if !a.IsPast() && !b.IsPast() && min(a, b) == api.TermUnknown {
		return api.TermUnknown
	}
	return max(a, b)
}

// termOfParts returns the state of a file whose list of parts is running. The list was stored last, so some part ends before it does.
func (ns *Names) termOfParts(ctx context.Context, file api.TemporaryFile, state api.TermState) (api.TermState, error) {
	ids, err := ns.partsOf(ctx, file)
	if err != nil && state == api.TermRunning {
		return state, nil // Or one file whose hosts are away would fail every listing within its term.
	} else if err != nil {
		return api.TermUnknown, nil
	}
	parts := make([]api.TemporaryFile, len(ids))
	for i, id := range ids {
		parts[i] = api.TemporaryFile{CID: id, Term: file.Term, EndsS: file.EndsS, StoredByS: file.StoredByS}
	}
	reports, err := ns.finder.Terms(ctx, parts)
	for _, r := range reports {
		state = furthest(state, r.State)
	}
	return state, err
}

var errNoPartList = errors.New("it is not the file's list of parts")

// partsOf returns the IDs of a file's parts.
func (ns *Names) partsOf(ctx context.Context, file api.TemporaryFile) ([]slot.ContentID, error) {
	return ns.cache.parts.get(ctx, file.CID, func() (ids []slot.ContentID, _ int, _ error) {
		err := ns.finder.NewSearch(file.CID, slot.Hash{}).Run(core.WithoutRetries(ctx), func(ctx context.Context, loc api.Location) (_ bool, err error) {
			var list *fetch.PartList
			if loc.Place.Entry.Kind != slot.PartList {
				return false, errNoPartList
			} else if list, err = ns.fetcher.OpenPartList(ctx, loc); err != nil {
				return false, err
			}
			for i := range list.Entry.Parts() {
				ids = append(ids, list.ID(i))
			}
			return false, nil
		})
		return ids, len(ids) * merkle.HashSize, err
	})
}
