package client

import (
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
)

// judgeInParts is [Client.judge] for a list of parts. The verdict is that of the worst part, or of the list if that is worse.
func (c *Client) judgeInParts(ctx context.Context, stored *storedCopy, known Root, depth Depth) Verdict {
	verdict := c.judge(ctx, stored, Root{}, depth) // A list is short, so it is always read.
	if verdict.Root = known; !isReadable(verdict) {
		return verdict
	}
	list, err := c.openPartList(ctx, stored.Location)
	if err != nil {
		verdict.Proved, verdict.Unproved = 0, nil // The list's proofs say nothing of the file.
		verdict.Err = because(err, Unavailable, "its list of parts was proved, but the file could not be read: verify it again, and store it again if you have it")
		return verdict
	}
	parts := list.verify(ctx, known, depth)
	for i, part := range parts {
		if part.Err != nil && part.compare(verdict) < 0 {
			code := Unavailable
			if isReadable(part) {
				code = Failed
			}
			part.CID, part.Root, part.Err = verdict.CID, known, because(part.Err, code, "part %d of %d", i+1, len(parts))
			verdict = part
		}
	}
	if isReadable(verdict) {
		verdict.Root = rootOfVerdicts(parts)
	}
	return verdict
}

func isReadable(v Verdict) bool { return v.Err == nil || CodeOf(v.Err) == Failed }

func rootOfVerdicts(parts []Verdict) Root {
	roots := make([]Root, len(parts))
	for i, part := range parts {
		roots[i] = part.Root
	}
	return rootOfParts(roots)
}

// verify returns a verdict on each part. A part with only one root is not read in full, as long
// as the roots of all the parts then give the known one.
func (l *partList) verify(ctx context.Context, known Root, depth Depth) []Verdict {
	if known != (Root{}) {
		verdicts := l.verifyEach(ctx, true, depth)
		if rootOfVerdicts(verdicts) == known || slices.ContainsFunc(verdicts, func(v Verdict) bool { return !isReadable(v) }) {
			return verdicts
		}
	}
	return l.verifyEach(ctx, false, depth)
}

func (l *partList) verifyEach(ctx context.Context, assumeSoleRoots bool, depth Depth) (verdicts []Verdict) {
	ids := make([]ContentID, l.entry.Parts())
	for i := range ids {
		ids[i] = l.id(int64(i))
	}
	for some := range slices.Chunk(ids, verifyBatch) {
		parts, pages := make([]Stored, len(some)), make([]answer, len(some))
		if assumeSoleRoots {
			_, pages = l.client.locateAll(ctx, some)
		}
		for i, id := range some {
			parts[i] = Stored{CID: id, Root: soleRoot(pages[i])}
		}
		verdicts = append(verdicts, l.client.verifyBatch(ctx, parts, depth)...)
	}
	return verdicts
}

// soleRoot returns the root that all of an ID's locations have, or zero.
func soleRoot(page answer) Root {
	differs := func(loc api.Location) bool { return loc.Place.Entry != page.Locations[0].Place.Entry }
	if len(page.Locations) == 0 || page.Next != nil || slices.ContainsFunc(page.Locations, differs) {
		return Root{}
	}
	return page.Locations[0].Place.Entry.Root
}
