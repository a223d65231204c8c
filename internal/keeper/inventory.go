package keeper

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/wire"
)

var (
	inventoryChore = &chore{"take an inventory", 64}
	clearChore     = &chore{"clear out a host that was sent away", 8}
)

// shelvesAtOnce keeps a host that is slow to answer from costing that much for each shelf.
const shelvesAtOnce = 32

// inventoryHold puts off a host's next inventory in a generation, whatever reason the
// host gives for one.
type inventoryHold struct {
	generation uint64
	until      time.Duration
}

// startInventory compares a host's shelves with the catalog: once a period, in
// each new generation, and whenever there is reason to think that they differ.
func (k *Keeper) startInventory(v *census.View, h *host, now judge.Time) {
	w, record, generation := h.watch, h.record, v.Generation.Number
	if w.checked != generation || now.Real < w.nextInventory && h.pulse.Surveyed == generation || now.Real < w.held.until && w.held.generation == generation {
		return
	}
	first := h.pulse.Surveyed != generation
	if k.do(inventoryChore, record.Num, func(ctx context.Context) error {
		amiss, compared, err := k.takeInventory(ctx, record)
		// Seats are counted before a shelf can be handed over, which is not until the
		// survey is over. But the survey does not wait for the count.
		if err == nil && v.Surveyed {
			k.countHeard(ctx, v, record, w, compared.shelves)
		} else if err == nil {
			defer k.countHeard(ctx, v, record, w, compared.shelves)
		}
		settled := compared != nil && k.settleAll(ctx, record, amiss) == nil && err == nil && !compared.growing
		k.withWatch(record.Num, w, func(h *host, now judge.Time) {
			if err == nil && first && v.Generation.Behind {
				// The catalog may have forgotten that it fails its readers, and gone
				// back to seats whose shelves it has since dropped.
				w.nextVisit = now.Real
				w.dossier.Hurry()
			}
			if err == nil {
				h.pulse.NoteSurvey(generation, 0)
			}
			if compared != nil && compared.places > catalog.UnlistedAllowance { // or it could have a megabyte written to etcd every beat
				w.held = inventoryHold{generation, now.Real + k.deadline.Grace()/2}
			}
			if !settled {
				w.nextInventory = min(w.nextInventory, now.Real+k.deadline.Grace()/2)
			}
		})
		return err
	}) {
		w.lastInventory, w.nextInventory = now.Real, now.Real+k.cfg.Settings.ProofPeriod()
	}
}

// startClearing drops what is left on a host that was sent away. Nobody watches
// it once its last shelf has moved, but it goes on asking to join. Were its old
// shelves kept, a lost catalog would seat them again.
func (k *Keeper) startClearing(h catalog.Host) {
	if !k.view.Load().Surveyed || time.Since(k.cleared.get(h.Num)) < k.deadline.Grace() {
		return
	}
	k.do(clearChore, h.Num, func(ctx context.Context) error {
		defer k.cleared.set(h.Num)
		amiss, _, err := k.takeInventory(ctx, h)
		return errors.Join(err, k.settleAll(ctx, h, amiss))
	})
}

// takeInventory tells the catalog of every group, seat and file that the host has and
// the catalog lacks. It returns the shelves that have no seat, or are void,
// and how all of them compare with the lists, if it got that far.
func (k *Keeper) takeInventory(ctx context.Context, h catalog.Host) (amiss []wire.Holding, compared *comparison, err error) {
	holdings, err := ask(ctx, k, k.deadline.Grace()+k.deadline.Beat(), wire.Inventory, h.Peer, wire.None{})
	if err != nil {
		return nil, nil, err
	}
	// A shelf is ordered only after its record is written. So once we have caught
	// up, a shelf that the records cannot explain is news.
	if err := k.catalog.Sync(ctx); err != nil {
		return nil, nil, err
	}
	// A shelf that is named many times would cost its seat's holder as many proofs.
	slices.SortFunc(holdings, func(a, b wire.Holding) int { return a.Shelf.Compare(b.Shelf) })
	holdings = slices.CompactFunc(holdings, func(a, b wire.Holding) bool { return a.Shelf == b.Shelf })
	// Each host starts somewhere else, so that they seldom race for one record.
	secret.Shuffle(len(holdings), func(i, j int) { holdings[i], holdings[j] = holdings[j], holdings[i] })
	var mu sync.Mutex
	look := func(held wire.Holding) error {
		rec, err := k.recall(ctx, h, held)
		switch {
		case errors.Is(err, errUnsound):
		case err != nil:
			return err
		case rec.IndexOf(h.Num) != held.Shelf.Index || held.Void:
			mu.Lock()
			defer mu.Unlock()
			amiss = append(amiss, held)
		}
		return nil
	}
	best, rest := bestOfEachGroup(holdings)
	if err = eachOf(best, shelvesAtOnce, look); err == nil {
		err = eachOf(rest, shelvesAtOnce, look)
	}
	k.noteLeftovers(h, holdings)
	if err == nil {
		compared, err = k.followShelves(ctx, h, holdings)
	}
	return amiss, compared, err
}

func (k *Keeper) settleAll(ctx context.Context, h catalog.Host, amiss []wire.Holding) error {
	return eachOf(amiss, shelvesAtOnce, func(held wire.Holding) error { return k.settle(ctx, h, held) })
}

// settle puts right what an inventory found amiss with one shelf.
func (k *Keeper) settle(ctx context.Context, h catalog.Host, held wire.Holding) error {
	rec, ok := k.catalog.Group(held.Shelf.Group)
	switch {
	case !ok:
		return nil
	case rec.IndexOf(h.Num) != held.Shelf.Index:
		return k.settleStray(ctx, h, rec, held)
	case held.Void:
		return k.renewLabel(ctx, h, rec, held.Shelf.Index)
	}
	return nil
}

// renewLabel signs again what a revoked or removed keeper had signed on a shelf
// that has its seat, so that a recovery need not rest on that key. The shelf must
// pass a proof first, as that key may have given it the seat without one.
func (k *Keeper) renewLabel(ctx context.Context, h catalog.Host, rec *group.Record, index int) error {
	if rec.Stage == group.Open || !k.view.Load().Surveyed {
		return errTooSoon
	}
	held, _ := holdingOf(rec, h.Num)
	if q, ok := k.questionFor(rec, index, h.Peer); !ok {
		return errNoList
	} else if a := k.attempt(ctx, held, q); a.Slots.Loss() {
		return errors.Join(errors.New("the shelf failed its proof"), k.recordLoss(ctx, held, a.Slots))
	} else if a.Slots != judge.Passed {
		return errors.New("the shelf did not answer")
	}
	if _, err := ask(ctx, k, k.deadline.Grace(), wire.OpenShelf, h.Peer, k.label(rec, index, h)); err != nil {
		return err
	}
	return k.sealShelf(ctx, rec, index, h.Peer)
}

var errTooSoon = errors.New("it is too soon to tell")

// bestOfEachGroup sets apart what is left of moves that were called off. A host
// has one seat in a group, and such a shelf must not take it from the true one.
func bestOfEachGroup(holdings []wire.Holding) (best, rest []wire.Holding) {
	at := map[group.ID]int{}
	for _, held := range holdings {
		i, seen := at[held.Shelf.Group]
		if !seen {
			at[held.Shelf.Group], best = len(best), append(best, held)
			continue
		}
		if held.Sealed && !best[i].Sealed || held.Sealed == best[i].Sealed && held.Order > best[i].Order {
			held, best[i] = best[i], held
		}
		rest = append(rest, held)
	}
	return best, rest
}

// recall returns the record of a shelf's group, first bringing it up to date
// with what the shelf can prove: that the group exists, and
// who holds a seat that the catalog has as vacant.
func (k *Keeper) recall(ctx context.Context, h catalog.Host, held wire.Holding) (*group.Record, error) {
	id, index := held.Shelf.Group, held.Shelf.Index
	vacant := func(rec *group.Record) bool {
		return index >= 0 && index < len(rec.Seats) && rec.Seats[index].Host == group.Vacant && rec.IndexOf(h.Num) < 0
	}
	rec, known := k.catalog.Group(id)
	if known && !vacant(rec) {
		return rec, nil
	}
	d, err := k.describe(ctx, h.Peer, held.Shelf)
	if wire.CodeOf(err) == wire.NotFound {
		err = errUnsound
	}
	if err != nil {
		return nil, err
	}
	if !known {
		if err := k.adopt(ctx, d); err != nil && !errors.Is(err, catalog.ErrConflict) {
			return nil, err
		}
	}
	if rec, known = k.catalog.Group(id); !known {
		return nil, catalog.ErrConflict
	}
	if vacant(rec) && k.hasClaim(h, rec, d) {
		if err := k.restoreSeat(ctx, h, rec, d); err != nil && !errors.Is(err, catalog.ErrConflict) {
			return nil, err
		}
	}
	if rec, known = k.catalog.Group(id); !known {
		return nil, catalog.ErrConflict
	}
	return rec, nil
}

// adopt writes the record of a group that the catalog has never heard of. If it
// was open it has no owner, and its files are listed as k shelves prove them.
func (k *Keeper) adopt(ctx context.Context, d repair.Shown) error {
	rec := &group.Record{ID: d.Label.Shelf.Group, Code: d.Label.Code, Seats: make([]group.Seat, d.Label.Code.N)}
	var list group.List
	if d.Sealed {
		rec.Stage, rec.Contents, list = group.RolledUp, d.Places.Contents(), d.Places
	}
	err := k.catalog.CreateGroup(ctx, rec, list)
	if err == nil {
		k.log.Info("group recovered from its shelves", "group", rec.ID, "files", len(list))
	}
	return err
}

var errUnsound = errors.New("the shelf is not one that a keeper ordered")

func (k *Keeper) describe(ctx context.Context, host wire.Peer, shelf group.ShelfID) (repair.Shown, error) {
	reply, err := ask(ctx, k, k.deadline.Grace()+k.deadline.Beat(), wire.Describe, host, shelf)
	if err != nil {
		return repair.Shown{}, err
	}
	if max(len(reply.Places), len(reply.Unlisted)) > group.MaxFiles {
		return repair.Shown{}, errUnsound
	}
	d := repair.Shown{Places: validPlaces(reply.Places), Unlisted: validPlaces(reply.Unlisted), Unproved: reply.Unproved}
	trust := k.cfg.Self.Trust()
	if d.Label, d.SignerRemoved, err = reply.Label.OpenPast(trust); err != nil || d.Label.Shelf != shelf || d.Label.Host != host.ID {
		return repair.Shown{Places: d.Places}, errUnsound // as when its signer has been revoked
	}
	if reply.Seal != nil && len(d.Places) > 0 {
		seal, removed, err := reply.Seal.OpenPast(trust)
		// A working keeper's open group has never been sealed, whatever a removed key says.
		rec, known := k.catalog.Group(shelf.Group)
		forged := removed && known && rec.Stage == group.Open && !orphaned(rec, k.catalog.Keepers())
		d.Sealed = err == nil && !forged && seal.Group == shelf.Group && seal.Contents == d.Places.Contents()
		d.SealerRemoved = removed
	}
	return d, nil
}

// validPlaces returns the places that could be on a shelf, in the order of a list.
func validPlaces(places group.List) group.List {
	slices.SortStableFunc(places, group.ByOffset)
	return slices.DeleteFunc(places, func(p group.Place) bool { return p.Validate() != nil })
}
