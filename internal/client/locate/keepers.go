package locate

import (
	"context"
	"errors"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// keeperLocator finds files by asking the keepers. Its calls are in lookup.go.
type keeperLocator struct {
	core *core.Core
	lookups
	outage         *outage
	hostsWereAsked func(slot.ContentID) bool
}

// tryFirst asks one keeper. While they are down, it leaves the file to the hosts as soon as it can.
func (k *keeperLocator) tryFirst(ctx context.Context, p *pass) (served bool) {
	if k.outage.isOn() && k.hostsWereAsked(p.cid) {
		p.lookErr = api.ErrNoKeeper
		return false
	}
	asking, cancel := ctx, func() {}
	if k.core.Seeds.Any() {
		asking, cancel = k.outage.limit(ctx)
	}
	a := k.lookUp(asking, p.cid).unconfirmed() // One keeper's word may not be enough; see askSeveral.
	if cancel(); errors.Is(a.err, context.Canceled) && ctx.Err() == nil {
		a.err = api.ErrNoKeeper
	}
	served, _ = k.try(ctx, p, a)
	return served
}

func (k *keeperLocator) tryAgain(ctx context.Context, p *pass, r *roundResult) (served bool) {
	if p.guess && k.outage.isOn() {
		return false
	}
	end := k.outage.watch(k.core)
	for a := range k.askSeveral(ctx, p.cid) {
		served, r.anyNew = k.try(ctx, p, a)
		r.heard, r.incomplete, r.knowsAll = r.heard || a.err == nil, r.incomplete || a.Incomplete, r.knowsAll || a.KnowsAll
		if served || r.anyNew || p.miss != nil {
			break // The other answers are stale by now.
		}
	}
	if r.heard || ctx.Err() == nil { // or it was the caller that gave up
		end(r.heard)
	}
	return served
}

// try reads from those locations in an answer that have not failed already.
func (k *keeperLocator) try(ctx context.Context, p *pass, a Answer) (served, anyNew bool) {
	if k.tryKnownRoots(ctx, p, a) {
		return true, true
	}
	return k.tryPages(ctx, p, a)
}

// tryKnownRoots tries the copies under the root that the caller knows, and those under the roots
// that a keeper has found genuine. It comes before each page, so no number of false entries delays them.
func (k *keeperLocator) tryKnownRoots(ctx context.Context, p *pass, a Answer) (served bool) {
	if len(a.Locations) <= 1 && a.Next == nil {
		return false
	}
	return slices.ContainsFunc(knownRoots(p.root, a), func(root slot.Hash) bool {
		served, _ := k.tryPages(ctx, p, k.underRoot(ctx, p.cid, root))
		return served
	})
}

func knownRoots(callers slot.Hash, a Answer) []slot.Hash {
	return slices.DeleteFunc(slices.Compact(append([]slot.Hash{callers}, a.genuine()...)), func(root slot.Hash) bool { return root == slot.Hash{} })
}

// tryPages reads from the locations of an answer, and of the pages that follow it.
func (k *keeperLocator) tryPages(ctx context.Context, p *pass, a Answer) (served, anyNew bool) {
	if a.err != nil {
		p.lookErr = a.err
		return false, false
	}
	p.answered = true
	// A location, once seen, outweighs any keeper's word that there is none.
	if p.miss = nil; p.readErr == nil {
		p.miss = finalMiss(p.cid, a)
	}
	queue := p.admit(ctx, a.Locations)
	anyNew = len(queue) > 0
	for a.Next != nil && ctx.Err() == nil {
		if queue, served = p.takeTurns(ctx, queue, 0, true); served {
			return true, true
		}
		a = k.nextPage(ctx, p.cid, a.Next)
		// A true copy that has failed once must not have to wait for all the false ones.
		if a.Next != nil {
			p.tried = slices.DeleteFunc(p.tried, func(loc api.Location) bool { return slices.Contains(knownRoots(p.root, a), loc.Place.Entry.Root) })
		}
		if k.tryKnownRoots(ctx, p, a) {
			return true, true
		}
		more := p.untried(a.Locations)
		// A page that did not come is a reason to ask again, as a new location is.
		queue, anyNew = append(more, queue...), anyNew || len(more) > 0 || a.err != nil
	}
	return p.tryAll(ctx, queue), anyNew
}

// awaitBetter asks keepers now and then, until one knows of many more sound sources.
func (k *keeperLocator) awaitBetter(ctx context.Context, loc api.Location) (_ api.Location, ok bool) {
	entry := loc.Place.Entry
	enough := soundSources(loc) + (entry.Code.N-entry.Code.K)/8
	for wait := firstTurn; pause.For(ctx, wait); wait = min(2*wait, 4*firstTurn) {
		for a := range k.askSeveral(ctx, entry.CID) {
			for _, other := range a.Locations {
				if other.Place.Entry == entry && soundSources(other) > enough && !Covers(loc, other) {
					return other, true
				}
			}
		}
	}
	return api.Location{}, false
}

// finalMiss returns the error for an answer that [isFinalMiss], and nil for any other.
func finalMiss(cid slot.ContentID, a Answer) error {
	switch {
	case !isFinalMiss(a.Whereabouts):
		return nil
	case a.Loss != "":
		return api.UnknownAfterLoss(cid, a.Loss)
	}
	return rpc.Errorf(rpc.NotFound, "the swarm has never acknowledged %v for good, and no term of it is running", cid)
}

// unsureMiss is the error for a file that no keeper has a location for, and that they have not denied either.
func unsureMiss(cid slot.ContentID) error {
	return rpc.Errorf(rpc.Unavailable, "no keeper knows of %v, but none can be sure yet; try again later, or see `holdfast status`", cid)
}
