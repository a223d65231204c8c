package keeper

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/examine"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/wire"
)

// A wait ends by the count of seats heard, so no host may add to that count with
// labels that it has saved, or with its word. A shelf counts if its label is from before
// the wait, it proves a file of its group's list, and no other shelf counts for its seat.

var (
	errNotListedYet = errors.New("its group's files are not listed yet")
	errHolderAway   = errors.New("its seat's holder is out of reach")
)

// countHeard notes in a host's pulse how many of the seats that are waited for it has
// shown. If it cannot tell of some, the next inventory comes early.
func (k *Keeper) countHeard(ctx context.Context, v *census.View, h catalog.Host, w *watch, holdings []wire.Holding) {
	g, pulse := v.Generation, v.Host(h.Num).Pulse
	holdings, _ = bestOfEachGroup(holdings)
	holdings = slices.DeleteFunc(holdings, func(held wire.Holding) bool {
		return !g.Awaits(wholeOf(group.Mark{Generation: held.Generation}))
	})
	if k.catalog.Generation().Wait.Over || pulse.Surveyed == g.Number && pulse.Shown >= len(holdings) {
		return
	}
	var heard atomic.Int64
	seats := k.catalog.ShelfCount(h.Num)
	undecided := eachOf(holdings, shelvesAtOnce, func(held wire.Holding) error {
		counts, err := k.countsAsHeard(ctx, v, h, held.Shelf)
		if counts {
			heard.Add(1)
		}
		return err
	})
	k.withWatch(h.Num, w, func(h *host, now judge.Time) {
		w.surveySeats = max(w.surveySeats, seats) // it may have been displaced meanwhile
		if h.pulse.NoteSurvey(g.Number, int(heard.Load())); undecided != nil {
			w.nextInventory = min(w.nextInventory, now.Real+k.deadline.Grace()/2)
		}
	})
}

// recountIfDisplaced has a host's seats counted again if it has lost one during a survey.
// No repair has begun, so a later shelf from before the loss has it, and counts for it.
// The caller holds the roster's lock.
func (k *Keeper) recountIfDisplaced(v *census.View, h *host) {
	if w := h.watch; v.Surveying() && k.catalog.ShelfCount(h.record.Num) < w.surveySeats {
		h.pulse.Shown, w.surveySeats, w.nextInventory = 0, 0, 0
	}
}

// countsAsHeard returns an error if it cannot tell yet.
func (k *Keeper) countsAsHeard(ctx context.Context, v *census.View, h catalog.Host, shelf group.ShelfID) (bool, error) {
	rec, known := k.catalog.Group(shelf.Group)
	if !known {
		return false, nil
	} else if k.contentsOf(rec).Files == 0 && len(k.catalog.UnlistedIn(rec.ID)) > 0 {
		return false, errNotListedYet
	} else if k.contentsOf(rec).Files == 0 || shelf.Index < 0 || shelf.Index >= len(rec.Seats) {
		return false, nil
	}
	g, holder := v.Generation, rec.Seats[shelf.Index].Host
	if holder == h.Num && !g.Behind && !v.Surveyed {
		// After a plain restart the catalog vouches for the seat, as no repair has begun.
		return true, nil
	}
	if old, err := k.predates(ctx, h.Peer, shelf, g); !old {
		return false, err
	}
	// A shelf that has been replaced during the wait still counts, or the wait
	// would not end when the missing hosts came back.
	if other := k.view.Load().Host(holder); holder != group.Vacant && holder != h.Num {
		if !other.Reachable() {
			return false, errHolderAway
		} else if old, err := k.predates(ctx, other.Record.Peer, shelf, g); old || err != nil {
			return false, err
		}
	}
	return k.provesOneSlot(ctx, h.Peer, rec, shelf)
}

// predates reports whether a host has a shelf that was ordered before g's wait began.
func (k *Keeper) predates(ctx context.Context, host wire.Peer, shelf group.ShelfID, g catalog.Generation) (bool, error) {
	d, err := k.describe(ctx, host, shelf)
	if errors.Is(err, errUnsound) || wire.CodeOf(err) == wire.NotFound {
		return false, nil
	}
	return err == nil && g.Awaits(d.Label.Mark), err
}

// provesOneSlot challenges a shelf for one listed file, drawn at random. A failure counts
// against no host, since the shelf may have no seat.
//
// A seat that was not asked when its files were listed has a hole for each, though its shelf
// may keep them all. It is asked for one that it says it keeps: once mended it has a new
// label, and could never count.
func (k *Keeper) provesOneSlot(ctx context.Context, host wire.Peer, rec *group.Record, shelf group.ShelfID) (bool, error) {
	list, listed := k.catalog.ListOf(rec)
	if !listed {
		return false, errNoList
	}
	if owed := repair.Owed(rec, shelf.Index, list); len(owed) > 0 {
		list = owed
	} else if d, err := k.describe(ctx, host, shelf); err != nil {
		return false, err
	} else if list = list.Without(d.Lacking(list)); len(list) == 0 {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, k.deadline.Grace())
	defer cancel()
	a, err := k.examiner.Ask(ctx, k.client, examine.NewQuestion(host, shelf, group.List{list[secret.IntN(len(list))]}))
	return err == nil && a.Slots == judge.Passed, err
}
