package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// Highest returns the highest committed version that can be found, by asking for one number after another. It is for when
// [Name.Snapshot] has failed with [ErrNoKeeper]. It may be older than the latest.
func (n *Name) Highest(ctx context.Context) (*Snapshot, error) {
	awaitRevocations, resumes := n.client.learnRevocations(ctx), n.longResumes(ctx)
	awaitRevocations()
	h := history{name: n}
	highest := h.anchors()[0].Number
	for _, v := range slices.DeleteFunc(resumes, n.isPastItsKey) {
		highest = max(highest, v.Number)
	}
	for ctx.Err() == nil {
		higher := n.highestAmong(ctx, numbersAbove(highest))
		if higher == 0 {
			higher = n.highestAmong(ctx, resumesAbove(highest))
		}
		if higher == 0 {
			break
		}
		highest = higher
	}
	if highest == 0 || ctx.Err() != nil {
		return nil, interrupted(ctx, fmt.Errorf("%w, and no host that answered has a version of %q", ErrNoKeeper, n.id.Label))
	}
	s, err := h.snapshot(ctx, pin{number: highest})
	if errors.Is(err, ErrVersionInDoubt) { // Its write may have been under way when the keepers failed.
		if r := h.rivalsAt(ctx, highest); len(r.signed) > 0 {
			if before := r.signed[r.roots()[0]].Parent.Number; before > 0 {
				return h.snapshot(ctx, pin{number: before})
			}
		}
	}
	return s, err
}

// numbersAbove returns, in order, about a hundred numbers to look for once one has been found. They lie ever further apart,
// so that each round leaves an eighth of the way to go.
func numbersAbove(found uint64) (numbers []uint64) {
	step := found / slot.ResumeStep * slot.ResumeStep
	for ahead := uint64(1); found+ahead < step+slot.ResumeStep; ahead += max(ahead/8, 1) {
		numbers = append(numbers, found+ahead)
	}
	return numbers
}

// resumesAbove returns every short number at which a name may have been resumed after a version. No new resume takes one,
// but release ba470c3f drew among them all.
func resumesAbove(found uint64) (numbers []uint64) {
	for step := found/slot.ResumeStep + 1; step <= slot.MaxShortNumber/slot.ResumeStep; step++ {
		numbers = append(numbers, step*slot.ResumeStep)
	}
	return numbers
}

// longResumes returns the signed versions that resume the name above [slot.MaxShortNumber].
func (n *Name) longResumes(ctx context.Context) (found []slot.VersionStatement) {
	c := n.client
	// No location ends the search, so it always fails.
	_ = c.newSearch(n.id.LongResumesID()).run(WithoutRetries(ctx), func(ctx context.Context, loc api.Location) (bool, error) {
		v, err := c.gatherer.Statement(ctx, loc, c.trust().Network())
		if err != nil {
			return false, err
		}
		found = append(found, v)
		return false, errLookFurther
	})
	return found
}

// isPastItsKey reports whether a version is above the name's checkpoint for the key that signed it.
func (n *Name) isPastItsKey(v slot.VersionStatement) bool {
	if !n.client.trust().Revoked(v.Signer) {
		return false
	}
	var last uint64
	for _, p := range n.client.trust().Revocations().Checkpoints() {
		if p.Key == v.Signer && p.Name == n.id.ID() {
			last = max(last, p.Number)
		}
	}
	return last > 0 && v.Number > last
}

// highestAmong returns the highest of some numbers that a signed version has, or zero.
func (n *Name) highestAmong(ctx context.Context, numbers []uint64) uint64 {
	c, found := n.client, make([]uint64, len(numbers)+1)
	ids := make([]ContentID, len(numbers))
	for i, number := range numbers {
		ids[i] = n.id.Version(number).ID()
	}
	defer c.Expect(ids)()
	var searches sync.WaitGroup
	for i, number := range numbers {
		searches.Go(func() {
			err := c.newSearch(ids[i]).run(WithoutRetries(ctx), func(ctx context.Context, loc api.Location) (bool, error) {
				v, err := c.gatherer.Statement(ctx, loc, c.trust().Network())
				if err == nil && n.isPastItsKey(v) {
					err = errLookFurther
				}
				return false, err
			})
			if err == nil {
				found[i] = number
			}
		})
	}
	searches.Wait()
	return slices.Max(found)
}
