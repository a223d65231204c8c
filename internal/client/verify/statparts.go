package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/client/fetch"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// statWidth is how many parts are reported on at once. Each may have to be read.
const statWidth = 8

// A statFunc reports on one ID.
type statFunc func(context.Context, Stored) (api.FileReport, error)

// healthOf orders the states of a file from worst to best.
func healthOf(state string) int {
	return slices.Index([]string{api.FileLost, api.FileUnavailable, api.FileRepairing, api.FileWhole}, state)
}

func isPartList(r api.RootReport) bool   { return r.Kind == slot.PartList }
func isNoPartList(r api.RootReport) bool { return !isPartList(r) }

// authenticateFile is [Verifier.authenticateReport] for a file that may be stored whole, in parts, or both
// ways. Anyone can store a true list without its parts, so one way's being lost says nothing of the other.
func (vf *Verifier) authenticateFile(ctx context.Context, cid slot.ContentID, told api.FileReport, statPart statFunc) (api.FileReport, error) {
	if len(told.Roots) == 0 {
		told.Roots = []api.RootReport{{Root: told.Root, Size: told.Size, State: told.State, Kind: told.Kind}}
	}
	if !slices.ContainsFunc(told.Roots, isPartList) && told.MoreRoots == 0 {
		return vf.authenticateReport(ctx, cid, told)
	}
	inParts, partsErr := vf.statInParts(ctx, cid, told, statPart)
	onlyLists := told.MoreRoots == 0 && !slices.ContainsFunc(told.Roots, isNoPartList)
	if onlyLists || inParts.State == api.FileWhole {
		return inParts, partsErr
	}
	whole, err := vf.authenticateReport(ctx, cid, told)
	if seemsReadable(inParts) && healthOf(inParts.State) > healthOf(whole.State) {
		return inParts, nil
	}
	return whole, err
}

// statInParts reports on the parts of the file's own list. told has the roots that a keeper knows of.
func (vf *Verifier) statInParts(ctx context.Context, cid slot.ContentID, told api.FileReport, statPart statFunc) (api.FileReport, error) {
	alone := len(told.Roots) <= 1
	if alone && !seemsReadable(told) {
		told.Size, told.Root = 0, slot.Hash{} // They are the list's. Without it, the file's are not known.
		return told, nil
	}
	list := vf.findPartList(ctx, cid, told.Term, alone)
	if list == nil {
		return api.FileReport{}, errs.Interrupted(ctx, rpc.Errorf(rpc.Unavailable, "no list of parts that can be read now is that of %v; try again later", cid))
	}
	report, err := vf.StatRoot(ctx, api.RootRequest{CID: cid, Root: list.Entry.Root})
	if err != nil {
		return api.FileReport{}, err
	}
	return addParts(ctx, list, report, statPart)
}

// findPartList returns the list that is proved to be the file's, or nil. If the ID has no other root,
// it also returns a list whose last part cannot be read, so that a report can say which parts are lost.
func (vf *Verifier) findPartList(ctx context.Context, cid slot.ContentID, term settings.Term, alone bool) *fetch.PartList {
	for loc := range vf.finder.LocationsOf(ctx, cid) {
		if loc.Place.Entry.Kind != slot.PartList || loc.Place.Entry.Term != term {
			continue
		}
		list, err := vf.lists.ReadPartList(ctx, loc)
		if err == nil && (list.Prove(ctx) == nil || alone) && vf.core.Gatherer.Authenticate(ctx, loc, io.Discard) == nil {
			return list
		}
	}
	return nil
}

// addParts turns the report on a list into one on its file, with the state and the slots of the worst part, or of the list if that is worse.
func addParts(ctx context.Context, l *fetch.PartList, report api.FileReport, statPart statFunc) (api.FileReport, error) {
	parts, roots := make([]api.PartReport, l.Entry.Parts()), make([]slot.Hash, l.Entry.Parts())
	var mu sync.Mutex
	worst, worstAt, allRead := report, l.Entry.Parts(), true
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(statWidth)
	for i := range l.Entry.Parts() {
		asking.Go(func() error {
			part, err := statPart(ctx, Stored{CID: l.ID(i), Term: l.Entry.Term})
			part, err = asState(ctx, part, err)
			parts[i], roots[i] = api.PartReport{CID: l.ID(i), Offset: l.Start(i), Size: l.SizeOf(i), State: part.State}, part.Root
			mu.Lock()
			defer mu.Unlock()
			if cmp.Or(cmp.Compare(healthOf(part.State), healthOf(worst.State)), cmp.Compare(i, worstAt)) < 0 {
				worst, worstAt = part, i
			}
			if part.Term.IsTemporary() && part.Ends.Before(report.Ends) {
				report.Left, report.Ends = part.Left, part.Ends
			}
			allRead = allRead && part.Genuine != nil && *part.Genuine
			return err
		})
	}
	if err := asking.Wait(); err != nil {
		return api.FileReport{}, err
	} else if l.Size == 0 && seemsReadable(worst) {
		return api.FileReport{}, rpc.Errorf(rpc.Unavailable, "the last part of %v cannot be read now; try again later", report.CID)
	}
	report.Size, report.Parts, report.State, report.Slots = l.Size, parts, worst.State, worst.Slots
	report.K, report.N = cmp.Or(worst.K, report.K), cmp.Or(worst.N, report.N)
	if report.Root, report.Genuine = slot.RootOfParts(roots), nil; allRead {
		report.Genuine = &allRead
	}
	return report, nil
}

// asState takes the outcome for one of several files. What is wrong with that one alone is a state, and no error.
func asState(ctx context.Context, report api.FileReport, err error) (api.FileReport, error) {
	switch {
	case err == nil || ctx.Err() != nil || errors.Is(err, api.ErrNoKeeper) || errors.Is(err, api.ErrExpired):
	case errs.CodeOf(err) == rpc.NotFound:
		return api.FileReport{State: api.FileLost, Slots: []api.SlotReport{}}, nil
	case errs.CodeOf(err) == rpc.Unavailable:
		return api.FileReport{State: api.FileUnavailable, Slots: []api.SlotReport{}}, nil
	}
	return report, err
}

// Worst returns the index and the report of whichever of some files is worst off. There must be at least one.
// It leaves out those that have expired, and then returns [api.ErrExpired] beside the rest.
func Worst(ctx context.Context, files int, stat func(_ context.Context, i int) (api.FileReport, error)) (int, api.FileReport, error) {
	expired := 0
	var mu sync.Mutex
	worst, worstAt := api.FileReport{State: api.FileWhole}, files
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(statWidth)
	for i := range files {
		asking.Go(func() error {
			report, err := stat(ctx, i)
			report, err = asState(ctx, report, err)
			mu.Lock()
			defer mu.Unlock()
			if errors.Is(err, api.ErrExpired) {
				expired++
				return nil
			} else if cmp.Or(cmp.Compare(healthOf(report.State), healthOf(worst.State)), cmp.Compare(i, worstAt)) < 0 {
				worst, worstAt = report, i
			}
			return err
		})
	}
	if err := asking.Wait(); err != nil {
		return 0, api.FileReport{}, err
	} else if expired == files {
		return 0, api.FileReport{}, rpc.Errorf(rpc.Usage, "there is nothing to report on, as all of the files have expired")
	} else if expired > 0 {
		return worstAt, worst, fmt.Errorf("%d of the stored files are left out: %w", expired, api.ErrExpired)
	}
	return worstAt, worst, nil
}
