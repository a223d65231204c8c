package names

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Highest returns the highest committed version that can be found without keepers, by asking for one number after another.
func (n *Name) Highest(ctx context.Context) (*Version, error) {
	if !n.day.IsZero() {
		return nil, rpc.Errorf(rpc.Unavailable, "only a keeper can show that no later version has that date: read the name by a version's number")
	}
	awaitRevocations, resumes := n.names.learnRevocations(ctx), n.longResumes(ctx)
	awaitRevocations()
	h := history{name: n}
	found := n.climb(ctx, h.anchors()[0].Number, resumes, numbersAbove, resumesAbove)
	highest := cmp.Or(found.trusted, found.signed)
	if ctx.Err() != nil && highest > 0 {
		return nil, errs.Interrupted(ctx, rpc.Errorf(rpc.Unavailable, "the search for a higher version than %v@%d was still under way", n, highest))
	} else if ctx.Err() != nil {
		return nil, errs.Interrupted(ctx, rpc.Errorf(rpc.Unavailable, "the search for a version of %q was still under way", n.ID.Label))
	} else if highest == 0 {
		return nil, fmt.Errorf("%w, and no host that answered has a version of %q", api.ErrNoKeeper, n.ID.Label)
	}
	s, err := h.read(ctx, pin{number: highest})
	if errors.Is(err, ErrVersionInDoubt) { // Its write may have been under way when the keepers failed.
		if r := h.unrevoked(h.candidatesAt(ctx, highest)); len(r.signed) > 0 {
			if before := r.signed[r.roots()[0]].Parent.Number; before > 0 {
				return h.read(ctx, pin{number: before})
			}
		}
	}
	return s, err
}

// highestFound has the highest numbers that a search has found.
type highestFound struct {
	signed  uint64 // by any key of the name
	trusted uint64 // by one that is not revoked
}

func (n *Name) noteFound(found *highestFound, v slot.VersionStatement) {
	if found.signed = max(found.signed, v.Number); !n.names.core.Trust().Revoked(v.Signer) {
		found.trusted = max(found.trusted, v.Number)
	}
}

// climb looks for ever higher versions, from a number and some resumes. Each round takes the first of some ways to guess that finds one.
// It goes on from a revoked key's versions too, since its successor's may lie beyond them, but they never keep it from a trusted one's.
func (n *Name) climb(ctx context.Context, from uint64, resumes []slot.VersionStatement, guesses ...func(found uint64) []uint64) highestFound {
	found := highestFound{from, from}
	for _, v := range resumes {
		n.noteFound(&found, v)
	}
	for searched := map[uint64]bool{}; ctx.Err() == nil; {
		top := &found.trusted
		if searched[*top] {
			top = &found.signed
		}
		if from = *top; searched[from] {
			break
		}
		searched[from] = true
		for _, guess := range guesses {
			if n.lookAmong(ctx, guess(from), &found); *top > from {
				break
			}
		}
	}
	return found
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
	ns := n.names
	// No location ends the search, so it always fails.
	_ = ns.finder.NewGuess(n.ID.LongResumesID()).Run(core.WithoutRetries(ctx), func(ctx context.Context, loc api.Location) (bool, error) {
		v, err := ns.core.Gatherer.Statement(ctx, loc, ns.core.Trust().Network())
		if err != nil {
			return false, err
		}
		found = append(found, v)
		return false, errLookFurther
	})
	return found
}

// lookAmong notes the signed versions that have some numbers.
func (n *Name) lookAmong(ctx context.Context, numbers []uint64, found *highestFound) {
	ns, ids := n.names, make([]slot.ContentID, len(numbers))
	for i, number := range numbers {
		ids[i] = n.ID.Version(number).ID()
	}
	defer ns.finder.Expect(ids)()
	var mu sync.Mutex
	var searches sync.WaitGroup
	for _, id := range ids {
		searches.Go(func() {
			_ = ns.finder.NewGuess(id).Run(core.WithoutRetries(ctx), func(ctx context.Context, loc api.Location) (bool, error) {
				v, err := ns.core.Gatherer.Statement(ctx, loc, ns.core.Trust().Network())
				if err != nil {
					return false, err
				}
				mu.Lock()
				defer mu.Unlock()
				if n.noteFound(found, v); ns.core.Trust().Revoked(v.Signer) {
					return false, errLookFurther
				}
				return false, nil
			})
		})
	}
	searches.Wait()
}
