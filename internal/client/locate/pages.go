package locate

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// lookupPart is how many files share a look-up that is repeated. Under the default code the
// answer has 25 kB, and those of three keepers at once take under 5 s at 140 kbit/s.
const lookupPart = 16

// FirstPage asks the keepers afresh for the first of a file's locations.
func (f *Finder) FirstPage(ctx context.Context, cid slot.ContentID) Answer {
	return f.byKeepers.nextPage(ctx, cid, nil)
}

// TakeLocation takes a file's next location off a page, which it turns as need be.
func (f *Finder) TakeLocation(ctx context.Context, cid slot.ContentID, page *Answer) (loc api.Location, ok bool) {
	for !ok && (len(page.Locations) > 0 || page.Next != nil) {
		if len(page.Locations) == 0 {
			*page = f.byKeepers.nextPage(ctx, cid, page.Next)
			continue
		}
		loc, page.Locations = page.Locations[0], page.Locations[1:]
		ok = isLocationOf(cid, loc)
	}
	return loc, ok
}

// LocationsOf yields all the locations under an ID, those that keepers have found genuine first.
func (f *Finder) LocationsOf(ctx context.Context, cid slot.ContentID) iter.Seq[api.Location] {
	return func(yield func(api.Location) bool) {
		for page := f.byKeepers.genuineFirst(ctx, cid, f.byKeepers.nextPage(ctx, cid, nil)); ; {
			if loc, ok := f.TakeLocation(ctx, cid, &page); !ok || !yield(loc) {
				return
			}
		}
	}
}

// LocateAll returns each file's first page, and its error if none of its locations is tried.
func (f *Finder) LocateAll(ctx context.Context, cids []slot.ContentID) (pages []Answer, misses []error) {
	for some := range slices.Chunk(cids, api.MaxLookup) {
		found, err := f.lookUpMany(ctx, some)
		for i, cid := range some {
			a := answerAt(found, i, err)
			if isFinalMiss(a.Whereabouts) && f.core.Keepers.DenialsNeeded() > 1 {
				a = f.byKeepers.confirmMiss(ctx, cid)
			}
			misses = append(misses, cmp.Or(a.err, finalMiss(cid, a), unsureMiss(cid)))
			pages = append(pages, f.byKeepers.genuineFirst(ctx, cid, a))
		}
	}
	return pages, misses
}

// lookUpMany asks again in parts if no keeper answered, since the whole answer may be too long for our link.
func (f *Finder) lookUpMany(ctx context.Context, cids []slot.ContentID) ([]api.Whereabouts, error) {
	found, err := f.lookUpAfresh(ctx, cids)
	if !errors.Is(err, api.ErrNoKeeper) || len(cids) <= lookupPart || ctx.Err() != nil {
		return found, err
	}
	found = nil
	for part := range slices.Chunk(cids, lookupPart) {
		more, err := f.lookUpAfresh(ctx, part)
		if found = append(found, more...); err != nil || len(more) != len(part) {
			return found, err
		}
	}
	return found, nil
}

// AwaitsHosts reports whether a keeper names too few hosts to read a copy, and may yet hear from more.
func AwaitsHosts(w api.Whereabouts, loc api.Location) bool {
	return w.Incomplete && len(loc.Sources) < loc.Place.Entry.Code.K
}

// lookUpAfresh gives a keeper that is unsure of a miss, or of who holds a file, a moment to become sure.
func (f *Finder) lookUpAfresh(ctx context.Context, cids []slot.ContentID) ([]api.Whereabouts, error) {
	_, _ = f.core.Welcome(ctx) // For its timers. If it fails, so will the look-up.
	unsure := func(w api.Whereabouts) bool {
		return !isFinalMiss(w) && !slices.ContainsFunc(w.Locations, func(loc api.Location) bool { return !AwaitsHosts(w, loc) })
	}
	for retry := f.core.Timing().Briefly(); ; {
		found, err := f.byKeepers.lookUpCurrent(ctx, api.LookupRequest{CIDs: cids, Fresh: true})
		if err != nil || !slices.ContainsFunc(found, unsure) || !retry(ctx) {
			return found, err
		}
	}
}
