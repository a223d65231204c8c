package verify

import (
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/client/fetch"
	"github.com/ferrowood/holdfast/internal/client/locate"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// judgeInParts is [Verifier.judge] for a list of parts. The verdict is that of the worst part, or of the list if that is worse.
func (vf *Verifier) judgeInParts(ctx context.Context, stored *storedCopy, known slot.Hash, depth Depth) Verdict {
	verdict := vf.judge(ctx, stored, slot.Hash{}, depth) // A list is short, so it is always read.
	if verdict.Root = known; !verdict.IsReadable() {
		return verdict
	}
	list, err := vf.lists.OpenPartList(ctx, stored.Location)
	if err != nil {
		verdict.Proved, verdict.Unproved = 0, nil // The list's proofs say nothing of the file.
		verdict.Err = errs.Because(err, rpc.Unavailable, "its list of parts was proved, but the file could not be read: verify it again, and store it again if you have it")
		if fetch.IsPartGone(err) {
			verdict.Err = api.ErrPartExpired
		}
		return verdict
	}
	parts := vf.verifyParts(ctx, list, known, stored.term, depth)
	for i, part := range parts {
		if errs.CodeOf(part.Err) == rpc.NotFound && list.Entry.Term.IsTemporary() {
			verdict.Proved, verdict.Unproved, verdict.Err = 0, nil, api.ErrPartExpired
			break
		} else if part.Err != nil && part.compare(verdict) < 0 {
			code := rpc.Unavailable
			if part.IsReadable() {
				code = rpc.Failed
			}
			part.CID, part.Root, part.Err = verdict.CID, known, errs.Because(part.Err, code, "part %d of %d", i+1, len(parts))
			verdict = part
		}
	}
	if verdict.IsReadable() {
		verdict.Root = rootOfVerdicts(parts)
	}
	return verdict
}

// IsReadable reports whether at least k slots were proved, of a copy that is the file's.
func (v Verdict) IsReadable() bool { return v.Err == nil || errs.CodeOf(v.Err) == rpc.Failed }

func rootOfVerdicts(parts []Verdict) slot.Hash {
	roots := make([]slot.Hash, len(parts))
	for i, part := range parts {
		roots[i] = part.Root
	}
	return slot.RootOfParts(roots)
}

// verifyParts returns a verdict on each part. A part with only one root is not read in full, as long
// as the roots of all the parts then give the known one.
func (vf *Verifier) verifyParts(ctx context.Context, l *fetch.PartList, known slot.Hash, term settings.Term, depth Depth) []Verdict {
	if known != (slot.Hash{}) {
		verdicts := vf.verifyEach(ctx, l, term, true, depth)
		if rootOfVerdicts(verdicts) == known || slices.ContainsFunc(verdicts, func(v Verdict) bool { return !v.IsReadable() }) {
			return verdicts
		}
	}
	return vf.verifyEach(ctx, l, term, false, depth)
}

func (vf *Verifier) verifyEach(ctx context.Context, l *fetch.PartList, term settings.Term, assumeSoleRoots bool, depth Depth) (verdicts []Verdict) {
	ids := make([]slot.ContentID, l.Entry.Parts())
	for i := range ids {
		ids[i] = l.ID(int64(i))
	}
	for some := range slices.Chunk(ids, verifyBatch) {
		parts, pages := make([]Stored, len(some)), make([]locate.Answer, len(some))
		if assumeSoleRoots {
			_, pages = vf.locateAll(ctx, some)
		}
		for i, id := range some {
			parts[i] = Stored{CID: id, Root: soleRoot(pages[i], l.Entry.Term), Term: term}
		}
		verdicts = append(verdicts, vf.verifyBatch(ctx, parts, depth)...)
	}
	return verdicts
}

// soleRoot returns the root that all of an ID's locations under a term have, or zero.
func soleRoot(page locate.Answer, term settings.Term) slot.Hash {
	all := slices.DeleteFunc(slices.Clone(page.Locations), func(loc api.Location) bool { return loc.Place.Entry.Term != term })
	differs := func(loc api.Location) bool { return loc.Place.Entry != all[0].Place.Entry }
	if len(all) == 0 || page.Next != nil || slices.ContainsFunc(all, differs) {
		return slot.Hash{}
	}
	return all[0].Place.Entry.Root
}
