package keeper

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

// startChallenges starts those of a host's challenges that are due.
func (k *Keeper) startChallenges(h *host, now judge.Time) {
	w, record := h.watch, h.record
	if now.Real-w.lastRound < k.deadline.Beat() {
		return
	}
	w.lastRound = now.Real
	for _, id := range w.file.Due(now, k.catalog.GroupsOf(record.Num)) {
		k.summon(summons{due: w.file.DueSince(id), hear: func(ctx context.Context, place *hearing) {
			outcome := k.challenge(ctx, place, record, w, id)
			k.withWatch(record.Num, w, func(_ *host, now judge.Time) { w.file.Close(now, id, outcome) })
		}})
	}
}

// holding is a shelf in its seat, at one time. A verdict on it says nothing of
// a shelf that has taken the seat, or been mended, since.
type holding struct {
	shelf group.ShelfID
	seat  group.Seat
}

// holdingOf returns the shelf that a host holds in a group, unless it holds
// none or that one is already given up for lost.
func holdingOf(rec *group.Record, host group.HostNum) (holding, bool) {
	index := rec.IndexOf(host)
	if index < 0 || repair.TroubleOf(rec, index).Kind == group.Lost {
		return holding{}, false
	}
	return holding{group.ShelfID{Group: rec.ID, Index: index}, rec.Seats[index]}, true
}

// amend changes the record of a holding, if it still stands.
func (k *Keeper) amend(ctx context.Context, h holding, change func(*group.Record), unchanged ...catalog.Host) error {
	ctx, cancel := context.WithTimeout(ctx, k.patience())
	defer cancel()
	_, err := k.catalog.UpdateGroup(ctx, h.shelf.Group, func(rec *group.Record) error {
		if now, ok := holdingOf(rec, h.seat.Host); !ok || now != h {
			return catalog.ErrConflict
		}
		change(rec)
		return nil
	}, unchanged...)
	return err
}

// questionFor returns a challenge of every slot that a seat's holder owes.
func (k *Keeper) questionFor(rec *group.Record, index int, host wire.Peer) (question, bool) {
	list, ok := k.catalog.Places(rec.ID)
	q := newQuestion(host, group.ShelfID{Group: rec.ID, Index: index}, repair.Owed(rec, index, list))
	if rec.Stage == group.RolledUp {
		q.list = &rec.Contents
	}
	// Were a late challenge replaced by a new one, a host could stall until it
	// was asked for cells that it has.
	q.seed = cmp.Or(repair.TroubleOf(rec, index).Seed, q.seed)
	return q, ok
}

// challenge sees one challenge of one shelf through, and records a loss.
func (k *Keeper) challenge(ctx context.Context, place *hearing, host catalog.Host, w *watch, id group.ID) judge.Outcome {
	rec, ok := k.catalog.Group(id)
	if !ok {
		return judge.Excused
	}
	held, ok := holdingOf(rec, host.Num)
	if !ok {
		return judge.Excused
	}
	q, ok := k.questionFor(rec, held.shelf.Index, host.Peer)
	if !ok {
		return judge.Void
	} else if len(q.places) == 0 {
		return judge.Excused
	}
	written := repair.TroubleOf(rec, held.shelf.Index).Seed != slot.Seed{}
	outcome := k.awaitAnswer(ctx, place, w, held, q, func() {
		written = written || k.amend(ctx, held, func(rec *group.Record) { repair.Stall(rec, held.shelf.Index, q.seed) }) == nil
	})
	var err error
	if outcome.Loss() {
		err = k.recordLoss(ctx, held, outcome)
	} else if outcome == judge.Passed && written {
		err = k.amend(ctx, held, func(rec *group.Record) { repair.Answered(rec, held.shelf.Index) })
	}
	if err != nil {
		return judge.Void
	}
	return outcome
}

// awaitAnswer asks the same question until the host answers or its grace is up,
// calling late while it is late. An attempt that hangs is left open, since the
// host may only be slow, and another joins it, since the connection may be dead.
func (k *Keeper) awaitAnswer(ctx context.Context, place *hearing, w *watch, held holding, q question, late func()) judge.Outcome {
	num := held.seat.Host
	var timer judge.Challenge
	if !k.withWatch(num, w, func(_ *host, now judge.Time) { timer = w.file.Open(now) }) {
		return judge.Void
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes, open, began := make(chan judge.Outcome), 0, time.Duration(0)
	attempt := func() {
		open, began = open+1, k.steady()
		q := q
		k.chores.spawn(func(context.Context) {
			select {
			case outcomes <- k.attempt(ctx, held, q):
			case <-ctx.Done():
			}
		})
	}
	beat := time.NewTicker(k.deadline.Beat())
	defer beat.Stop()
	for attempt(); ; {
		select {
		case <-ctx.Done():
			return judge.Void
		case outcome := <-outcomes:
			if open--; outcome != judge.Void {
				k.docket.noteAnswer(place)
				return outcome
			}
			continue
		case <-beat.C:
		}
		var isLate, expired, again, silent, gone bool
		ours := k.withWatch(num, w, func(h *host, now judge.Time) {
			isLate, expired, silent = w.file.Late(now, timer), w.file.Expired(now, timer), w.file.Silent(now)
			again = w.file.Again(now, timer, began)
			gone, q.host = silent && h.record.Standing == wire.Gone, h.record.Peer
		})
		// A host that keeps us waiting must not keep others out. But while this
		// keeper is behind, the answer may be waiting for it.
		overtaken := k.docket.overtaken(place, k.deadline.Beat())
		if silent || (overtaken || isLate) && !strained() {
			place.leave()
		}
		switch {
		case !ours || gone:
			return judge.Void
		case !overtaken && k.behind(k.docket.lag(k.steady())):
		case expired:
			return judge.Stalled
		case isLate:
			late()
		}
		if !silent && (open == 0 || again) {
			attempt()
		}
	}
}

// attempt puts a question once, and returns Void if it got no answer.
func (k *Keeper) attempt(ctx context.Context, held holding, q question) judge.Outcome {
	ctx, cancel := context.WithTimeout(ctx, 3*k.deadline.Grace())
	defer cancel()
	a, err := k.prove(ctx, q)
	if err == nil && a.slots == judge.Passed && a.list.Loss() {
		err = k.doubt(ctx, held) // a mend puts the list back, and no slot need move for that
	}
	if err != nil {
		return judge.Void
	}
	return a.slots
}

// doubt has a shelf mended by its holder.
func (k *Keeper) doubt(ctx context.Context, held holding) error {
	if rec, ok := k.catalog.Group(held.shelf.Group); ok && repair.TroubleOf(rec, held.shelf.Index).Kind == group.Holed {
		return nil
	}
	return k.amend(ctx, held, func(rec *group.Record) { repair.Doubt(rec, held.shelf.Index, nil, time.Now().UnixMilli()) })
}

// recordLoss gives a shelf up for lost, as of the last time that it passed.
func (k *Keeper) recordLoss(ctx context.Context, held holding, why judge.Outcome) error {
	since := k.steady() - k.cfg.Settings.ProofPeriod()
	k.withWatch(held.seat.Host, nil, func(h *host, _ judge.Time) {
		since = cmp.Or(h.watch.file.LastProof(held.shelf.Group), since)
	})
	if err := k.amend(ctx, held, func(rec *group.Record) { repair.Lose(rec, held.shelf.Index, since.Milliseconds()) }); err != nil {
		return err
	}
	k.log.Info("shelf lost", "group", held.shelf.Group, "index", held.shelf.Index, "host", k.name(held.seat.Host), "why", why)
	k.mover.wake()
	if why == judge.Lied {
		return k.strike(ctx, held.seat.Host)
	}
	return nil
}

// recordDamage acts on a host's own word, given no earlier than asked, that a
// shelf is damaged.
func (k *Keeper) recordDamage(ctx context.Context, num group.HostNum, shelf group.ShelfID, asked time.Time) error {
	rec, ok := k.catalog.Group(shelf.Group)
	if !ok || k.movedProofs.get(seatOf{shelf.Group, num}).After(asked) {
		return nil
	}
	held, ok := holdingOf(rec, num)
	switch {
	case slices.Contains(k.view.Load().host(num).pulse.Building, shelf):
		return nil
	case rec.IndexOf(num) != shelf.Index:
		return k.dropHeadless(ctx, num, rec, shelf)
	case !ok || repair.TroubleOf(rec, shelf.Index).Kind == group.Holed:
		return nil // it is being replaced or mended already
	case repair.WrittenOff(rec, shelf.Index):
		// The host takes such a slot for damage too, and no mend will change that.
		if time.Since(k.doubted.get(seatOf{shelf.Group, num})) < time.Duration(k.deadline)/2 {
			return nil
		}
		k.doubted.set(seatOf{shelf.Group, num})
		return k.doubt(ctx, held)
	}
	if err := k.recordLoss(ctx, held, judge.Admitted); err != nil {
		return err
	}
	k.withWatch(num, nil, func(h *host, now judge.Time) { h.watch.file.Lost(now) })
	return nil
}

// name returns a host's ID as logs show it.
func (k *Keeper) name(num group.HostNum) string {
	h, _ := k.catalog.Host(num)
	return h.Peer.ID.Short()
}
