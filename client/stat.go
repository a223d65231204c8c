package client

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Stat reports on the slots of a file. It is [Client.ReadAndStat] if the content ID has several roots, or
// may have, or if the file seems readable by a root that this client has neither stored nor read. Any
// operator can store other bytes under a content ID. Each part of a large file is treated so.
func (c *Client) Stat(ctx context.Context, cid ContentID) (FileReport, error) {
	report, err := c.keepersReport(ctx, cid)
	if err != nil {
		return report, err
	}
	if len(report.Roots) == 0 && report.Kind != slot.PartList && (!seemsReadable(report) || c.roots.has(digestOf(cid, report.Root, report.Size))) {
		return report, nil
	}
	return c.authenticateFile(ctx, cid, report, c.Stat)
}

// ReadAndStat reads the copies under a content ID in full until it finds the file's own,
// and reports on that. So a file is whole only by a root that hashes to its ID.
func (c *Client) ReadAndStat(ctx context.Context, cid ContentID) (FileReport, error) {
	report, err := c.keepersReport(ctx, cid)
	if err != nil {
		return FileReport{}, err
	}
	return c.authenticateFile(ctx, cid, report, c.ReadAndStat)
}

func seemsReadable(report FileReport) bool {
	return report.State == api.FileWhole || report.State == api.FileRepairing
}

// QuickStat is [Client.Stat] without any read in full, so the report may be on other bytes that were stored under the content ID.
func (c *Client) QuickStat(ctx context.Context, cid ContentID) (FileReport, error) {
	report, err := c.keepersReport(ctx, cid)
	if err != nil || report.Kind != slot.PartList {
		return report, err
	}
	inParts, err := c.statInParts(ctx, cid, report, c.keepersReport)
	if other := slices.IndexFunc(report.Roots, isNoPartList); other >= 0 && !seemsReadable(inParts) { // The list may be a squatter's.
		return askForReport(ctx, c, api.StatRoot, api.RootRequest{CID: cid, Root: report.Roots[other].Root})
	}
	return inParts, err
}

// keepersReport returns the report on whichever entry under an ID is worst off.
func (c *Client) keepersReport(ctx context.Context, cid ContentID) (FileReport, error) {
	return askForReport(ctx, c, api.Stat, cid)
}

// askForReport is [ask] for a report on a file. A keeper that calls it unavailable may itself be cut off from the hosts,
// so that stands only if this client cannot read it either. The slots keep the states that the keeper gave them.
func askForReport[Req any](ctx context.Context, c *Client, call rpc.Call[Req, FileReport], req Req) (FileReport, error) {
	asked := time.Now()
	report, err := ask(ctx, c, call, req)
	report.UseOurClock(asked)
	report.Genuine, report.Parts = nil, nil // Only this client can say.
	for i := range report.Slots {
		report.Slots[i].FullRead = nil // It is no keeper's to tell.
	}
	if err != nil || report.State != api.FileUnavailable || !c.canRead(ctx, report) {
		return report, err
	}
	report.State = api.FileRepairing
	for i, r := range report.Roots {
		if r.Root == report.Root && r.Size == report.Size {
			report.Roots[i].State = report.State
		}
	}
	return report, nil
}

// canRead reports whether the last stripe of the root that a report is on can be read now. That takes k slots.
// Those that the keeper has found lost are left out, as their damage may lie in other stripes.
func (c *Client) canRead(ctx context.Context, report FileReport) bool {
	ctx, cancel := context.WithTimeout(ctx, c.lookupTime())
	defer cancel()
	lost := func(source api.Source) bool {
		return slices.ContainsFunc(report.Slots, func(s api.SlotReport) bool {
			return s.State == "lost" && s.Index == source.Index && s.Host == source.Peer.ID
		})
	}
	for page := c.byKeepers.nextPage(ctx, report.CID, nil); ctx.Err() == nil; {
		loc, ok := c.takeLocation(ctx, report.CID, &page)
		if !ok {
			break
		} else if entry := loc.Place.Entry; entry.Root != report.Root || entry.Size != report.Size {
			continue
		}
		loc.Sources = slices.DeleteFunc(slices.Clone(loc.Sources), lost)
		if _, err := c.gatherer.Fetch(ctx, loc, io.Discard, lastStripe(report.Size), report.Size); err == nil {
			return true
		}
	}
	return false
}

// authenticateReport turns a keeper's report on some roots, which it must list, into one on the file. It reads no list of parts.
func (c *Client) authenticateReport(ctx context.Context, cid ContentID, report FileReport) (_ FileReport, err error) {
	genuine, found := c.authenticateRoots(ctx, cid)
	if found != (Root{}) {
		if report, err = askForReport(ctx, c, api.StatRoot, api.RootRequest{CID: cid, Root: found}); err != nil {
			return FileReport{}, err
		}
	}
	if is, read := genuine[rootAndSize{report.Root, report.Size}]; read {
		report.Genuine = &is
	}
	for i, r := range report.Roots {
		if is, read := genuine[rootAndSize{r.Root, r.Size}]; read {
			report.Roots[i].Genuine = &is
		}
	}
	if found != (Root{}) {
		if report.State == api.FileWhole && !genuine[rootAndSize{report.Root, report.Size}] {
			report.State = api.FileRepairing // It can be read, but some slots are not the file's.
		}
		return report, nil
	}
	// The file is one of the roots that could not be read, or none of them.
	if slices.ContainsFunc(report.Roots, func(r RootReport) bool { return r.Genuine == nil && r.State != api.FileLost }) {
		return FileReport{}, interrupted(ctx, rpc.Errorf(Unavailable, "no root of %v that can be read now is the file's; try again later", cid))
	} else if report.MayLackRoots && !slices.ContainsFunc(report.Roots, func(r RootReport) bool { return r.Genuine == nil }) {
		return FileReport{}, rpc.Errorf(Unavailable, "the known copies of %v are false, and hosts may hold a true one that is not listed; try again later, or store it again", cid)
	}
	report.State = api.FileLost
	return report, nil
}

// rootAndSize tells apart the entries in a report. Hosts can name one that borrows a
// file's root, and its being false says nothing of the file.
type rootAndSize struct {
	root Root
	size int64
}

// authenticateRoots reads the copies under a content ID until one is genuine. It
// returns what it learned of each root, and the genuine one, or else a wrongly encoded one that gave the content.
func (c *Client) authenticateRoots(ctx context.Context, cid ContentID) (genuine map[rootAndSize]bool, found Root) {
	genuine = map[rootAndSize]bool{}
	refuted := map[slot.Entry]bool{}
	for loc := range c.locationsOf(ctx, cid) {
		entry := loc.Place.Entry
		if refuted[entry] || entry.Kind == slot.PartList {
			continue
		}
		if err := c.gatherer.Authenticate(ctx, loc, io.Discard); err == nil {
			genuine[rootAndSize{entry.Root, entry.Size}] = true
			c.roots.add(digestOf(cid, entry.Root, entry.Size))
			return genuine, entry.Root
		} else if errors.Is(err, gather.ErrFalse) {
			genuine[rootAndSize{entry.Root, entry.Size}], refuted[entry] = false, true
			if errors.Is(err, gather.ErrFalseRoot) {
				found = entry.Root
			}
		}
	}
	return genuine, found
}
