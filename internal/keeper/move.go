package keeper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/examine"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/wire"
)

// move is a move under way.
type move struct {
	*repair.Move
	to     catalog.Host
	order  uint32 // on its label
	seated bool
	// The packing list in its order. Files that join it later are holes in the new shelf,
	// so that a list that keeps growing cannot keep the rest from being repaired.
	contents group.Contents
	list     group.List
}

var (
	errCalledOff   = errors.New("the seat needs no new shelf")
	errHoles       = errors.New("the shelf still has holes")
	errAbandoned   = errors.New("the new host did not finish")
	errStalledMend = errors.New("the holder did not prove its mend within the grace")
	errPlaceTaken  = errors.New("the holder keeps another slot in the place of a hole")
)

// move adds before it drops: the new host rebuilds the shelf and proves it, and
// only then takes the seat. The old shelf is left for an inventory to find.
func (k *Keeper) move(ctx context.Context, mv *move) error {
	if err := k.order(ctx, mv); err != nil {
		return err
	}
	report, err := k.rebuildAndSeat(ctx, mv)
	k.chores.spawn(func(ctx context.Context) { k.endRebuild(ctx, mv) })
	if err != nil && k.hasGrown(mv.Shelf.Group, mv.contents) {
		return errCalledOff // the longer list may be the cause, so neither host nor shelf is held back
	} else if errors.Is(err, errHoles) {
		return k.judgeHoles(ctx, mv, report, err)
	} else if errors.Is(err, errAbandoned) && len(report.Miscoded) > 0 {
		k.startHoleCheck(mv.Shelf, report, func() {}) // so that the next host need not try those files
	}
	return err
}

// rebuildAndSeat returns the last that the new host said of its rebuild.
func (k *Keeper) rebuildAndSeat(ctx context.Context, mv *move) (wire.Progress, error) {
	report, err := k.awaitRebuild(ctx, mv)
	if err != nil {
		return report, err
	}
	k.mover.release(mv, report.Spare)
	if err := k.awaitGrace(ctx, mv); err != nil {
		return report, err
	}
	return report, k.takeSeat(ctx, mv, report.Holes)
}

// inPlace reports whether the move is a mend by the seat's own holder.
func (mv *move) inPlace() bool { return mv.To == mv.Holder }

// stillFit ends a move whose new host has been convicted since the order. It is
// likely to be dismissed, and the shelf would then wait behind every lost one.
func (mv *move) stillFit(to catalog.Host) error {
	if to.ConvictedMS > mv.to.ConvictedMS {
		return fmt.Errorf("%w: it has since failed its readers", errAbandoned)
	}
	return nil
}

// endRebuild has a shelf that took its seat sealed. If that fails, its next
// challenge finds the packing list missing.
func (k *Keeper) endRebuild(ctx context.Context, mv *move) {
	if mv.seated || k.view.Load().Ours(mv.Shelf.Group) { // else our successor carries on with it
		ask(ctx, k, k.deadline.Grace(), wire.EndRebuild, mv.to.Peer, wire.RebuildEnd{Shelf: mv.Shelf, Seated: mv.seated && !mv.inPlace()})
	}
	if mv.seated {
		k.withWatch(mv.Holder, nil, func(h *host, _ judge.Time) { h.watch.nextInventory = 0 })
	}
}

// wanted returns what the move's seat needs now, unless the move should stop.
func (k *Keeper) wanted(mv *move) (*group.Record, repair.Need, error) {
	v := k.view.Load()
	if err := mv.stillFit(v.Host(mv.to.Num).Record); err != nil {
		return nil, repair.Need{}, err
	}
	rec, ok := k.catalog.Group(mv.Shelf.Group)
	if !ok || !v.Ours(rec.ID) {
		return nil, repair.Need{}, errCalledOff
	}
	need, ok := v.NeedOf(rec, mv.Shelf.Index, v.Holder)
	if !ok || !mv.Meets(need) {
		return nil, repair.Need{}, errCalledOff
	}
	return rec, need, nil
}

func (k *Keeper) order(ctx context.Context, mv *move) error {
	if !k.fetchList(ctx, mv.Shelf.Group) {
		return errNoList
	}
	rec, _, err := k.wanted(mv)
	if err == nil && rec.Stage == group.Open {
		if err = k.catalog.Seal(ctx, rec.ID); err == nil {
			rec, _, err = k.wanted(mv)
		}
	}
	if err != nil {
		return err
	}
	if mv.Leftover != nil {
		if err := k.makeRoom(ctx, mv, rec); err != nil {
			return err
		} else if rec, _, err = k.wanted(mv); err != nil {
			return err
		}
	}
	sealed, err := k.sealOrder(rec)
	if err != nil {
		return err
	}
	mv.contents = rec.Contents
	if mv.list, err = group.DecodeList(sealed.List); err != nil {
		return err
	}
	mv.order, mv.Bytes = rec.Version, rec.Contents.Span
	sources := slices.DeleteFunc(k.sources(k.view.Load(), rec, true), func(s wire.Source) bool { return s.Peer.ID == mv.to.Peer.ID })
	_, err = ask(ctx, k, k.deadline.Grace(), wire.Rebuild, mv.to.Peer, wire.RebuildOrder{
		Label: k.label(rec, mv.Shelf.Index, mv.to), Seal: sealed.Seal, List: sealed.List, Sources: sources,
		WriteOffs: rec.WriteOffs, Unseated: !mv.inPlace(),
	})
	if err != nil {
		return k.orderFailed(ctx, mv, err)
	}
	return nil
}

// orderFailed says whose failure it is that a move's order was not taken.
func (k *Keeper) orderFailed(ctx context.Context, mv *move, err error) error {
	_, occupied := wire.OtherShelf(err)
	_, refused := errors.AsType[*wire.Error](err)
	switch {
	case (wire.CodeOf(err) == wire.Busy || occupied) && !mv.Claimed:
		return err
	case mv.inPlace() && !refused && !k.answersUs(ctx, mv.to):
		return errCalledOff // The link may be ours, and blame would cost the holder its seat.
	}
	return fmt.Errorf("%w: %v", errAbandoned, err)
}

// awaitRebuild follows a rebuild until it ends, stalls or is no longer wanted.
func (k *Keeper) awaitRebuild(ctx context.Context, mv *move) (wire.Progress, error) {
	wait := wire.RebuildWait{Shelf: mv.Shelf, Wait: 2 * k.deadline.Beat()}
	rec, ok := k.catalog.Group(mv.Shelf.Group)
	if !ok {
		return wire.Progress{}, errCalledOff
	}
	code := rec.Code
	if survivors := code.K + mv.Margin; survivors < code.D+2 {
		code.D = code.K // with a slow helper or two, it takes k whole blocks
	}
	patience := func() time.Duration {
		// A host that was not told its limits finds them only once it is busy.
		// A slow one gets no longer than a typical one would need in its place.
		v := k.view.Load()
		pulse := v.Host(mv.to.Num).Pulse
		return repair.Patience(k.deadline, code, mv.Bytes, max(cmp.Or(pulse.Down, pulse.Up, census.AssumedLink), v.Typical.Up))
	}
	answerTime := k.patience() / 2
	if mv.inPlace() {
		answerTime = k.deadline.Grace() // to give up on a slow holder would cost it the seat
	}
	began, advanced, made := time.Now(), time.Now(), int64(0)
	for {
		pause := time.After(wait.Wait / 2) // a host need not honour the wait
		p, err := ask(ctx, k, wait.Wait+answerTime, wire.AwaitRebuild, mv.to.Peer, wait)
		if p.Bytes > made {
			advanced, made = time.Now(), p.Bytes
		}
		_, refused := errors.AsType[*wire.Error](err)
		switch {
		case err == nil && p.Done:
			return p, nil
		case wire.CodeOf(err) == wire.Conflict && mv.inPlace():
			return p, fmt.Errorf("%w: %v", errPlaceTaken, err)
		case refused || err != nil && !k.view.Load().Host(mv.to.Num).Reachable():
			return p, fmt.Errorf("%w: %v", errAbandoned, err)
		case time.Since(advanced) > k.deadline.Grace() || repair.Overdue(time.Since(began), patience(), made, mv.Bytes, k.storming() || mv.Margin <= 0):
			return p, fmt.Errorf("%w: %d of %d bytes in %v", errAbandoned, made, mv.Bytes, time.Since(began).Round(time.Second))
		}
		if _, _, err := k.wanted(mv); err != nil {
			return p, err
		}
		select {
		case <-pause:
		case <-ctx.Done():
			return p, ctx.Err()
		}
	}
}

// awaitGrace holds a shelf that was rebuilt early until its seat falls free.
func (k *Keeper) awaitGrace(ctx context.Context, mv *move) error {
	for {
		if _, need, err := k.wanted(mv); err != nil || need.Reason != repair.AtRisk {
			return err
		}
		select {
		case <-time.After(k.tick()):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// takeSeat has a shelf pass its first proof, and puts it in its seat.
func (k *Keeper) takeSeat(ctx context.Context, mv *move, holes []int64) error {
	shelf := mv.Shelf
	rec, known := k.catalog.Group(shelf.Group)
	if !known || shelf.Index >= len(rec.Seats) {
		return errNoList
	}
	built := repair.Rebuilt{Index: shelf.Index, Host: mv.to.Num, Order: mv.order}
	q := examine.NewQuestion(mv.to.Peer, shelf, nil)
	if mv.inPlace() {
		q.List = &mv.contents
	}
	holes = slices.Sorted(slices.Values(holes))
	for _, p := range mv.list {
		if _, hole := slices.BinarySearch(holes, p.Offset); hole || repair.WrittenOff(rec, shelf.Index, p.Offset) {
			built.Holes = append(built.Holes, p.Offset)
		} else {
			q.Places = append(q.Places, p)
		}
	}
	proving, cancel := context.WithTimeout(ctx, k.deadline.Grace())
	defer cancel()
	if a, err := k.examiner.Ask(proving, k.client, q); err != nil || a.Outcome() != judge.Passed {
		if a.Slots == judge.Lied { // or a forger that is never seated would never be banned
			err = k.strike(ctx, mv.to)
		} else if proving.Err() != nil && k.answersUs(ctx, mv.to) {
			k.noteStall(ctx, mv.to) // nor a staller passed over
			if mv.inPlace() {
				return errStalledMend
			}
		}
		return fmt.Errorf("%w: its first proof was %v (%v)", errAbandoned, a.Outcome(), err)
	}
	// Either host's standing may change in a way that is nothing to the move.
	for tries := 1; ; tries++ {
		if err := k.swap(ctx, mv, rec.Seats[shelf.Index], built); !errors.Is(err, catalog.ErrConflict) || tries == 5 {
			return err
		}
	}
}

// answersUs tells a host that stalls from one that this keeper alone cannot reach.
// The view cannot, as it has the word of the host's own keeper.
func (k *Keeper) answersUs(ctx context.Context, h catalog.Host) bool {
	if !k.view.Load().Host(h.Num).Reachable() {
		return false
	}
	_, err := ask(ctx, k, k.patience()/2, wire.Ping, h.Peer, wire.PaddedPing())
	return err == nil
}

// swap is the one write that moves a shelf. It goes by the catalog's records
// alone, and holds only if the standings of both hosts are still what it went by.
func (k *Keeper) swap(ctx context.Context, mv *move, from group.Seat, built repair.Rebuilt) error {
	ctx, cancel := context.WithTimeout(ctx, k.patience())
	defer cancel()
	successor, _ := k.catalog.Host(built.Host)
	if successor.Standing != wire.Good || successor.Peer.ID != mv.to.Peer.ID {
		return errAbandoned
	} else if err := mv.stillFit(successor); err != nil {
		return err
	}
	unchanged := []catalog.Host{successor}
	old, known := k.catalog.Host(from.Host)
	if known && old.Num != successor.Num {
		unchanged = append(unchanged, old)
	}
	v, swapped, holder := k.view.Load(), false, census.HolderOf(old)
	holder.Shed = v.Holder(from.Host).Shed // only a wish, so it may be stale
	rec, err := k.catalog.UpdateGroup(ctx, mv.Shelf.Group, func(rec *group.Record) (err error) {
		need, ok := v.NeedOf(rec, built.Index, func(group.HostNum) repair.Holder { return holder })
		if !ok || !mv.Meets(need) || rec.Seats[built.Index] != from {
			return errCalledOff
		}
		if built.Host != from.Host && !mv.Limits.Admits(v.Swarm.Seated(rec, built.Index), v.Host(built.Host).Host) {
			return repair.ErrOvertaken
		}
		built := built
		if rec.Contents != mv.contents {
			list, ok := k.catalog.ListOf(rec)
			if !ok {
				return catalog.ErrConflict
			}
			built.Holes = slices.Concat(built.Holes, list.Without(mv.list).Offsets())
		}
		swapped, err = repair.Swap(rec, built, need)
		return err
	}, unchanged...)
	if err != nil {
		return err
	}
	holes := len(repair.TroubleOf(rec, built.Index).Holes)
	if swapped {
		k.movedProofs.set(seatOf{rec.ID, built.Host})
		mv.seated = true
		k.log.Info("shelf moved", "group", rec.ID, "index", built.Index, "from", old.Peer.ID.Short(), "host", successor.Peer.ID.Short(), "holes", holes)
	}
	if !swapped || holes > 0 {
		return fmt.Errorf("%w: %d of %d files could not be rebuilt", errHoles, len(built.Holes), rec.Contents.Files)
	}
	return nil
}
