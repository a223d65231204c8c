package keeper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/pause"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/wire"
)

// A rebuilder's word that it could not make a slot only makes the keeper read that
// file itself. If the file is miscoded, its wrong slots are written off on all seats.
// If it is sound, the rebuilder is at fault. If it cannot be read, nobody is. Nor is
// anybody for a partial file, whose only sources may be serving the keeper alone.

var holeChore = &chore{"check a rebuilder's holes", 4}

// holeCheckRate is the bytes a second that one check reads: 100 Mbit/s, or the
// largest file in six minutes.
const holeCheckRate = 100e6 / 8

// holeChecks remembers the files that a keeper has read.
type holeChecks struct {
	gatherer *gather.Gatherer
	tried    recent[group.Spot]
	makeable recent[group.Spot] // it could have made every slot that is not written off
}

// holeCheckLife is for how long a check of a file stands, and is not repeated.
func (k *Keeper) holeCheckLife() time.Duration { return time.Duration(k.deadline) / 2 }

var errFalseHoles = errors.New("the keeper could make a slot that the new host did not")

// judgeHoles returns how a move ends whose shelf has holes. It waits a move at most
// for its own check, which goes on without it. So a false report costs the shelf little.
func (k *Keeper) judgeHoles(ctx context.Context, mv *move, report wire.Progress, unhealed error) error {
	makeable := func(p group.Place) bool {
		return time.Since(k.holes.makeable.get(group.Spot{Group: mv.Shelf.Group, Offset: p.Offset})) < k.holeCheckLife()
	}
	ctx, cancel := context.WithTimeout(ctx, k.deadline.Move())
	defer cancel()
	known := slices.ContainsFunc(k.owedAt(mv.Shelf, report.Holes), makeable)
	for !k.startHoleCheck(mv.Shelf, report, cancel) && !known && pause.For(ctx, k.tick()) {
	}
	if !known {
		<-ctx.Done()
	}
	switch holes := k.owedAt(mv.Shelf, report.Holes); {
	case slices.ContainsFunc(holes, makeable):
		return fmt.Errorf("%w (%v)", errFalseHoles, unhealed)
	case len(holes) > 0:
		return unhealed
	case !mv.seated:
		return errCalledOff
	}
	return nil
}

// owedAt returns the places at some offsets, less those of slots that are written off.
func (k *Keeper) owedAt(shelf group.ShelfID, offsets []int64) (places group.List) {
	rec, ok := k.catalog.Group(shelf.Group)
	list, _ := k.catalog.Places(shelf.Group)
	for _, offset := range slices.Compact(slices.Sorted(slices.Values(offsets))) {
		if p, listed := list.At(offset); ok && listed && !repair.WrittenOff(rec, shelf.Index, offset) {
			places = append(places, p)
		}
	}
	return places
}

// startHoleCheck reports whether it has begun a check, which calls done at its end.
func (k *Keeper) startHoleCheck(shelf group.ShelfID, report wire.Progress, done func()) bool {
	return k.do(holeChore, shelf.Group, func(ctx context.Context) error {
		defer done()
		return k.checkHoles(ctx, shelf, report)
	})
}

// checkHoles reads the files that a rebuilder calls miscoded, in random order, or else
// one of its other holes. It takes twice as many at each step, and stops at the first
// step that finds none miscoded. So a false report costs the keeper one file.
func (k *Keeper) checkHoles(ctx context.Context, shelf group.ShelfID, report wire.Progress) error {
	untried := func(offsets []int64) group.List {
		places := slices.DeleteFunc(k.owedAt(shelf, offsets), func(p group.Place) bool {
			return time.Since(k.holes.tried.get(group.Spot{Group: shelf.Group, Offset: p.Offset})) < k.holeCheckLife()
		})
		secret.Shuffle(len(places), func(i, j int) { places[i], places[j] = places[j], places[i] })
		return places
	}
	places := untried(report.Miscoded)
	if len(places) == 0 {
		places = untried(report.Holes)
	}
	for size := 1; len(places) > 0; size *= 2 {
		step := places[:min(size, len(places))]
		slices.SortFunc(step, func(a, b group.Place) int { return cmp.Compare(a.Offset, b.Offset) })
		if found, err := k.writeOffMiscoded(ctx, shelf.Group, step); !found {
			return err
		}
		places = places[len(step):]
	}
	return nil
}

// writeOffMiscoded reads some files, and reports whether it wrote any slots off.
func (k *Keeper) writeOffMiscoded(ctx context.Context, id group.ID, places group.List) (bool, error) {
	rec, ok := k.catalog.Group(id)
	if !ok {
		return false, nil
	}
	wrong, err := k.holes.gatherer.CheckEncodings(ctx, gather.EncodingCheck{
		Group: id, Places: places, Sources: k.sources(k.view.Load(), rec, true), Rate: holeCheckRate, Grace: k.deadline.Grace(),
	})
	if err != nil {
		return false, err
	}
	var offs []group.WriteOff
	for _, p := range places {
		// A second look may have had worse sources than the first, so the first stands.
		if slots := wrong[p.Offset]; slots != nil && rec.WriteOffs.Of(p.Offset) == nil {
			offs = append(offs, group.WriteOff{Offset: p.Offset, Cause: group.Miscoded, Slots: slots})
		}
	}
	if err := k.writeOff(ctx, rec, offs); err != nil {
		return false, err
	} else if len(offs) > 0 {
		k.log.Warn("wrongly encoded slots written off", "group", id, "files", len(offs), "cid", places[0].Entry.CID)
	}
	for _, p := range places {
		spot := group.Spot{Group: id, Offset: p.Offset}
		k.holes.tried.set(spot)
		if slots, read := wrong[p.Offset]; read && slots.Count() < rec.Code.N && !rec.IsPartial(p.Offset) {
			k.holes.makeable.set(spot)
		}
	}
	return len(offs) > 0, nil
}

// writeOff records write-offs, unless the group's files are no longer those of seen.
func (k *Keeper) writeOff(ctx context.Context, seen *group.Record, offs []group.WriteOff) error {
	if len(offs) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, k.patience())
	defer cancel()
	_, err := k.catalog.UpdateGroup(ctx, seen.ID, func(rec *group.Record) error {
		if rec.Stage == group.Open || rec.Contents != seen.Contents {
			return errCalledOff
		}
		repair.WriteOff(rec, offs...)
		return nil
	})
	return err
}

// onlyWrittenOff reports whether all the damage that a host finds on a shelf is of
// slots that are written off. It knows nothing of write-offs, and so reports them for ever.
func (k *Keeper) onlyWrittenOff(ctx context.Context, rec *group.Record, held holding) (bool, error) {
	index, seat := held.shelf.Index, seatOf{rec.ID, held.seat.Host}
	if rec.WriteOffs.OnShelf(index) == 0 {
		return false, nil
	} else if time.Since(k.askedDamage.get(seat)) < k.deadline.Grace() {
		return true, nil
	}
	k.askedDamage.set(seat)
	holder, _ := k.catalog.Host(held.seat.Host)
	offsets, err := ask(ctx, k, k.patience(), wire.ListDamage, holder.Peer, held.shelf)
	return !slices.ContainsFunc(offsets, func(offset int64) bool { return !repair.WrittenOff(rec, index, offset) }), err
}

// countWriteOffs adds the write-offs to a report.
func (k *Keeper) countWriteOffs(r *wire.SwarmReport) {
	totals := k.catalog.Totals()
	if r.SlotsWrittenOff, r.CopiesRetired = totals.MiscodedSlots, totals.RetiredCopies; r.SlotsWrittenOff > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%d slots were wrongly encoded when they were stored, and are written off: they are neither proved nor rebuilt. Store their files again", r.SlotsWrittenOff))
	}
}
