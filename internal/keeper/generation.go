package keeper

import (
	"context"
	"math"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/wire"
)

var generationChore = &chore{"record a generation", 1}

// keepGeneration begins a generation when one is due, and records the end of a
// survey, so that a keeper that starts later need not wait for the same hosts.
func (k *Keeper) keepGeneration(v *census.View) {
	_, alive := k.catalog.Session()
	switch {
	case alive && v.Generation.Number == 0: // The catalog begins the later ones by itself.
		k.do(generationChore, nil, func(ctx context.Context) error { return k.catalog.NewGeneration(ctx, k.cfg.HasRun) })
	case v.Sure && !v.Generation.Wait.Over:
		k.do(generationChore, nil, func(ctx context.Context) error { return k.catalog.EndWait(ctx, v.Generation.Number) })
	}
}

// checkMemory compares what a host remembers of the catalog with the catalog.
func (k *Keeper) checkMemory(ctx context.Context, h catalog.Host, vitals wire.Vitals) error {
	ctx, cancel := context.WithTimeout(ctx, k.patience())
	defer cancel()
	k.sets.hear(vitals.Set)
	k.cfg.Self.Trust().Revoke(vitals.Revoked...) // false or old lists change nothing
	mark, ok := k.openMark(vitals.Mark)
	if g := k.catalog.Generation(); !ok || accountsFor(g, mark) && !g.Raises(mark) {
		return nil
	}
	k.absorbing.Lock()
	defer k.absorbing.Unlock()
	if err := k.catalog.Sync(ctx); err != nil {
		return err
	} else if accountsFor(k.catalog.Generation(), mark) {
		return k.catalog.RaiseWait(ctx, mark)
	}
	k.log.Warn("the catalog has gone back in time; catching up from the shelves", "host", h.Peer.ID.Short(), "generation", mark.Generation, "revision", mark.Revision)
	return k.catalog.NewGeneration(ctx, true, wholeOf(mark))
}

// accountsFor reports whether the catalog has what was written by a mark, or is waiting for it.
func accountsFor(g catalog.Generation, mark group.Mark) bool {
	return g.Knows(mark) && !(forgotten(g, mark) && g.Wait.EndedEarly(mark))
}

// overtaken reports whether a host has heard from a catalog other than this one, as from
// a copy that has been started elsewhere. If so, a generation above that one's has begun.
func (k *Keeper) overtaken(ctx context.Context, host wire.Peer) bool {
	before := k.catalog.Generation().Number
	vitals, err := ask(ctx, k, k.patience(), wire.PingForMark, host, wire.PingRequest{AskMark: true})
	return err == nil && (k.checkMemory(ctx, catalog.Host{Peer: host}, vitals) != nil || k.catalog.Generation().Number != before)
}

// forgotten reports whether the catalog may lack what was written around a mark.
func forgotten(g catalog.Generation, mark group.Mark) bool {
	return !g.Knows(mark) || g.Knows(wholeOf(mark))
}

// wholeOf stands for all of a lost generation. A survey finds whatever was
// written in it, up to any revision.
func wholeOf(mark group.Mark) group.Mark {
	mark.Revision = math.MaxInt64
	return mark
}

// openMark returns the mark that a host holds, if a keeper truly signed it. That
// of a removed keeper counts only during a survey, where it may be the only sign
// of what was lost. Otherwise its key could begin one survey after another.
func (k *Keeper) openMark(m *wire.SignedMark) (group.Mark, bool) {
	if m == nil {
		return group.Mark{}, false
	}
	mark, removed, err := m.OpenPast(k.cfg.Self.Trust())
	return mark, err == nil && !(removed && k.view.Load().Surveyed)
}

// knowsAll reports whether the catalog, as this keeper has it now, holds every
// file that was acknowledged before the call, in a list or among the unlisted files.
func (k *Keeper) knowsAll(ctx context.Context) bool {
	v := k.view.Load()
	if v.Session == 0 || !v.Sure {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, k.patience()/4)
	defer cancel()
	return k.catalog.Sync(ctx) == nil && k.catalog.Generation().Number == v.Generation.Number && k.catalog.Indexed()
}
