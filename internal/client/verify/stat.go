package verify

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/client/fetch"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A report is on the copies of one term. For a bare ID those are the permanent ones, if the keepers know of any, and the report says if
// they are not. For a [Stored], and so for each part of a file, it is on none that does not count.

// Stat reads a file in full only if the keepers' report may be on other bytes.
func (vf *Verifier) Stat(ctx context.Context, cid slot.ContentID) (api.FileReport, error) {
	report, err := vf.keepersReport(ctx, cid)
	if err != nil {
		return report, err
	}
	return vf.readIfInDoubt(ctx, cid, report)
}

// StatStored is [Verifier.Stat] for the copies that count for a file. It takes no notice of its root.
func (vf *Verifier) StatStored(ctx context.Context, file Stored) (api.FileReport, error) {
	report, err := vf.reportThatCounts(ctx, file)
	if err != nil {
		return report, err
	}
	return vf.readIfInDoubt(ctx, file.CID, report)
}

func (vf *Verifier) readIfInDoubt(ctx context.Context, cid slot.ContentID, report api.FileReport) (api.FileReport, error) {
	if len(report.Roots) == 0 && report.Kind != slot.PartList && (!seemsReadable(report) || vf.roots.has(cid, report.Root, report.Size)) {
		return report, nil
	}
	return vf.authenticateFile(ctx, cid, report, vf.StatStored)
}

// ReadAndStat reads the copies under a content ID until it finds the file's own, and reports on that.
func (vf *Verifier) ReadAndStat(ctx context.Context, cid slot.ContentID) (api.FileReport, error) {
	report, err := vf.keepersReport(ctx, cid)
	if err != nil {
		return api.FileReport{}, err
	}
	return vf.authenticateFile(ctx, cid, report, vf.readAndStatPart)
}

func (vf *Verifier) readAndStatPart(ctx context.Context, part Stored) (api.FileReport, error) {
	report, err := vf.reportThatCounts(ctx, part)
	if err != nil {
		return api.FileReport{}, err
	}
	return vf.authenticateFile(ctx, part.CID, report, vf.readAndStatPart)
}

func seemsReadable(report api.FileReport) bool {
	return report.State == api.FileWhole || report.State == api.FileRepairing
}

// QuickStat is [Verifier.Stat] without any read in full.
func (vf *Verifier) QuickStat(ctx context.Context, cid slot.ContentID) (api.FileReport, error) {
	report, err := vf.keepersReport(ctx, cid)
	if err != nil || report.Kind != slot.PartList {
		return report, err
	}
	inParts, err := vf.statInParts(ctx, cid, report, vf.reportThatCounts)
	if other := slices.IndexFunc(report.Roots, isNoPartList); other >= 0 && !seemsReadable(inParts) { // The list may be a squatter's.
		return vf.StatRoot(ctx, api.RootRequest{CID: cid, Root: report.Roots[other].Root})
	}
	return inParts, err
}

// keepersReport returns the report on whichever entry under an ID is worst off.
func (vf *Verifier) keepersReport(ctx context.Context, cid slot.ContentID) (api.FileReport, error) {
	return askForReport(ctx, vf, api.Stat, cid)
}

// reportThatCounts is [Verifier.keepersReport] among the copies that count for a file.
func (vf *Verifier) reportThatCounts(ctx context.Context, file Stored) (report api.FileReport, err error) {
	if file.Term.IsTemporary() {
		report, err = vf.StatRoot(ctx, api.RootRequest{CID: file.CID, Term: file.Term})
	} else {
		report, err = vf.keepersReport(ctx, file.CID)
	}
	if err == nil && !file.counts(report.Term) {
		err = onlyTemporary(report.Term)
		vf.findEnded(ctx, []Stored{file}, func(int) *error { return &err })
		return api.FileReport{}, err
	}
	return report, api.OfTerm(file.Term, err)
}

// StatRoot returns the keepers' report on one root of a file.
func (vf *Verifier) StatRoot(ctx context.Context, req api.RootRequest) (api.FileReport, error) {
	return askForReport(ctx, vf, api.StatRoot, req)
}

// askForReport is [core.Ask] for a report on a file. A keeper that calls it unavailable may itself be cut off from the hosts,
// so that stands only if this client cannot read it either. The slots keep the states that the keeper gave them.
func askForReport[Req any](ctx context.Context, vf *Verifier, call rpc.Call[Req, api.FileReport], req Req) (api.FileReport, error) {
	vf.core.Throttle.Spread(ctx, lookupBytes)
	asked := time.Now()
	report, err := core.Ask(ctx, vf.core, call, req)
	report.UseOurClock(asked)
	report.Genuine, report.Parts = nil, nil // Only this client can say.
	for i := range report.Slots {
		report.Slots[i].FullRead = nil // It is no keeper's to tell.
	}
	if err != nil || report.State != api.FileUnavailable || !vf.canRead(ctx, report) {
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
func (vf *Verifier) canRead(ctx context.Context, report api.FileReport) bool {
	ctx, cancel := context.WithTimeout(ctx, vf.core.LookupTime())
	defer cancel()
	lost := func(source api.Source) bool {
		return slices.ContainsFunc(report.Slots, func(s api.SlotReport) bool {
			return s.State == "lost" && s.Index == source.Index && s.Host == source.Peer.ID
		})
	}
	for page := vf.finder.FirstPage(ctx, report.CID); ctx.Err() == nil; {
		loc, ok := vf.finder.TakeLocation(ctx, report.CID, &page)
		if !ok {
			break
		} else if entry := loc.Place.Entry; entry.Root != report.Root || entry.Size != report.Size {
			continue
		}
		loc.Sources = slices.DeleteFunc(slices.Clone(loc.Sources), lost)
		if _, err := vf.core.Gatherer.Fetch(ctx, loc, io.Discard, fetch.LastStripe(report.Size), report.Size); err == nil {
			return true
		}
	}
	return false
}

// authenticateReport turns a keeper's report on some roots, which it must list, into one on the file. It reads no list of parts.
func (vf *Verifier) authenticateReport(ctx context.Context, cid slot.ContentID, report api.FileReport) (_ api.FileReport, err error) {
	genuine, found := vf.authenticateRoots(ctx, cid, report.Term)
	if found != (slot.Hash{}) {
		if report, err = vf.StatRoot(ctx, api.RootRequest{CID: cid, Root: found}); err != nil {
			return api.FileReport{}, err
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
	if found != (slot.Hash{}) {
		if report.State == api.FileWhole && !genuine[rootAndSize{report.Root, report.Size}] {
			report.State = api.FileRepairing // It can be read, but some slots are not the file's.
		}
		return report, nil
	}
	// The file is one of the roots that could not be read, or none of them.
	if slices.ContainsFunc(report.Roots, func(r api.RootReport) bool { return r.Genuine == nil && r.State != api.FileLost }) {
		return api.FileReport{}, errs.Interrupted(ctx, rpc.Errorf(rpc.Unavailable, "no root of %v that can be read now is the file's; try again later", cid))
	} else if report.MayLackRoots && !slices.ContainsFunc(report.Roots, func(r api.RootReport) bool { return r.Genuine == nil }) {
		return api.FileReport{}, rpc.Errorf(rpc.Unavailable, "the known copies of %v are false, and hosts may hold a true one that is not listed; try again later, or store it again", cid)
	}
	report.State = api.FileLost
	return report, nil
}

// rootAndSize tells apart the entries in a report. Hosts can name one that borrows a
// file's root, and its being false says nothing of the file.
type rootAndSize struct {
	root slot.Hash
	size int64
}

// authenticateRoots reads the copies under a content ID and a term until one is genuine. It
// returns what it learned of each root, and the genuine one, or else a wrongly encoded one that gave the content.
func (vf *Verifier) authenticateRoots(ctx context.Context, cid slot.ContentID, term settings.Term) (genuine map[rootAndSize]bool, found slot.Hash) {
	genuine = map[rootAndSize]bool{}
	refuted := map[slot.Entry]bool{}
	for loc := range vf.finder.LocationsOf(ctx, cid) {
		entry := loc.Place.Entry
		if refuted[entry] || entry.Kind == slot.PartList || entry.Term != term {
			continue
		}
		if err := vf.core.Gatherer.Authenticate(ctx, loc, io.Discard); err == nil {
			genuine[rootAndSize{entry.Root, entry.Size}] = true
			vf.roots.Add(cid, entry.Root, entry.Size)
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
