package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// statWidth is how many parts are reported on at once. Each may have to be read.
const statWidth = 8

// A statFunc reports on one ID.
type statFunc func(context.Context, ContentID) (FileReport, error)

// healthOf orders the states of a file from worst to best.
func healthOf(state string) int {
	return slices.Index([]string{api.FileLost, api.FileUnavailable, api.FileRepairing, api.FileWhole}, state)
}

func isPartList(r RootReport) bool   { return r.Kind == slot.PartList }
func isNoPartList(r RootReport) bool { return !isPartList(r) }

// authenticateFile is [Client.authenticateReport] for a file that may be stored whole, in parts, or both
// ways. Anyone can store a true list without its parts, so one way's being lost says nothing of the other.
func (c *Client) authenticateFile(ctx context.Context, cid ContentID, told FileReport, statPart statFunc) (FileReport, error) {
	if len(told.Roots) == 0 {
		told.Roots = []RootReport{{Root: told.Root, Size: told.Size, State: told.State, Kind: told.Kind}}
	}
	if !slices.ContainsFunc(told.Roots, isPartList) && told.MoreRoots == 0 {
		return c.authenticateReport(ctx, cid, told)
	}
	inParts, partsErr := c.statInParts(ctx, cid, told, statPart)
	onlyLists := told.MoreRoots == 0 && !slices.ContainsFunc(told.Roots, isNoPartList)
	if onlyLists || inParts.State == api.FileWhole {
		return inParts, partsErr
	}
	whole, err := c.authenticateReport(ctx, cid, told)
	if seemsReadable(inParts) && healthOf(inParts.State) > healthOf(whole.State) {
		return inParts, nil
	}
	return whole, err
}

// statInParts reports on the parts of the file's own list. told has the roots that a keeper knows of.
func (c *Client) statInParts(ctx context.Context, cid ContentID, told FileReport, statPart statFunc) (FileReport, error) {
	alone := len(told.Roots) <= 1
	if alone && !seemsReadable(told) {
		told.Size, told.Root = 0, Root{} // They are the list's. Without it, the file's are not known.
		return told, nil
	}
	list := c.findPartList(ctx, cid, alone)
	if list == nil {
		return FileReport{}, interrupted(ctx, rpc.Errorf(Unavailable, "no list of parts that can be read now is that of %v; try again later", cid))
	}
	report, err := askForReport(ctx, c, api.StatRoot, api.RootRequest{CID: cid, Root: list.entry.Root})
	if err != nil {
		return FileReport{}, err
	}
	return list.addParts(ctx, report, statPart)
}

// findPartList returns the list that is proved to be the file's, or nil. If the ID has no other root,
// it also returns a list whose last part cannot be read, so that a report can say which parts are lost.
func (c *Client) findPartList(ctx context.Context, cid ContentID, alone bool) *partList {
	for loc := range c.locationsOf(ctx, cid) {
		if loc.Place.Entry.Kind != slot.PartList {
			continue
		}
		list, err := c.readPartList(ctx, loc)
		if err == nil && (list.prove(ctx) == nil || alone) && c.gatherer.Authenticate(ctx, loc, io.Discard) == nil {
			return list
		}
	}
	return nil
}

// addParts turns the report on a list into one on its file, with the state and the slots of the worst part, or of the list if that is worse.
func (l *partList) addParts(ctx context.Context, report FileReport, statPart statFunc) (FileReport, error) {
	parts, roots := make([]PartReport, l.entry.Parts()), make([]Root, l.entry.Parts())
	var mu sync.Mutex
	worst, worstAt, allRead := report, l.entry.Parts(), true
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(statWidth)
	for i := range l.entry.Parts() {
		asking.Go(func() error {
			part, err := statAsState(ctx, l.id(i), statPart)
			parts[i], roots[i] = PartReport{CID: l.id(i), Offset: l.start(i), Size: l.sizeOf(i), State: part.State}, part.Root
			mu.Lock()
			defer mu.Unlock()
			if cmp.Or(cmp.Compare(healthOf(part.State), healthOf(worst.State)), cmp.Compare(i, worstAt)) < 0 {
				worst, worstAt = part, i
			}
			allRead = allRead && part.Genuine != nil && *part.Genuine
			return err
		})
	}
	if err := asking.Wait(); err != nil {
		return FileReport{}, err
	} else if l.size == 0 && seemsReadable(worst) {
		return FileReport{}, rpc.Errorf(Unavailable, "the last part of %v cannot be read now; try again later", report.CID)
	}
	report.Size, report.Parts, report.State, report.Slots = l.size, parts, worst.State, worst.Slots
	report.K, report.N = cmp.Or(worst.K, report.K), cmp.Or(worst.N, report.N)
	if report.Root, report.Genuine = rootOfParts(roots), nil; allRead {
		report.Genuine = &allRead
	}
	return report, nil
}

// statAsState reports on one of several files. What is wrong with that one alone is a state, and no error.
func statAsState(ctx context.Context, cid ContentID, stat statFunc) (FileReport, error) {
	report, err := stat(ctx, cid)
	switch {
	case err == nil || ctx.Err() != nil || errors.Is(err, ErrNoKeeper):
	case CodeOf(err) == NotFound:
		return FileReport{State: api.FileLost, Slots: []SlotReport{}}, nil
	case CodeOf(err) == Unavailable:
		return FileReport{State: api.FileUnavailable, Slots: []SlotReport{}}, nil
	}
	return report, err
}
