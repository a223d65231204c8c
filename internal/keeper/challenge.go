package keeper

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/examine"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/strain"
	"github.com/ferrowood/holdfast/internal/wire"
)

// startChallenges starts those of a host's challenges that are due.
func (k *Keeper) startChallenges(h *host, now judge.Time) {
	w, record := h.watch, h.record
	if now.Real-w.lastRound < k.deadline.Beat() {
		return
	}
	w.lastRound = now.Real
	for _, id := range w.dossier.Due(now, k.catalog.GroupsOf(record.Num)) {
		k.summon(summons{due: w.dossier.DueSince(id), hear: func(ctx context.Context, place *hearing) {
			outcome := k.challenge(ctx, place, record, w, id)
			k.withWatch(record.Num, w, func(_ *host, now judge.Time) { w.dossier.Close(now, id, outcome) })
		}})
	}
}

// questionFor returns a challenge of every slot that a seat's holder owes.
func (k *Keeper) questionFor(rec *group.Record, index int, holder wire.Peer) (examine.Question, bool) {
	list, ok := k.catalog.ListOf(rec)
	q := examine.NewQuestion(holder, group.ShelfID{Group: rec.ID, Index: index}, repair.Owed(rec, index, list))
	if q.Routine = true; rec.Stage == group.RolledUp {
		q.List = &rec.Contents
	}
	// Were a late challenge replaced by a new one, a host could stall until it
	// was asked for cells that it has.
	written, held := repair.TroubleOf(rec, index).Seed, holding{q.Shelf, rec.Seats[index]}
	q.Seed = cmp.Or(written, q.Seed)
	// A trial may ask too, before the first question is late enough to be written down.
	k.withWatch(held.seat.Host, nil, func(h *host, _ judge.Time) {
		q.Seed = cmp.Or(written, h.watch.unanswered[held], q.Seed)
		h.watch.unanswered[held] = q.Seed
	})
	return q, ok
}

// challenge sees one challenge of one shelf through, and records a loss.
func (k *Keeper) challenge(ctx context.Context, place *hearing, host catalog.Host, w *watch, id group.ID) judge.Outcome {
	if !k.fetchList(ctx, id) {
		k.fitness.noteWork(errNoList)
		return judge.Void
	}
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
		k.fitness.noteWork(errNoList)
		return judge.Void
	} else if len(q.Places) == 0 {
		return judge.Excused
	}
	written := repair.TroubleOf(rec, held.shelf.Index).Seed != slot.Seed{}
	outcome := k.awaitAnswer(ctx, place, w, held, q, func() {
		written = written || k.amend(ctx, held, func(rec *group.Record) { repair.Stall(rec, held.shelf.Index, q.Seed) }) == nil
	})
	var err error
	if outcome.Loss() {
		err = k.recordLoss(ctx, held, outcome)
	} else if outcome == judge.Passed && written {
		err = k.amend(ctx, held, func(rec *group.Record) { repair.Answered(rec, held.shelf.Index) })
	}
	if k.fitness.noteWork(err); err != nil {
		return judge.Void
	}
	return outcome
}

// awaitAnswer asks the same question until the host answers or its grace is up,
// calling late while it is late. An attempt that hangs is left open, since the
// host may only be slow, and another joins it, since the connection may be dead.
func (k *Keeper) awaitAnswer(ctx context.Context, place *hearing, w *watch, held holding, q examine.Question, late func()) judge.Outcome {
	num := held.seat.Host
	var timer, grace judge.Challenge // the grace begins again while the host is swamped
	if !k.withWatch(num, w, func(_ *host, now judge.Time) { timer, grace = w.dossier.Open(now), w.dossier.Open(now) }) {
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
			case outcomes <- k.attempt(ctx, held, q).Slots:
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
		var isLate, expired, again, silent, gone, pingsLate bool
		ours := k.withWatch(num, w, func(h *host, now judge.Time) {
			isLate, expired, silent = w.dossier.Late(now, timer), w.dossier.Expired(now, grace), w.dossier.Silent(now)
			again, pingsLate = w.dossier.Again(now, timer, began), w.dossier.PingsLate(now)
			gone, q.Host = silent && h.record.Standing == wire.Gone, h.record.Peer
		})
		// Any host that owes an answer counts as slow, so it must show more sign than that.
		if isLate && (pingsLate || k.view.Load().Host(num).Feeble) && k.swamped(num) {
			k.withWatch(num, w, func(_ *host, now judge.Time) { grace, expired = w.dossier.Open(now), false })
		}
		// A host that keeps us waiting must not keep others out. But while this
		// keeper is behind, the answer may be waiting for it.
		overtaken := k.docket.overtaken(place, k.deadline.Beat())
		if silent || (overtaken || isLate) && !strain.High() {
			place.leave()
		}
		switch {
		case !ours || gone:
			return judge.Void
		case !overtaken && k.behind(k.docket.lag(k.steady())):
		case expired:
			return judge.Stalled
		case isLate:
			k.withWatch(num, w, func(_ *host, now judge.Time) { w.dossier.Owes(now) })
			late()
		}
		if !silent && (open == 0 || again) {
			attempt()
		}
	}
}

// attempt puts a question once. Its slots are Void if it got no answer.
func (k *Keeper) attempt(ctx context.Context, held holding, q examine.Question) examine.Answer {
	ctx, cancel := context.WithTimeout(ctx, 3*k.deadline.Grace())
	defer cancel()
	a, err := k.examiner.Ask(ctx, k.client, q)
	if err != nil {
		k.fitness.noteCall(err)
		return examine.Answer{Slots: judge.Void}
	}
	k.withWatch(held.seat.Host, nil, func(h *host, _ judge.Time) { delete(h.watch.unanswered, held) })
	if a.Slots == judge.Passed && a.List.Loss() {
		// Apart from the challenge, or a slow host would have one grace for three answers.
		k.do(listChore, held, func(ctx context.Context) error { return k.restoreList(ctx, held, q.Host) })
	}
	return a
}

// restoreList gives a shelf the packing list that it lacks, as one may that has
// only just moved. One that will not keep it is asked to mend itself, unless it
// only has no room for it.
func (k *Keeper) restoreList(ctx context.Context, held holding, holder wire.Peer) error {
	if k.view.Load().Surveying() {
		return errTooSoon // its seat may be another's, and the lack is no fault of its own
	}
	if rec, ok := k.catalog.Group(held.shelf.Group); ok {
		if err := k.sealShelf(ctx, rec, held.shelf.Index, holder); err == nil || wire.CodeOf(err) == wire.Busy || errors.Is(err, errTooSoon) {
			return err
		}
	}
	return k.doubt(ctx, held)
}
