package names

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Nothing says when a revoked key signed a version or a commit note, so its word decides no number. Its version counts only
// as an ancestor of the keepers' head, of a checkpoint that came with a revocation, or of an unrevoked key's version.
// Any other is in doubt, and can be read by its root.

// learnRevocations asks the keepers once, in the background. If none answers, the search of the hosts brings the lists.
func (ns *Names) learnRevocations(ctx context.Context) (wait func()) {
	var call sync.WaitGroup
	call.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, ns.core.LookupTime())
		defer cancel()
		lists, _ := api.Ask(ctx, ns.core.Keepers, api.Revoked, rpc.None{})
		ns.core.Trust().Revoke(lists...)
	})
	return call.Wait
}

// unrevoked leaves out the candidates that revoked keys have signed.
func (h history) unrevoked(r candidates) candidates {
	r.signed = maps.Clone(r.signed)
	maps.DeleteFunc(r.signed, func(_ slot.Hash, v foundVersion) bool { return h.name.names.core.Trust().Revoked(v.Signer) })
	return r
}

// anchors returns the versions that are known to be committed, the highest first.
func (h history) anchors() []slot.VersionRef {
	refs := []slot.VersionRef{h.head}
	for _, p := range h.name.names.core.Trust().Revocations().Checkpoints() {
		if p.Name == h.name.ID.ID() {
			refs = append(refs, slot.VersionRef{Number: p.Number, Root: p.Root})
		}
	}
	slices.SortStableFunc(refs, func(a, b slot.VersionRef) int { return cmp.Compare(b.Number, a.Number) })
	return refs
}

// ancestorsAtOnce is how many versions are looked for together on the way down.
const ancestorsAtOnce = 64

// ancestor returns the version with a number from which a trusted one follows.
func (h history) ancestor(ctx context.Context, number uint64) (slot.VersionRef, bool) {
	var nearest slot.VersionRef
	for _, ref := range h.anchors() {
		if ref.Number >= number {
			nearest = ref
		}
	}
	if ref, ok := h.descend(ctx, nearest, number); ok || h.head.Number > 0 {
		return ref, ok
	}
	highest := h.name.climb(ctx, number, h.name.longResumes(ctx), numbersAbove).trusted
	if r := h.unrevoked(h.candidatesAt(ctx, highest)); len(r.signed) > 0 { // Any of them was built on a head.
		return h.descend(ctx, r.signed[r.roots()[0]].Parent, number)
	}
	return slot.VersionRef{}, false
}

// descend follows the parents from a version down to a number.
func (h history) descend(ctx context.Context, at slot.VersionRef, number uint64) (_ slot.VersionRef, ok bool) {
	var below []candidates // by how far their numbers are below top
	for top := at.Number; at.Number > number; {
		if top-at.Number >= uint64(len(below)) {
			top = at.Number
			below = h.candidatesDownFrom(ctx, top, min(ancestorsAtOnce, top-number, top%slot.ResumeStep+1))
		}
		at = below[top-at.Number].signed[at.Root].Parent // zero if it cannot be read
	}
	return at, at.Number == number
}

func (h history) candidatesDownFrom(ctx context.Context, top, count uint64) []candidates {
	found, ids := make([]candidates, count), make([]slot.ContentID, count)
	for i := range count {
		ids[i] = h.name.ID.Version(top - i).ID()
	}
	defer h.name.names.finder.Expect(ids)()
	var searches sync.WaitGroup
	for i := range count {
		searches.Go(func() { found[i] = h.candidatesAt(ctx, top-i) })
	}
	searches.Wait()
	return found
}
